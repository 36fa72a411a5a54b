package redact_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/bench"
	"github.com/zalvora/zalstore/internal/admin/mirror"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/redact"
	"github.com/zalvora/zalstore/internal/rpc"
)

func printAndLog(value any) string {
	var output bytes.Buffer
	for _, format := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d"} {
		fmt.Fprintf(&output, format, value)
	}
	slog.New(slog.NewTextHandler(&output, nil)).Info("started", "value", value)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("started", "value", value)
	return output.String()
}

func requireRedacted(t *testing.T, text string) {
	t.Helper()
	require.Contains(t, text, redact.Placeholder)
	// These are the bytes 0xab as text, in hexadecimal text, and as Go, decimal and JSON arrays.
	for _, encoding := range []string{"abab", "61626162", "0xab", "171 171", "171,171"} {
		require.NotContains(t, text, encoding)
	}
}

func TestConfigurationsRevealNoSecret(t *testing.T) {
	secret := strings.Repeat("ab", 32)
	clusterSecret, err := rpc.ParseSecret(secret)
	require.NoError(t, err)
	config := client.Config{Coordinators: []string{"host:1"}, Secret: client.NewSecret(secret)}
	for _, value := range []any{
		config, &config, []client.Config{config}, struct{ Store client.Config }{config}, clusterSecret,
		manifest.Manifest{S3: manifest.S3{SecretAccessKey: secret}}, bench.S3Config{SecretAccessKey: redact.Secret(secret)},
		mirror.S3Config{SecretAccessKey: redact.Secret(secret), SessionToken: redact.Secret(secret)},
	} {
		requireRedacted(t, printAndLog(value))
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		requireRedacted(t, string(encoded))
	}
	encoded, err := xml.Marshal(config)
	require.NoError(t, err)
	requireRedacted(t, string(encoded))
	requireRedacted(t, printAndLog(client.AccessKey{Secret: secret}))
	require.Contains(t, fmt.Sprintf("%+v", config), "Coordinators:[host:1]")
}
