package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestStepOfTheWallClockMakesNoScrubPassOverdue(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		for id := range protocol.TransactionID(600) {
			v.commitReplica(id + 1)
		}
		for range 100 {
			coordinator.clockError.Add(int64(2 * protocol.ScrubPeriod))
			time.Sleep(time.Second)
			require.False(t, coordinator.getLastHeartbeat().IsScrubOverdue)
		}
	})
}
