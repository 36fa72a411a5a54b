package metadata

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// rebuildDuration is ample fake time for a small store to be found damaged, replaced and verified.
const rebuildDuration = 15 * time.Second

func stopAfterFlush(f harness.StoreFixture, node *clustertest.Node) {
	time.Sleep(time.Second) // A put returns before the coordinators have applied its commit.
	require.NoError(f.T, errors.Join(f.GetStore(node).Flush(), node.Stop()))
}

// findCoordinatorFile returns the path of the last file in directory whose name starts with prefix.
func findCoordinatorFile(f harness.StoreFixture, node *clustertest.Node, directory, prefix string) string {
	names, err := node.FS.List(path.Join(node.DataDirectory, directory))
	require.NoError(f.T, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	return path.Join(node.DataDirectory, directory, slices.Max(names))
}

// removeObjectRow damages the store of a stopped node in a way that passes every checksum and the start check.
func removeObjectRow(f harness.StoreFixture, node *clustertest.Node, key string) {
	options := &pebble.Options{FS: node.FS, DisableWAL: true}
	db, err := pebble.Open(findCoordinatorFile(f, node, "metadata", "pebble-"), options)
	require.NoError(f.T, err)
	rowKey := schema.MakeObjectKey(harness.Bucket, key)
	_, closer, err := db.Get(rowKey)
	require.NoError(f.T, err, "%s has not applied the put of %q", node.Name, key)
	require.NoError(f.T, errors.Join(closer.Close(), db.Delete(rowKey, pebble.NoSync), db.Flush(), db.Close()))
}

func hasEvidence(f harness.StoreFixture, node *clustertest.Node) bool {
	_, err := node.FS.Stat(path.Join(node.DataDirectory, coordinator.EvidenceDirectoryName))
	return err == nil
}

// requireRebuildOf checks that only damaged has rebuilt, and that all coordinators are verified and equal again.
func requireRebuildOf(f harness.StoreFixture, damaged *clustertest.Node) {
	time.Sleep(rebuildDuration)
	report := f.GetReport()
	require.Empty(f.T, report.Problems)
	require.Contains(f.T, strings.Join(report.Warnings, "\n"), damaged.Address+" found damage and rebuilt")
	var digests []metadata.Digest
	for _, node := range f.Cluster.Coordinators {
		require.Equal(f.T, node == damaged, hasEvidence(f, node), node.Name)
		require.True(f.T, f.GetStore(node).IsVerified(), node.Name)
		digest, err := f.GetStore(node).ComputeDigest()
		require.NoError(f.T, err)
		digests = append(digests, digest)
	}
	require.Len(f.T, slices.Compact(digests), 1)
}

// Pebble took the damage for a torn write and used its sequence numbers again, so deleted keys came back.
func TestDamagedManifestBringsNoDeletedKeyBack(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		keys, damaged := f.PutKeys("photo/", 60, 1000), f.Cluster.Coordinators[2]
		stopAfterFlush(f, damaged)
		damaged.Start()
		time.Sleep(time.Second)
		require.NoError(t, damaged.Stop())
		manifest := findCoordinatorFile(f, damaged, "metadata/pebble-1", "MANIFEST")
		info, err := damaged.FS.Stat(manifest)
		require.NoError(t, errors.Join(err, damaged.FS.(*disktest.FS).FlipBit(manifest, info.Size()-1)))
		damaged.Start()

		for _, key := range keys[:30] {
			require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
		}
		for range 30 {
			for _, key := range keys[:30] {
				request := &protocol.LookupRequest{
					Bucket: harness.Bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion,
				}
				_, err := protocol.MethodLookup.Call(t.Context(), f.Admin.RPC.GetPeer(damaged.Address), request)
				require.Error(t, err, key)
			}
			time.Sleep(100 * time.Millisecond)
		}
		requireRebuildOf(f, damaged)
		require.Zero(t, f.CountUnreadableKeys(keys[30:]))
	})
}

func TestCoordinatorWithADamagedLogOrIdentityRebuilds(t *testing.T) {
	for directory, prefix := range map[string]string{"raft": "identity", "raft/log": "0"} {
		t.Run(directory, func(t *testing.T) {
			harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
				keys, damaged := f.PutKeys("photo/", 10, 1000), f.Cluster.Coordinators[0]
				require.NoError(t, damaged.Stop())
				require.NoError(t,
					damaged.FS.(*disktest.FS).FlipBit(findCoordinatorFile(f, damaged, directory, prefix), 4))
				require.NoError(t, damaged.FS.MkdirAll(path.Join(damaged.DataDirectory, "raft/checkpoint-in"), 0o700))
				damaged.Start()
				requireRebuildOf(f, damaged)
				evidence, err := damaged.FS.List(path.Join(damaged.DataDirectory, coordinator.EvidenceDirectoryName, "raft"))
				require.NoError(t, err)
				require.ElementsMatch(t, []string{"identity", "log"}, evidence)
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}

func TestOutvotedLeaderReplacesItsStore(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		keys, damaged := f.PutKeys("photo/", 10, 1000), f.Cluster.Coordinators[0]
		stopAfterFlush(f, damaged)
		removeObjectRow(f, damaged, keys[0])
		damaged.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), damaged.Address))
		require.False(t, hasEvidence(f, damaged))

		_, err := f.Store.Put(t.Context(), harness.Bucket, keys[0], bytes.NewReader([]byte("new")), nil)
		require.NoError(t, err)
		requireRebuildOf(f, damaged)
		require.Zero(t, f.CountUnreadableKeys(keys))
	})
}

func TestCopyOfADamagedStoreIsNeverVerified(t *testing.T) {
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		keys, nodes := f.PutKeys("photo/", 10, 1000), f.Cluster.Coordinators
		source, copied := nodes[0], nodes[1]
		stopAfterFlush(f, source)
		removeObjectRow(f, source, keys[0])
		source.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), nodes[2].Address)) // Copies come from followers.
		require.NoError(t, f.GetStore(copied).Invalidate(errors.New("test")))

		time.Sleep(rebuildDuration)
		require.False(t, f.GetStore(copied).IsVerified())
		require.False(t, hasEvidence(f, nodes[2]), "the healthy coordinator was outvoted")
		problems := strings.Join(f.GetReport().Problems, "\n")
		require.Contains(t, problems, "differs from the leader's")
		require.Contains(t, problems, copied.Address+" is a copy that the other coordinators have yet to verify")
		require.ErrorContains(t, f.Admin.RemoveCoordinator(t.Context(), source.Address), "unreachable or unverified")
	})
}
