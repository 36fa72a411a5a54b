package client

import (
	"encoding/json"
	"fmt"
	"log/slog"

	"github.com/zalvora/zalstore/internal/base/redact"
)

type (
	redactedConfig    Config
	redactedAccessKey AccessKey
)

func (c Config) redactSecret() redactedConfig {
	c.Secret = redact.ReplaceSecret(c.Secret)
	return redactedConfig(c)
}

// Format implements [fmt.Formatter]. No verb prints the secret.
func (c Config) Format(state fmt.State, verb rune) {
	redact.Format(state, verb, c.redactSecret())
}

// MarshalJSON implements [json.Marshaler], with a placeholder for the secret.
func (c Config) MarshalJSON() ([]byte, error) {
	return json.Marshal(c.redactSecret())
}

// MarshalText keeps the secret from the encoders of other formats, such as XML and YAML.
func (c Config) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%+v", c), nil
}

func (k AccessKey) redactSecret() redactedAccessKey {
	k.Secret = redact.ReplaceSecret(k.Secret)
	return redactedAccessKey(k)
}

// Format implements [fmt.Formatter]. No verb prints the secret.
func (k AccessKey) Format(state fmt.State, verb rune) {
	redact.Format(state, verb, k.redactSecret())
}

// LogValue implements [slog.LogValuer], with a placeholder for the secret.
func (k AccessKey) LogValue() slog.Value {
	return slog.AnyValue(k.redactSecret())
}
