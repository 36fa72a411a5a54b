package rpc

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// verifierPrefix starts a passwordKey that holds only a hash of the password. Earlier releases, which gave every role
// the key itself, accept such a line because it has the same length.
const verifierPrefix = "verifier"

// DerivePassword returns the monitoring password, which belongs to the oldest generation. It travels over plain HTTP,
// so it is a one-way function of s. A volume's or a client's secret can only verify it.
func (s Secret) DerivePassword() (string, error) {
	oldest := s.credentials[0]
	if oldest.hasOnlyVerifier() {
		return "", fmt.Errorf("the secret of a %s does not yield the password, expected that of the %s or a %s",
			oldest.role, RoleOperator, RoleCoordinator)
	}
	return oldest.derivePassword(), nil
}

// MatchesPassword reports whether password is the result of DerivePassword for the operator's secret.
func (s Secret) MatchesPassword(password string) bool {
	return hmac.Equal(computeVerifier(password), s.credentials[0].getVerifier())
}

func (c *credential) hasOnlyVerifier() bool {
	return bytes.HasPrefix(c.passwordKey, []byte(verifierPrefix))
}

func (c *credential) derivePassword() string {
	mac := hmac.New(sha256.New, c.passwordKey)
	mac.Write([]byte("zalstore monitoring password v1"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

func (c *credential) getVerifier() []byte {
	if c.hasOnlyVerifier() {
		return c.passwordKey
	}
	return computeVerifier(c.derivePassword())
}

// getPasswordKeyFor returns the passwordKey of the credential that role derives from c.
func (c *credential) getPasswordKeyFor(role Role) []byte {
	if role.CanActAs(RoleCoordinator) {
		return c.passwordKey
	}
	return c.getVerifier()
}

func computeVerifier(password string) []byte {
	digest := sha256.Sum256([]byte(password))
	return append([]byte(verifierPrefix), digest[:seedBytes-len(verifierPrefix)]...)
}
