package stripes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// putWithSmallLastChunks stores 3 objects that give 5 stripes. The last chunks have 1 byte, 100 bytes and no byte.
func (f *fixture) putWithSmallLastChunks() {
	f.putObject("video", protocol.MaxChunkBytes+1)
	for key, lastPartBytes := range map[string]int{"small-part": 100, "empty-part": 0} {
		content, upload := harness.GenerateContent(lastPartBytes, client.MinPartBytes+lastPartBytes), f.CreateUpload(key)
		parts := []client.Part{
			f.PutPart(upload, 1, content[:client.MinPartBytes]), f.PutPart(upload, 2, content[client.MinPartBytes:]),
		}
		_, err := f.Store.CompleteUpload(f.T.Context(), upload, parts, nil)
		require.NoError(f.T, err)
		f.contents[key] = content
	}
}

func TestSmallChunksOfAStripedObjectAreRepairedAndRecovered(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		path, _ := f.CreateBackup()
		f.putWithSmallLastChunks()
		f.convert(5)
		f.freeReplicas()
		f.requireIntact()
		f.requireRange("small-part", client.MinPartBytes+70, 20)

		report, err := fsck.InspectObject(t.Context(), f.Admin, harness.Bucket, "video")
		require.NoError(t, err)
		require.Equal(t, "8+3", report.Chunks[1].Stripe)
		first := f.FindVolumeNode(report.Chunks[1].Replicas[0].VolumeName)
		first.Kill()
		f.requireContents()
		f.waitForRepair()
		f.StartVolumes([]*clustertest.Node{first})
		f.WaitUntilHealthy()
		f.requireIntact()

		f.RestoreCluster(path)
		f.recoverAndReinstate("video", "small-part", "empty-part")
		f.requireContents()
	})
}
