package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// issuedIDs holds what one history of a cluster has issued, by a description.
type issuedIDs map[string]uint64

// issueIDs writes each kind of object and rotates the data key. It leaves no replica that would reveal its term.
func (f *restoreFixture) issueIDs() issuedIDs {
	upload := f.createUpload("upload")
	uploaded, err := f.store.CompleteUpload(f.t.Context(), upload, []client.Part{f.putPart(upload, 1, []byte("1"))}, nil)
	require.NoError(f.t, err)
	ids := issuedIDs{
		"upload": uint64(uploaded.Version), "empty": uint64(f.putContent("empty", nil).Version),
		"photo": uint64(f.putContent("photo", []byte("1")).Version),
	}
	for key := range ids {
		require.NoError(f.t, f.store.Delete(f.t.Context(), bucket, key, nil))
	}
	ids["data key"] = uint64(f.getReport().Encryption.DataKeyGeneration)
	generation, err := f.admin.RotateDataKey(f.t.Context())
	require.NoError(f.t, err)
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
	runWithRestorableCluster(t, shortGraceConfig, func(t *testing.T, f *restoreFixture) {
		path, _ := f.createBackup()
		f.restoreCluster(path)
		lost := f.issueIDs()
		f.restoreCluster(path)
		assertDistinctIDs(t, lost, f.issueIDs())
	})
}

func TestDismissalRepeatsNoVersionOrDataKey(t *testing.T) {
	config := clustertest.Config{
		VolumeCount: rollbackVolumeCount, ConfigureCoordinator: shortGraceConfig.ConfigureCoordinator,
	}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		r := f.prepareRollback()
		lost := f.issueIDs()
		for node := range r.disks {
			node.Kill()
		}
		r.startOnCopies()
		time.Sleep(30 * time.Second)
		require.NoError(t, f.admin.DismissVolumes(t.Context(), f.getReport().ListAheadVolumes()))
		f.waitUntilHealthy()
		assertDistinctIDs(t, lost, f.issueIDs())
	})
}
