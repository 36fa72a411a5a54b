package metadata

import (
	"errors"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A member that was catching up took the initial members for the voters. In a cluster that had grown from one
// coordinator, a copy of that one's damaged store was verified by its source alone, and the two outvoted the third.
func TestCopyIsNotVerifiedByTheInitialMembers(t *testing.T) {
	stores := new(sync.Map)
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		address := config.ListenAddress
		config.Peers = config.Peers[:1]
		config.InspectStore = func(store *metadata.Store) { stores.Store(address, store) }
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, base *harness.Fixture) {
		f, nodes := harness.StoreFixture{Fixture: base, Stores: stores}, base.Cluster.Coordinators
		source, copied, healthy := nodes[0], nodes[1], nodes[2]
		for _, node := range nodes[1:] {
			require.NoError(t, f.Admin.AddCoordinator(t.Context(), node.Address, func(string) {}))
		}
		keys := f.PutKeys("photo/", 10, 1000)
		f.WaitUntilHealthy()
		stopAfterFlush(f, source)
		removeObjectRow(f, source, keys[0])
		source.Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), healthy.Address)) // Copies come from followers.

		require.NoError(t, copied.Stop())
		require.NoError(t, f.GetStore(source).Recount(t.Context())) // No majority is running to outvote it.
		identityPath := path.Join(copied.DataDirectory, coordinator.ConsensusDirectoryName, "identity")
		require.NoError(t, copied.FS.(*disktest.FS).FlipBit(identityPath, 4))
		// A slow log stands in for the time that a member under load needs to catch up after its checkpoint.
		copied.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync && strings.Contains(operation.Path, "raft/log/") {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		copied.Start()
		time.Sleep(time.Minute)
		copied.FS.(*disktest.FS).SetInjector(nil)
		time.Sleep(time.Minute)

		require.False(t, hasEvidence(f, healthy), "the healthy coordinator was outvoted")
		require.False(t, f.GetStore(copied).IsVerified())
		require.Contains(t, strings.Join(f.GetReport().Problems, "\n"), "differs from the leader's")
	})
}

func TestCoordinatorsThatStartWithoutTheirMountsLoseNothing(t *testing.T) {
	for name, unmountedCount := range map[string]int{"one": 1, "most": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("before/", 10, 1000)
				time.Sleep(5 * time.Second)
				unmounted := f.Cluster.Coordinators[:unmountedCount]
				// swapDisks restarts the nodes on disks, and returns those that they had.
				swapDisks := func(disks []*disktest.FS) (previous []*disktest.FS) {
					var err error
					for index, node := range unmounted {
						err = errors.Join(err, node.Stop())
						previous, node.FS = append(previous, node.FS.(*disktest.FS)), disks[index]
					}
					require.NoError(t, err)
					for _, node := range unmounted {
						node.Start()
					}
					time.Sleep(30 * time.Second)
					return previous
				}
				dataDisks := swapDisks([]*disktest.FS{disktest.New(), disktest.New(), disktest.New()})
				if unmountedCount < len(f.Cluster.Coordinators) {
					keys = append(keys, f.PutKeys("meanwhile/", 10, 1000)...)
				} else {
					require.Error(t, f.ConnectClient("new-client", 0).CreateBucket(t.Context(), "other"))
				}
				swapDisks(dataDisks)
				f.WaitUntilHealthy()
				require.Zero(t, f.CountUnreadableKeys(keys))
			})
		})
	}
}
