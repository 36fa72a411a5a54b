package manifest

import (
	"encoding/json"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/redact"
)

// plainS3 is S3 without the methods that hide its secret.
type plainS3 S3

func (s S3) redactSecret() plainS3 {
	s.SecretAccessKey = redact.ReplaceSecret(s.SecretAccessKey)
	return plainS3(s)
}

// Format implements fmt.Formatter.
func (s S3) Format(state fmt.State, verb rune) {
	redact.Format(state, verb, s.redactSecret())
}

// MarshalJSON implements json.Marshaler.
func (s S3) MarshalJSON() ([]byte, error) {
	return json.Marshal(s.redactSecret())
}
