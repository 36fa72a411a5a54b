package main

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestUnansweredOperatorCallExitsWithOutcomeUnknown(t *testing.T) {
	unanswered := protocol.WithCode(protocol.Code_OUTCOME_UNKNOWN, errors.New("no leader answered"))
	require.Equal(t, exitOutcomeUnknown, getExitCode(fmt.Errorf("cancel the drain: %w", unanswered), false))
	require.Equal(t, exitFailure, getExitCode(fs.ErrPermission, false))
}

func TestPartialEffectNeverHasTheExitCodeOfNoEffect(t *testing.T) {
	for _, cause := range []error{client.ErrUnavailable, protocol.Errorf(protocol.Code_UNAVAILABLE, "no leader")} {
		require.Equal(t, exitUnavailable, getExitCode(cause, false))
		require.Equal(t, exitFailure, getExitCode(reportPartialEffect(cause, "deleted %d objects", 1), false))
	}
}
