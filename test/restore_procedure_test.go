package test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/test/testcluster"
)

// The test follows the first two procedures of docs/disaster-recovery.md.
func TestRestoreProcedureRecoversLaterWrites(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 4})
	contents, store := putObjects(t, cluster, 3), cluster.NewClient()
	upload, err := store.CreateUpload(t.Context(), "photos", "video", nil)
	require.NoError(t, err)
	contents["video"] = testcluster.GenerateContent(18_000_000)
	var parts []client.Part
	putNextPart := func() {
		content := contents["video"][len(parts)*6_000_000:][:6_000_000]
		part, err := store.PutPart(t.Context(), upload, len(parts)+1, bytes.NewReader(content), nil)
		require.NoError(t, err)
		parts = append(parts, part)
	}
	putNextPart()
	backupPath, _ := createBackup(t, cluster)
	putNextPart()
	putNextPart()
	_, err = store.CompleteUpload(t.Context(), upload, parts, nil)
	require.NoError(t, err)
	for _, key := range []string{"later", "object-0", "deleted"} {
		contents[key] = []byte("second version of " + key)
		mustPutText(t, cluster, key, string(contents[key]))
	}
	cluster.MustRun("rm", "photos/deleted")
	delete(contents, "deleted")
	requireFailure(t, cluster.Run("retained", "recover"), exitFailure, "no live volume")

	clusterID := restoreOnEmptyDisks(cluster, backupPath).ClusterID
	moveVolumes(t, cluster, clusterID)
	var confirmedLines []byte
	for line := range strings.Lines(cluster.MustRun("retained", "recover")) {
		var entry retained.Entry
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		if entry.Key != "deleted" {
			confirmedLines = append(confirmedLines, line...)
		}
	}
	listPath := writeFile(t, "confirmed.json", confirmedLines)
	requireFailure(t, cluster.Run("retained", "reinstate", listPath), exitFailure, "moves 3 recovered objects")
	requireFailure(t, cluster.Run("get", "photos/later"), exitNotFound, "later")
	requireFailure(t, cluster.Run("retained", "reinstate", listPath, "--yes"), exitFailure, "only 2 of 3 objects")
	cluster.MustRun("retained", "reinstate", listPath, "--yes", "--force")
	cluster.MustRun("retained", "release", "--yes")
	cluster.MustRun("rm", "-r", "recovered-"+clusterID, "--yes")
	cluster.MustRun("bucket", "remove", "recovered-"+clusterID)

	requireObjects(t, cluster, contents)
	requireFailure(t, cluster.Run("get", "photos/deleted"), exitNotFound, "deleted")
	cluster.MustRun("fsck", "--deep")
}
