package main

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestNodeWithSecretOfFirstReleaseNamesTheFlag(t *testing.T) {
	secret, err := rpc.ParseSecret(strings.Repeat("ab", 32))
	require.NoError(t, err)

	err = checkNodeSecret(secret, manifest.RoleCoordinator, slog.New(slog.DiscardHandler))

	require.EqualError(t, err,
		`the secret file has the role "shared", but a coordinator needs coordinator.secret in --secret-file`)
}
