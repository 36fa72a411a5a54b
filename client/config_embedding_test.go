package client_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

func TestConfigInAnUnexportedFieldHidesItsSecret(t *testing.T) {
	application := struct{ config client.Config }{client.Config{Secret: client.NewSecret("confidential")}}
	for _, format := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x", "%d"} {
		text := fmt.Sprintf(format, application)
		require.NotContains(t, text, "confidential")
		require.NotContains(t, text, fmt.Sprintf("%x", "confidential"))
	}
}

func TestStructThatEmbedsConfigKeepsItsFieldsInJSON(t *testing.T) {
	var settings struct {
		client.Config
		Port int
	}
	require.NoError(t, json.Unmarshal([]byte(`{"Secret": "confidential", "Port": 80}`), &settings))
	require.Equal(t, "confidential", settings.Secret.Reveal())
	encoded, err := json.Marshal(settings)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"Port":80`)
	require.Contains(t, string(encoded), `"Secret":"[redacted]"`)
}
