package repair

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A read of a metadata table takes 1 ms, so one scan of 20,000 keys takes about a second, and several changes of the
// other volume fall into it. At 3 billion keys a scan takes 10 to 40 minutes.
func TestRepairFinishesBesideVolumeThatKeepsChangingItsState(t *testing.T) {
	config := clustertest.Config{VolumeCount: 6, ConfigureCoordinator: func(config *coordinator.Config) {
		config.CacheBytes, config.VolumeLostTimeout = 256<<10, 10*time.Second
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		var writers errgroup.Group
		writers.SetLimit(200)
		for index := range 20_000 {
			writers.Go(func() error { return f.TryPut(fmt.Sprintf("%x", harness.GenerateContent(index, 100))) })
		}
		require.NoError(t, writers.Wait())
		for _, node := range f.Cluster.Coordinators {
			node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
				if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".sst") {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		}
		lostNode, changingID, isDraining := f.Cluster.Volumes[0], f.GetVolumeReport(f.Cluster.Volumes[5]).ID, false
		lostNode.Kill()
		time.Sleep(9 * time.Second)
		stopChanges := async.StartPeriodic(t.Context(), 250*time.Millisecond, func(ctx context.Context) {
			isDraining = !isDraining
			_ = f.Admin.SetDraining(ctx, changingID, isDraining) // It fails when the changes stop.
		})
		defer stopChanges()
		for minute := 1; minute <= 10 && f.GetVolumeReport(lostNode).ReplicaCount > 0; minute++ {
			time.Sleep(time.Minute)
		}
		require.Zero(t, f.GetVolumeReport(lostNode).ReplicaCount)
	})
}
