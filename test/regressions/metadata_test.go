package regressions

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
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
)

// rebuildDuration is ample fake time for a small store to be found damaged, replaced and verified.
const rebuildDuration = 15 * time.Second

// storeFixture gives access to the stores and the files of the coordinators.
type storeFixture struct {
	*fixture
	stores *sync.Map
}

func runWithStores(t *testing.T, test func(*testing.T, storeFixture)) {
	stores := new(sync.Map)
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		address := config.ListenAddress
		config.InspectStore = func(store *metadata.Store) { stores.Store(address, store) }
	}}
	runWithCluster(t, config, func(t *testing.T, f *fixture) { test(t, storeFixture{f, stores}) })
}

func (f storeFixture) getStore(node *clustertest.Node) *metadata.Store {
	store, _ := f.stores.Load(node.Address)
	return store.(*metadata.Store)
}

func (f storeFixture) stopAfterFlush(node *clustertest.Node) {
	time.Sleep(time.Second) // A put returns before the coordinators have applied its commit.
	require.NoError(f.t, errors.Join(f.getStore(node).Flush(), node.Stop()))
}

// findCoordinatorFile returns the path of the last file in directory whose name starts with prefix.
func (f storeFixture) findCoordinatorFile(node *clustertest.Node, directory, prefix string) string {
	names, err := node.FS.List(path.Join(node.DataDirectory, directory))
	require.NoError(f.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	return path.Join(node.DataDirectory, directory, slices.Max(names))
}

// removeObjectRow damages the store of a stopped node in a way that passes every checksum and the start check.
func (f storeFixture) removeObjectRow(node *clustertest.Node, key string) {
	options := &pebble.Options{FS: node.FS, DisableWAL: true}
	db, err := pebble.Open(f.findCoordinatorFile(node, "metadata", "pebble-"), options)
	require.NoError(f.t, err)
	rowKey := schema.MakeObjectKey(bucket, key)
	_, closer, err := db.Get(rowKey)
	require.NoError(f.t, err, "%s has not applied the put of %q", node.Name, key)
	require.NoError(f.t, errors.Join(closer.Close(), db.Delete(rowKey, pebble.NoSync), db.Flush(), db.Close()))
}

func (f storeFixture) hasEvidence(node *clustertest.Node) bool {
	_, err := node.FS.Stat(path.Join(node.DataDirectory, coordinator.EvidenceDirectoryName))
	return err == nil
}

// requireRebuildOf checks that only damaged has rebuilt, and that all coordinators are verified and equal again.
func (f storeFixture) requireRebuildOf(damaged *clustertest.Node) {
	time.Sleep(rebuildDuration)
	report := f.getReport()
	require.Empty(f.t, report.Problems)
	require.Contains(f.t, strings.Join(report.Warnings, "\n"), damaged.Address+" found damage and rebuilt")
	var digests []metadata.Digest
	for _, node := range f.cluster.Coordinators {
		require.Equal(f.t, node == damaged, f.hasEvidence(node), node.Name)
		require.True(f.t, f.getStore(node).IsVerified(), node.Name)
		digest, err := f.getStore(node).ComputeDigest()
		require.NoError(f.t, err)
		digests = append(digests, digest)
	}
	require.Len(f.t, slices.Compact(digests), 1)
}

// Pebble took the damage for a torn write and used its sequence numbers again, so deleted keys came back.
func TestDamagedManifestBringsNoDeletedKeyBack(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		keys, damaged := f.putKeys("photo/", 60, 1000), f.cluster.Coordinators[2]
		f.stopAfterFlush(damaged)
		damaged.Start()
		time.Sleep(time.Second)
		require.NoError(t, damaged.Stop())
		manifest := f.findCoordinatorFile(damaged, "metadata/pebble-1", "MANIFEST")
		info, err := damaged.FS.Stat(manifest)
		require.NoError(t, errors.Join(err, damaged.FS.(*disktest.FS).FlipBit(manifest, info.Size()-1)))
		damaged.Start()

		for _, key := range keys[:30] {
			require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
		}
		for range 30 {
			for _, key := range keys[:30] {
				request := &protocol.LookupRequest{
					Bucket: bucket, Key: key, SupportedVersion: protocol.SupportedClusterVersion,
				}
				_, err := protocol.MethodLookup.Call(t.Context(), f.admin.RPC.GetPeer(damaged.Address), request)
				require.Error(t, err, key)
			}
			time.Sleep(100 * time.Millisecond)
		}
		f.requireRebuildOf(damaged)
		require.Zero(t, f.countUnreadableKeys(keys[30:]))
	})
}

func TestCoordinatorWithADamagedLogOrIdentityRebuilds(t *testing.T) {
	for directory, prefix := range map[string]string{"raft": "identity", "raft/log": "0"} {
		t.Run(directory, func(t *testing.T) {
			runWithStores(t, func(t *testing.T, f storeFixture) {
				keys, damaged := f.putKeys("photo/", 10, 1000), f.cluster.Coordinators[0]
				require.NoError(t, damaged.Stop())
				require.NoError(t,
					damaged.FS.(*disktest.FS).FlipBit(f.findCoordinatorFile(damaged, directory, prefix), 4))
				require.NoError(t, damaged.FS.MkdirAll(path.Join(damaged.DataDirectory, "raft/checkpoint-in"), 0o700))
				damaged.Start()
				f.requireRebuildOf(damaged)
				evidence, err := damaged.FS.List(path.Join(damaged.DataDirectory, coordinator.EvidenceDirectoryName, "raft"))
				require.NoError(t, err)
				require.ElementsMatch(t, []string{"identity", "log"}, evidence)
				require.Zero(t, f.countUnreadableKeys(keys))
			})
		})
	}
}

func TestOutvotedLeaderReplacesItsStore(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		keys, damaged := f.putKeys("photo/", 10, 1000), f.cluster.Coordinators[0]
		f.stopAfterFlush(damaged)
		f.removeObjectRow(damaged, keys[0])
		damaged.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), damaged.Address))
		require.False(t, f.hasEvidence(damaged))

		_, err := f.store.Put(t.Context(), bucket, keys[0], bytes.NewReader([]byte("new")), nil)
		require.NoError(t, err)
		f.requireRebuildOf(damaged)
		require.Zero(t, f.countUnreadableKeys(keys))
	})
}

func TestCopyOfADamagedStoreIsNeverVerified(t *testing.T) {
	runWithStores(t, func(t *testing.T, f storeFixture) {
		keys, nodes := f.putKeys("photo/", 10, 1000), f.cluster.Coordinators
		source, copied := nodes[0], nodes[1]
		f.stopAfterFlush(source)
		f.removeObjectRow(source, keys[0])
		source.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.admin.TransferLeadership(t.Context(), nodes[2].Address)) // Copies come from followers.
		require.NoError(t, f.getStore(copied).Invalidate(errors.New("test")))

		time.Sleep(rebuildDuration)
		require.False(t, f.getStore(copied).IsVerified())
		require.False(t, f.hasEvidence(nodes[2]), "the healthy coordinator was outvoted")
		problems := strings.Join(f.getReport().Problems, "\n")
		require.Contains(t, problems, "differs from the leader's")
		require.Contains(t, problems, copied.Address+" is a copy that the other coordinators have yet to verify")
		require.ErrorContains(t, f.admin.RemoveCoordinator(t.Context(), source.Address), "unreachable or unverified")
	})
}
