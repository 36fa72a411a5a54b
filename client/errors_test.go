package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

func TestUnknownOutcomeMatchesNoClassThatDeniesAnEffect(t *testing.T) {
	err := client.ExportError(protocol.WithCode(protocol.Code_OUTCOME_UNKNOWN, rpc.ErrWrongSecret))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NotErrorIs(t, err, client.ErrWrongSecret)
}
