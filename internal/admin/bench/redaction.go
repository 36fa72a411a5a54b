package bench

import (
	"encoding/json"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/redact"
)

type redactedS3Config S3Config

func (c S3Config) redactSecret() redactedS3Config {
	c.SecretAccessKey = redact.ReplaceSecret(c.SecretAccessKey)
	return redactedS3Config(c)
}

// Format implements fmt.Formatter.
func (c S3Config) Format(state fmt.State, verb rune) {
	redact.Format(state, verb, c.redactSecret())
}

// MarshalJSON implements json.Marshaler.
func (c S3Config) MarshalJSON() ([]byte, error) {
	return json.Marshal(c.redactSecret())
}
