package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func TestAuditedVolumeFreesOrphansBeforeTheScrubberAlsoAfterARestart(t *testing.T) {
	runWithVolume(t, func(t *testing.T, coordinator *fakeCoordinator, v *testVolume) {
		const orphanID = 48 << 20 / payloadBytes // The scrubber needs over 4 s to reach it.
		for id := protocol.TransactionID(1); id <= orphanID; id++ {
			v.commitReplica(id)
		}
		require.NoError(t, v.deleteReplicas(v.newStageRequest(1).ClusterId, 1)) // It makes the publications durable.
		coordinator.updateVolumes(func(logged *protocol.Volume) { logged.NeedsAudit = true })
		v = coordinator.startVolume(1, v.losePower())
		fs := v.losePower()
		coordinator.updateVolumes(finishAudit)
		coordinator.setResolution(orphanID, protocol.Resolution_RESOLUTION_DEAD)

		deadline := time.Now().Add(4 * time.Second)
		v = coordinator.startVolume(1, fs)
		time.Sleep(time.Until(deadline))
		require.Equal(t, []protocol.TransactionID{orphanID}, v.findDamaged(false, orphanID-1, orphanID))
	})
}
