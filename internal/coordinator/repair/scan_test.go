package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestOnlyOneOfThreeFailureDomainsIsSeparatedByPlacement(t *testing.T) {
	for volumes, expected := range map[string]bool{
		"a:lost a:lost b c":   true,
		"a:lost b:lost c d e": false,
		"a:lost a:lost b b":   false,
		":lost :lost a b c":   false,
	} {
		actual := areSeparatedByPlacement(livenesstest.ParseSnapshot(volumes), map[protocol.VolumeID]bool{1: true, 2: true})
		require.Equal(t, expected, actual, volumes)
	}
}
