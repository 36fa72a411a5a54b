package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/test/testcluster"
)

// readStoredBytes returns the ciphertext of a key in the bucket "photos", from offset to the end of its chunk.
func readStoredBytes(t *testing.T, cluster *testcluster.Cluster, key string, offset int64) []byte {
	return readStoredVersion(t, cluster, key, "", offset)
}

func readStoredVersion(
	t *testing.T, cluster *testcluster.Cluster, key string, versionID client.VersionID, offset int64,
) []byte {
	admin := cluster.NewOperator()
	object, err := routing.CallLeader(t.Context(), admin.Router, protocol.MethodLookup, &protocol.LookupRequest{
		Bucket: "photos", Key: key, Offset: offset, SupportedVersion: protocol.SupportedClusterVersion,
		VersionId: string(versionID),
	})
	require.NoError(t, err)
	replica, volumes := object.Chunks[0].Replicas[0], admin.Router.GetVolumes()
	peer := admin.RPC.GetPeer(volumes.Routes[replica.VolumeId].Address)
	_, payload, err := protocol.MethodRead.CallWithPayload(t.Context(), peer, &protocol.ReadRequest{
		ClusterId: volumes.ClusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId,
	}, nil)
	require.NoError(t, err)
	defer payload.Release()
	return bytes.Clone(payload.Bytes()[offset-int64(object.FirstChunkOffset):])
}

// corruptPayload inverts one byte of each stored copy of payload, because a retried put leaves an aborted replica with
// the same bytes. The payload must be among the first 32 MiB that the volume wrote.
func corruptPayload(t *testing.T, volume *testcluster.Node, payload []byte) {
	t.Helper()
	isFound := false
	require.NoError(t, filepath.WalkDir(volume.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		require.NoError(t, err)
		defer file.Close()
		content, err := io.ReadAll(io.LimitReader(file, 32<<20))
		for err == nil {
			offset := bytes.Index(content, payload[:64])
			if offset < 0 {
				break
			}
			content[offset], isFound = ^payload[0], true
			_, err = file.WriteAt(content[offset:offset+1], int64(offset))
		}
		return err
	}))
	require.True(t, isFound, "%s does not hold the payload", volume.Name)
}

func statObject(cluster *testcluster.Cluster, objectPath string) (report fsck.ObjectReport) {
	cluster.RunJSON(&report, "stat", objectPath)
	return report
}

func runFailingFsck(t *testing.T, cluster *testcluster.Cluster, flags ...string) (result fsck.Result) {
	t.Helper()
	output := cluster.Run(append([]string{"fsck", "--json"}, flags...)...)
	requireFailure(t, output, exitFailure, "problem")
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	return result
}

func TestFsckFindsNothingUnderLoad(t *testing.T) {
	// Without a grace period, replicas disappear between the lookup of a key and the check of its volumes.
	cluster := startCluster(t, testcluster.Options{Environment: []string{"ZALSTORE_DELETION_GRACE=1ms"}})
	contents := putObjects(t, cluster, 50)
	load := cluster.StartLoad()
	for range 10 {
		var result fsck.Result
		cluster.RunJSON(&result, "fsck", "--deep")
		require.Greater(t, result.KeyCount, len(contents))
		require.Greater(t, result.StoredReplicaCount, 3*len(contents))
		load.WaitForRequests()
	}
	load.StopAndVerify()
}

// corruptReplicaAndRunFsck corrupts a replica of key, and reports whether fsck found it. Otherwise the volume's
// scrubber must have found it first, and repair must have replaced it.
func corruptReplicaAndRunFsck(t *testing.T, cluster *testcluster.Cluster, key string) (isFoundByFsck bool) {
	object := statObject(cluster, "photos/"+key)
	require.True(t, object.IsHealthy)
	corrupted := object.Chunks[0].Replicas[0]
	corruptPayload(t, cluster.FindNode(corrupted.VolumeName), readStoredBytes(t, cluster, key, 0))
	isListed := func(object fsck.ObjectReport) bool {
		return slices.ContainsFunc(object.Chunks[0].Replicas, func(replica *fsck.ReplicaReport) bool {
			return replica.VolumeID == corrupted.VolumeID && replica.Transaction == corrupted.Transaction
		})
	}

	output := cluster.Run("fsck", "--json", "--deep", "--repair")
	if output.ExitCode == 0 {
		require.False(t, isListed(statObject(cluster, "photos/"+key)), "fsck accepted a corrupt replica of %s", key)
		return false
	}
	requireFailure(t, output, exitFailure, "problem")
	var result fsck.Result
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	require.Equal(t, []fsck.Problem{{
		Kind: fsck.ProblemDamaged, Bucket: "photos", Key: key, Volume: corrupted.VolumeName,
		Detail: "chunk 0 has 2 of 3 replicas",
	}}, result.Problems)
	testcluster.WaitUntil(t, func() error {
		if object := statObject(cluster, "photos/"+key); !object.IsHealthy || isListed(object) {
			return errors.New("replica is not repaired")
		}
		return nil
	})
	return true
}

func TestFsckFindsAndRepairsCorruptReplica(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 4})
	contents := putObjects(t, cluster, 10)
	isFoundByFsck := false
	for index := 0; index < len(contents) && !isFoundByFsck; index++ {
		isFoundByFsck = corruptReplicaAndRunFsck(t, cluster, fmt.Sprintf("object-%d", index))
	}
	require.True(t, isFoundByFsck, "fsck found none of %d corrupt replicas", len(contents))
	cluster.MustRun("fsck", "--deep")
	requireObjects(t, cluster, contents)
}

func TestStatusStatAndFsckReportDeadVolume(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	putObjects(t, cluster, 5)
	require.Regexp(t, `(?s)Health +healthy.*\nphotos +5 +49 KiB +0 B\n`,
		cluster.MustRun("status", "--wait", testcluster.WaitTimeout.String()))
	cluster.Volumes[1].Kill()
	cluster.WaitForMetric("zalstore_chunks_under_replicated", 5, cluster.Coordinators[0])

	status := cluster.Run("status")
	requireFailure(t, status, exitFailure, "1 volume is down")
	require.Regexp(t, `(?s)1 volume is down.*volume-2 [^\n]* down +5 `, status.Stdout)
	require.Regexp(t, `(?s)Healthy +false.*volume-2 [^\n]* unreachable`, cluster.MustRun("stat", "photos/object-0"))
	kindCounts := make(map[fsck.ProblemKind]int)
	for _, problem := range runFailingFsck(t, cluster).Problems {
		require.Equal(t, "volume-2", problem.Volume)
		kindCounts[problem.Kind]++
	}
	require.Equal(t, map[fsck.ProblemKind]int{fsck.ProblemUnreachable: 5, fsck.ProblemUncheckedVolume: 1}, kindCounts)

	testcluster.KillNodes(cluster.Volumes...)
	lostPath, unreachablePath := filepath.Join(t.TempDir(), "lost.json"), filepath.Join(t.TempDir(), "unreachable.json")
	cluster.WaitForMetric("zalstore_volumes_live", 0, cluster.Coordinators[0])
	check := cluster.Run("fsck", "--lost-keys", lostPath, "--unreachable-keys", unreachablePath)
	requireFailure(t, check, exitContentUnreachable, "content is unreachable: 5 chunks")
	require.Empty(t, readFile(t, lostPath))
	require.Equal(t, 5, bytes.Count(readFile(t, unreachablePath), []byte("\n")))
	require.Equal(t, fsck.AvailabilityUnreachable, statObject(cluster, "photos/object-0").Availability)
}
