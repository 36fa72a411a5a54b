package rpc

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/base/redact"
	"github.com/zalvora/zalstore/internal/base/textfile"
)

// ErrWrongSecret matches the error of a call to a peer that shares no generation of credentials with the caller, or
// that refuses the caller's role.
var ErrWrongSecret = errors.New("peer has a different cluster secret")

// Secret is the content of a secret file: one role's credential of each generation, oldest first. Two processes use the
// newest generation that both have, so generations can be added and retired one process at a time.
type Secret struct {
	credentials []*credential
}

// GenerateSecret returns a random operator's secret.
func GenerateSecret() Secret {
	return Secret{}.AddGeneration()
}

// AddGeneration returns an operator's secret with one more random generation.
func (s Secret) AddGeneration() Secret {
	seed := make([]byte, seedBytes)
	_, _ = rand.Read(seed) // It never fails.
	return Secret{append(slices.Clone(s.credentials), newOperatorCredential(seed))}
}

// KeepNewestGeneration returns s without its other generations.
func (s Secret) KeepNewestGeneration() Secret {
	return Secret{s.credentials[len(s.credentials)-1:]}
}

// ListGenerations returns the public IDs of the generations, oldest first.
func (s Secret) ListGenerations() (ids []string) {
	for _, c := range s.credentials {
		ids = append(ids, c.getGenerationID())
	}
	return ids
}

// GetRole returns the role of the newest generation.
func (s Secret) GetRole() Role {
	return s.credentials[len(s.credentials)-1].role
}

// DeriveForRole turns an operator's secret into that of role. A shared secret in it is kept.
func (s Secret) DeriveForRole(role Role) (derived Secret, err error) {
	for _, c := range s.credentials {
		if c.role == RoleOperator {
			c = &credential{role, deriveRoleSeed(c.seed, role), c.getPasswordKeyFor(role), c.publicKeys}
		} else if !c.isShared() {
			return Secret{}, fmt.Errorf("cluster secret has the role %s, expected %s", c.role, RoleOperator)
		}
		derived.credentials = append(derived.credentials, c)
	}
	return derived, nil
}

// Encode returns the lines that a secret file holds, without the last line ending.
func (s Secret) Encode() string {
	var lines []string
	for _, c := range s.credentials {
		lines = append(lines, c.encode())
	}
	return strings.Join(lines, "\n")
}

// Format prints a placeholder for every verb.
func (Secret) Format(state fmt.State, _ rune) {
	redact.Format(state, 's', redact.Placeholder)
}

// MarshalText returns a placeholder. Only Encode reveals the secret.
func (Secret) MarshalText() ([]byte, error) {
	return []byte(redact.Placeholder), nil
}

// ParseSecret is the inverse of Encode. It ignores letter case, surrounding white space and a byte order mark.
func ParseSecret(text string) (Secret, error) {
	var secret Secret
	for line := range strings.FieldsSeq(strings.ToLower(strings.TrimPrefix(text, "\ufeff"))) {
		c, err := parseCredential(line)
		if err != nil {
			return Secret{}, err
		}
		index := len(secret.credentials)
		if c.isShared() {
			index = 0
		}
		secret.credentials = slices.Insert(secret.credentials, index, c)
	}
	if len(secret.credentials) == 0 {
		return Secret{}, errors.New("cluster secret is empty, expected ROLE:1:KEY or 64 hexadecimal digits")
	}
	return secret, nil
}

// ReadSecretFile parses the file at path.
func ReadSecretFile(path string) (Secret, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return Secret{}, fmt.Errorf("read cluster secret: %w", err)
	}
	secret, err := ParseSecret(string(content))
	if err != nil {
		return Secret{}, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}
