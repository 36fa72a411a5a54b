package stripes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestStripedUploadIsFullyRepairedAfterTheLossOfParityCountVolumes(t *testing.T) {
	const failure = "the loss of 3 volumes has left a 4+3 object with an unreadable completion record"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "A striped object can lose its completion record", Failure: failure,
	})
	runWithVolumes(t, 8, 8, func(t *testing.T, f *fixture) {
		f.putObject("video", protocol.MaxChunkBytes+photoBytes)
		f.convert(2)
		f.freeReplicas()
		report, err := fsck.InspectObject(t.Context(), f.Admin, harness.Bucket, "video")
		require.NoError(t, err)
		require.Equal(t, "4+3", report.Chunks[0].Stripe)

		var nodes []*clustertest.Node
		for _, replica := range report.CompletionRecord.Replicas[:3] {
			nodes = append(nodes, f.FindVolumeNode(replica.VolumeName))
		}
		harness.KillNodes(nodes)
		for _, node := range nodes {
			node.FS = disktest.New()
			node.Start()
		}
		time.Sleep(lostTimeout + 30*time.Second)

		f.requireContents()
		require.Empty(t, f.runFsck().Problems, failure)
	})
}
