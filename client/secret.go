package client

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/base/redact"
)

// Secret is the content of a cluster's secret file. It prints and marshals as a placeholder, and unmarshals from the
// content, so a configuration file can hold it. The zero value is empty.
type Secret struct {
	// text is a pointer, because fmt calls no method of a value in an unexported field, and prints only this address.
	text *string
}

// NewSecret returns the Secret with the content text, which [New] validates.
func NewSecret(text string) Secret {
	return Secret{&text}
}

// Reveal returns the content.
func (s Secret) Reveal() string {
	if s.text == nil {
		return ""
	}
	return *s.text
}

// Format implements [fmt.Formatter]. No verb prints the content.
func (s Secret) Format(state fmt.State, verb rune) {
	redact.Secret(s.Reveal()).Format(state, verb)
}

// MarshalText implements [encoding.TextMarshaler], with a placeholder for the content.
func (s Secret) MarshalText() ([]byte, error) {
	return redact.Secret(s.Reveal()).MarshalText()
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Secret) UnmarshalText(text []byte) error {
	*s = NewSecret(string(text))
	return nil
}
