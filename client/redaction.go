package client

import (
	"fmt"
	"log/slog"

	"github.com/zalvora/zalstore/internal/base/redact"
)

type redactedAccessKey AccessKey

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
