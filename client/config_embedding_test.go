package client_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestConfigInAnUnexportedFieldHidesItsSecret(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A `client.Config` in an unexported field prints its secret", Failure: "should not contain",
	})
	application := struct{ config client.Config }{client.Config{Secret: "confidential"}}
	require.NotContains(t, fmt.Sprint(application), "confidential")
}

func TestStructThatEmbedsConfigKeepsItsFieldsInJSON(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A struct that embeds `client.Config` loses its own fields in JSON", Failure: "does not contain",
	})
	encoded, err := json.Marshal(struct {
		client.Config
		Port int
	}{})
	require.NoError(t, err)
	require.Contains(t, string(encoded), "Port")
}
