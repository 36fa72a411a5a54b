package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestUndeleteKeepsAKeyThatARestoreHadLost(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3})
	cluster.MustRun("bucket", "versioning", "enable", "photos")
	backupPath, _ := createBackup(t, cluster)
	mustPutText(t, cluster, "lost", "photo")
	beforeRestore := time.Now()
	moveVolumes(t, cluster, restoreOnEmptyDisks(cluster, backupPath).ClusterID)
	mustPutText(t, cluster, "lost", "photo")

	options := &client.UndeleteOptions{At: beforeRestore, Until: time.Now(), DeleteNewer: true}
	result, err := cluster.NewClient().Undelete(t.Context(), "photos", "lost", options)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.KeyCounts[client.UndeleteSkipUnknown], result.KeyCounts)
}
