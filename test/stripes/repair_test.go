package stripes

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReadsSurviveParityCountVolumesAndNoMore(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		f.freeReplicas()
		nodes := f.listFragmentNodes("photo-0")
		nodes[0].Kill()
		f.Cluster.Fabric.Isolate(nodes[1].Name)
		f.BlockDisk(nodes[2])
		for _, maxDuration := range []time.Duration{25 * time.Millisecond, time.Millisecond} {
			startTime := time.Now()
			f.requireContents()
			require.Less(t, time.Since(startTime), maxDuration, "simulated time")
		}
		time.Sleep(40 * time.Second)
		require.EqualValues(t, 1, f.getStatus().Repair.Chunks.OneReadableCount)

		nodes[9].Kill()
		_, err := f.ReadKey("photo-0")
		require.ErrorIs(t, err, client.ErrUnreadable)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, f.getStatus().Repair.Chunks.UnreadableCount)
		require.Equal(t, 1, f.runFsck().UnreachableKeyCount)
	}, disableRepair)
}

func TestStripesSurviveDomainsAndReturnToFullWidth(t *testing.T) {
	for name, test := range map[string]struct {
		volumeCount, domainCount int
		lostIndexes              []int
	}{
		"one of 3 domains and a volume": {15, 3, []int{0, 3, 6, 9, 12, 1}},
		"two of 6 domains":              {18, 6, []int{0, 6, 12, 1, 7, 13}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithVolumes(t, test.volumeCount, test.domainCount, func(t *testing.T, f *fixture) {
				f.putPhotos(10)
				f.convert(10)
				f.freeReplicas()
				var lost []*clustertest.Node
				for _, index := range test.lostIndexes {
					lost = append(lost, f.Cluster.Volumes[index])
				}
				harness.KillNodes(lost)
				f.requireContents()
				// Empty disks replace them, so the stripes can return to the domain limit.
				for _, node := range lost {
					node.FS = disktest.New()
					node.Start()
				}
				f.waitForRepair()
				time.Sleep(30 * time.Second)
				require.Zero(t, f.getStatus().Repair.SharedDomainCount)
				f.requireIntact()
			})
		})
	}
}

func TestRepairAfterLossOfRackIsSeparatedOnItsReturn(t *testing.T) {
	runWithVolumes(t, 16, 4, func(t *testing.T, f *fixture) {
		f.putPhotos(6)
		require.Equal(t, "8+4", f.convert(6).Shape)
		nodes := f.Cluster.Volumes
		rack := []*clustertest.Node{nodes[0], nodes[4], nodes[8], nodes[12]}
		harness.KillNodes(rack)
		f.waitForRepair()
		require.Zero(t, f.getStatus().Repair.UnderReplicatedCount)
		require.EqualValues(t, 6, f.getStatus().Repair.SharedDomainCount)
		require.Equal(t, 6, f.runFsck().SharedDomainCount)
		f.StartVolumes(rack)
		f.WaitUntilHealthy()
		f.requireIntact()
	})
}

func TestDamagedFragmentIsReportedByAReadAndReconstructed(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		f.freeReplicas()
		before, nodes := f.ListReplicas("photo-0"), f.listFragmentNodes("photo-0")
		for _, index := range []int{0, 3} {
			require.NoError(t, f.Cluster.LoseReplicas(nodes[index].Address, before[index].TransactionId))
		}
		require.Equal(t, 2, f.runFsck().ProblemCount)
		time.Sleep(5 * time.Second)
		f.requireContents()
		f.waitForRepair()
		for index, after := range f.ListReplicas("photo-0") {
			require.Equal(t, index != 0 && index != 3, after.EqualVT(before[index]), "fragment %d", index)
		}
		f.requireIntact()

		for index, fragment := range f.ListReplicas("photo-0")[:3] {
			require.NoError(t, f.Cluster.LoseReplicas(f.listFragmentNodes("photo-0")[index].Address, fragment.TransactionId))
		}
		require.Equal(t, 1, f.runFsck().LostKeyCount)
		_, err := f.ReadKey("photo-0")
		require.ErrorIs(t, err, client.ErrUnreadable)
	})
}

func TestDrainCopiesFragmentsAndStopsAtTheWidestStripe(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.putPhotos(4)
		f.convert(4)
		// A fragment that can be read needs no other.
		drained := f.Cluster.Volumes[0]
		injectIntoSegments(f.Cluster.Volumes[1:], disktest.Read, func() error {
			t.Error("a volume has read a fragment that is not being moved")
			return nil
		})
		f.drainVolume(drained)
		injectIntoSegments(f.Cluster.Volumes[1:], disktest.Read, nil)
		err := f.Admin.SetDraining(t.Context(), f.GetVolumeReport(f.Cluster.Volumes[1]).ID, true)
		require.ErrorContains(t, err, "can hold 4 of the 5 fragments of a 3+2 stripe")
		f.freeReplicas()
		f.requireIntact()
	})
}

func TestMaintenancePreviewCountsStripesByTheirMargin(t *testing.T) {
	runWithVolumes(t, 12, 12, func(t *testing.T, f *fixture) {
		f.putPhotos(1)
		f.convert(1)
		ids := f.ListVolumeIDs(f.listFragmentNodes("photo-0"))
		for stoppedCount, expected := range map[int][2]uint64{2: {0, 0}, 3: {1, 0}, 4: {0, 1}} {
			preview, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodPreviewMaintenance,
				&protocol.SetMaintenance{VolumeIds: ids[:stoppedCount]})
			require.NoError(t, err)
			require.Equal(t, expected, [2]uint64{preview.Chunks.OneReadableCount, preview.Chunks.UnreadableCount})
		}
	})
}

// recordingHandler keeps the attribute "reason" of each record that ends a pass of copies.
type recordingHandler struct {
	slog.Handler
	reasons chan string
}

func (h recordingHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h recordingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h recordingHandler) Handle(_ context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if record.Message == "moved replicas" && attribute.Key == "reason" {
			h.reasons <- attribute.Value.String()
		}
	}
	return nil
}

func TestRepairServesTheLowestMarginFirst(t *testing.T) {
	handler := recordingHandler{Handler: slog.DiscardHandler, reasons: make(chan string, 100)}
	runWithVolumes(t, 14, 14, func(t *testing.T, f *fixture) {
		f.putPhotos(8)
		f.convert(8)
		// The leader's restart gives the volumes the same downtime. Otherwise the repair of the first that is declared lost
		// can end before the fragments of the others are due. A restart needs the witnesses.
		isWitness := func(node *clustertest.Node) bool { return f.GetVolumeReport(node).IsWitness }
		nodes := slices.DeleteFunc(f.listFragmentNodes("photo-0"), isWitness)[:3]
		f.Cluster.Coordinators[0].Kill()
		harness.KillNodes(nodes)
		f.Cluster.Coordinators[0].Start()
		f.waitForRepair()
		var reasons []string
		for len(handler.reasons) > 0 {
			if reason := <-handler.reasons; !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
		require.Equal(t, []string{"one readable replica", "stripe with a margin of 1", "lost"}, reasons)
		require.Zero(t, f.getStatus().Repair.UnderReplicatedCount)
		f.requireIntact()
	}, func(config *clustertest.Config) { config.Logger = slog.New(handler) })
}
