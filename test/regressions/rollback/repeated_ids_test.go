package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// issuedIDs holds what one history of a cluster has issued, by a description.
type issuedIDs map[string]uint64

// issueIDs writes each kind of object and rotates the data key. It leaves no replica that would reveal its term.
func issueIDs(f *harness.RestoreFixture) issuedIDs {
	upload := f.CreateUpload("upload")
	uploaded, err := f.Store.CompleteUpload(f.T.Context(), upload, []client.Part{f.PutPart(upload, 1, []byte("1"))}, nil)
	require.NoError(f.T, err)
	ids := issuedIDs{
		"upload": uint64(uploaded.Version), "empty": uint64(f.PutContent("empty", nil).Version),
		"photo": uint64(f.PutContent("photo", []byte("1")).Version),
	}
	for key := range ids {
		require.NoError(f.T, f.Store.Delete(f.T.Context(), harness.Bucket, key, nil))
	}
	ids["data key"] = uint64(f.GetReport().Encryption.DataKeyGeneration)
	generation, err := f.Admin.RotateDataKey(f.T.Context())
	require.NoError(f.T, err)
	ids["rotated data key"] = uint64(generation)
	time.Sleep(20 * time.Second)
	return ids
}

func assertDistinctIDs(t *testing.T, lost, current issuedIDs) {
	for name := range lost {
		assert.NotEqual(t, lost[name], current[name], name)
	}
	assert.Greater(t, current["data key"], lost["rotated data key"])
}

func TestSecondRestoreRepeatsNoVersionOrDataKey(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		path, _ := f.CreateBackup()
		f.RestoreCluster(path)
		lost := issueIDs(f)
		f.RestoreCluster(path)
		assertDistinctIDs(t, lost, issueIDs(f))
	})
}

func TestDismissalRepeatsNoVersionOrDataKey(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: harness.RollbackVolumeCount, ConfigureCoordinator: harness.ShortGraceConfig.ConfigureCoordinator,
	}
	harness.RunWithRestorableCluster(t, config, func(t *testing.T, f *harness.RestoreFixture) {
		r := f.PrepareRollback()
		lost := issueIDs(f)
		for node := range r.Disks {
			node.Kill()
		}
		r.StartOnCopies()
		time.Sleep(30 * time.Second)
		require.NoError(t, f.Admin.DismissVolumes(t.Context(), f.GetReport().ListAheadVolumes()))
		f.WaitUntilHealthy()
		assertDistinctIDs(t, lost, issueIDs(f))
	})
}
