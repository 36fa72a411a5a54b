package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A part that is uploaded again frees its first attempt at once, without the deletion grace. The restored metadata
// names that attempt, and calls its volumes healthy until they have registered and been audited.
func TestCompletionAfterRestoreKeepsKeyReadable(t *testing.T) {
	runAtEveryVersion(t, func(t *testing.T, f *harness.RestoreFixture) {
		key, content := f.PutKeys("video/", 1, 1000)[0], harness.GenerateContent(1, 100_000)
		upload, err := f.Store.CreateUpload(t.Context(), harness.Bucket, key, nil)
		require.NoError(t, err)
		part := f.PutPart(upload, 1, content)
		path, _ := f.CreateBackup()
		f.PutPart(upload, 1, content)
		time.Sleep(15 * time.Second)
		// The chunks of one key are on the same volumes.
		otherVolumes := slices.DeleteFunc(slices.Clone(f.Cluster.Volumes), func(node *clustertest.Node) bool {
			id := f.GetVolumeReport(node).ID
			return slices.ContainsFunc(f.ListReplicas(key),
				func(replica *protocol.Replica) bool { return replica.VolumeId == id })
		})
		complete := func() error {
			_, err := f.Store.CompleteUpload(t.Context(), upload, []client.Part{part}, nil)
			return err
		}

		f.RestoreCoordinators(path)
		f.MoveVolumes(otherVolumes...)
		require.ErrorIs(t, complete(), client.ErrUnavailable, "completion before the audit")
		f.MoveVolumes(f.Cluster.Volumes...)
		require.ErrorIs(t, complete(), client.ErrInvalidPart, "completion after the audit")
		actual, err := f.ReadKey(key)
		require.NoError(t, err)
		require.Equal(t, harness.GenerateContent(0, 1000), actual)

		f.PutPart(upload, 1, content)
		require.NoError(t, complete())
		actual, err = f.ReadKey(key)
		require.NoError(t, err)
		require.Equal(t, content, actual)
	})
}

func runAtEveryVersion(t *testing.T, test func(*testing.T, *harness.RestoreFixture)) {
	for _, version := range harness.ServingVersions {
		config := clustertest.Config{InitialVersion: &version}
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { harness.RunWithRestorableCluster(t, config, test) })
	}
}
