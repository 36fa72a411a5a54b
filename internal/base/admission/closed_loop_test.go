package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestSlowClusterServesAClosedLoopOf2048Connections(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A backlog of over 2 s of work is refused even if it does not grow", Failure: "Should be zero",
	})
	synctest.Test(t, func(t *testing.T) {
		model := newQueueModel(t, 1)
		model.connectionCount = 2048
		require.Zero(t, model.offerLoad(5*time.Second, 0).refusedCounts)
	})
}
