package coordinator_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/repair"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The polls for work and for settings have the same period, so the subtests cover both of their orders.
func TestDrainBeginsAtTheRateThatWasJustSet(t *testing.T) {
	for index := range 8 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
				c.putPhotos(5)
				callLeader(c, protocol.MethodSetRepairRate,
					&protocol.SetRepairRateRequest{VolumeBytesPerSecond: repair.MinVolumeBytesPerSecond})
				callLeader(c, protocol.MethodDrainVolume,
					&protocol.DrainVolumeRequest{VolumeId: c.listReplicas(c.keys[0])[0].VolumeId})
				time.Sleep(300 * time.Millisecond) // At this rate, the first copy waits for 400 ms.
				status := c.getStatus().Repair
				require.Zero(t, status.CopiedCount+status.FailedCopyCount)
			})
		})
	}
}
