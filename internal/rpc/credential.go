package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A credential is one line of a secret file, in one of three forms, with the binary fields in hexadecimal:
//
//	SEED                                            the first release's secret, which yields only the password
//	operator:1:SEED                                 from which the other three roles' lines are derived
//	ROLE:1:SEED PASSWORD_KEY PUBLIC_KEY*4           without the spaces; the public keys are in the order of keyedRoles
//
// For a volume or a client, PASSWORD_KEY is only a verifier (password.go).
// The lines that come from one operator's seed are a generation. They trust each other's keys and no others.
const (
	credentialVersion = "1"
	seedBytes         = 32
)

var keyedRoles = []Role{RoleOperator, RoleCoordinator, RoleVolume, RoleClient}

type credential struct {
	role        Role
	seed        []byte
	passwordKey []byte
	// publicKeys is the concatenation of the generation's keys. The shared secret has only one.
	publicKeys []byte
}

func deriveBytes(seed []byte, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, seed, nil, purpose, seedBytes) // Only an excessive length fails.
	return derived
}

func derivePrivateKey(seed []byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(deriveBytes(seed, "zalstore node certificate v1"))
}

func derivePublicKey(seed []byte) ed25519.PublicKey {
	return derivePrivateKey(seed).Public().(ed25519.PublicKey)
}

func deriveRoleSeed(operatorSeed []byte, role Role) []byte {
	if role == RoleOperator {
		return operatorSeed
	}
	return deriveBytes(operatorSeed, "zalstore "+string(role)+" credential v1")
}

func newOperatorCredential(seed []byte) *credential {
	c := &credential{role: RoleOperator, seed: seed, passwordKey: deriveBytes(seed, "zalstore password key v1")}
	for _, role := range keyedRoles {
		c.publicKeys = append(c.publicKeys, derivePublicKey(deriveRoleSeed(seed, role))...)
	}
	return c
}

// getGenerationID returns a public name that the credentials of one generation have in common.
func (c *credential) getGenerationID() string {
	digest := sha256.Sum256(c.publicKeys)
	return hex.EncodeToString(digest[:8])
}

// findRole returns the role of the generation that has publicKey, or "".
func (c *credential) findRole(publicKey ed25519.PublicKey) Role {
	keys := slices.Collect(slices.Chunk(c.publicKeys, ed25519.PublicKeySize))
	if index := slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, publicKey) }); index >= 0 {
		return keyedRoles[index]
	}
	return ""
}

// isShared reports whether c is the first release's secret, which authenticates no peer.
func (c *credential) isShared() bool {
	return c.role == roleShared
}

func (c *credential) encode() string {
	switch c.role {
	case roleShared:
		return hex.EncodeToString(c.seed)
	case RoleOperator:
		return fmt.Sprintf("%s:%s:%x", c.role, credentialVersion, c.seed)
	default:
		return fmt.Sprintf("%s:%s:%x%x%x", c.role, credentialVersion, c.seed, c.passwordKey, c.publicKeys)
	}
}

// parseCredential is the inverse of encode. Its errors quote nothing of line.
func parseCredential(line string) (*credential, error) {
	fields := strings.Split(line, ":")
	role := Role(fields[0])
	content, err := hex.DecodeString(fields[len(fields)-1])
	switch {
	case len(fields) == 1 && err == nil && len(content) == seedBytes:
		return &credential{roleShared, content, content, derivePublicKey(content)}, nil
	case len(fields) != 3 || !slices.Contains(keyedRoles, role):
		return nil, fmt.Errorf("cluster secret must be lines of ROLE:1:KEY or of 64 hexadecimal digits in UTF-8; "+
			"found %d bytes of other text", len(line))
	case fields[1] != credentialVersion:
		return nil, errors.New("cluster secret has an unknown format version, expected " + credentialVersion)
	case err == nil && role == RoleOperator && len(content) == seedBytes:
		return newOperatorCredential(content), nil
	case err == nil && len(content) == 2*seedBytes+len(keyedRoles)*ed25519.PublicKeySize:
		c := &credential{role, content[:seedBytes], content[seedBytes : 2*seedBytes], content[2*seedBytes:]}
		if c.findRole(derivePublicKey(c.seed)) == role {
			return c, nil
		}
	}
	return nil, fmt.Errorf("cluster secret has a truncated or altered line for the role %s", role)
}
