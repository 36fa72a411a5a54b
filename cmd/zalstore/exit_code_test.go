package main

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestUnansweredOperatorCallExitsWithOutcomeUnknown(t *testing.T) {
	unanswered := protocol.WithCode(protocol.Code_OUTCOME_UNKNOWN, errors.New("no leader answered"))
	require.Equal(t, exitOutcomeUnknown, getExitCode(fmt.Errorf("cancel the drain: %w", unanswered), false))
	require.Equal(t, exitFailure, getExitCode(fs.ErrPermission, false))
}
