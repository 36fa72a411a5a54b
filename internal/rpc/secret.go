package rpc

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/zalvora/zalstore/internal/base/redact"
)

// ErrWrongSecret is wrapped by the error of a call to a peer that holds another cluster secret.
var ErrWrongSecret = errors.New("peer has a different cluster secret")

// Secret is the cluster secret. Whoever holds it has full access to the cluster.
type Secret [32]byte

// GenerateSecret returns a random secret.
func GenerateSecret() Secret {
	var secret Secret
	_, _ = rand.Read(secret[:]) // It never fails.
	return secret
}

// Encode returns the secret as the 64 hexadecimal digits that a secret file holds.
func (s Secret) Encode() string {
	return hex.EncodeToString(s[:])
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
	digits := strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(Secret{}) {
		return Secret{}, fmt.Errorf(
			"cluster secret must be 64 hexadecimal digits in UTF-8; found %d bytes of other text", len(digits))
	}
	return Secret(decoded), nil
}

// ReadSecretFile parses the file at path.
func ReadSecretFile(path string) (Secret, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, fmt.Errorf("read cluster secret: %w", err)
	}
	secret, err := ParseSecret(string(content))
	if err != nil {
		return Secret{}, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}
