package capacity

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// photoLibrary knows which photos a cluster must hold.
type photoLibrary struct {
	*harness.Fixture
	numbers    []int
	nextNumber int
}

func (l *photoLibrary) putPhoto() error {
	l.nextNumber++
	content := bytes.NewReader(harness.GenerateContent(l.nextNumber, harness.ScaledPhotoBytes))
	_, err := l.Store.Put(l.T.Context(), harness.Bucket, fmt.Sprint(l.nextNumber), content, nil)
	if err == nil {
		l.numbers = append(l.numbers, l.nextNumber)
	}
	return err
}

func (l *photoLibrary) deleteRandomPhoto() {
	index := rand.New(rand.NewPCG(uint64(l.nextNumber), uint64(len(l.numbers)))).IntN(len(l.numbers))
	require.NoError(l.T, l.Store.Delete(l.T.Context(), harness.Bucket, fmt.Sprint(l.numbers[index]), nil))
	l.numbers = slices.Delete(l.numbers, index, index+1)
}

// runWorkload makes putCount puts and a quarter as many deletes, and returns the error of the first refused put.
func (l *photoLibrary) runWorkload(putCount int) error {
	for index := range putCount {
		if err := l.putPhoto(); err != nil {
			return err
		}
		if index%4 == 3 {
			l.deleteRandomPhoto()
		}
		time.Sleep(harness.ScaledPutInterval)
	}
	return nil
}

// getFullness covers the live volumes that are not drained.
func (l *photoLibrary) getFullness() float64 {
	var usage health.Usage
	for _, report := range l.GetReport().Volumes {
		if report.IsLive && report.State != health.StateDrained {
			usage.Add(report.Usage)
		}
	}
	return float64(usage.StoredBytes) / float64(usage.StoredBytes+usage.FreeBytes)
}

func (l *photoLibrary) fillTo(fullness float64) {
	for l.getFullness() < fullness {
		for range 5 {
			require.NoError(l.T, l.putPhoto())
		}
		time.Sleep(harness.ScaledPutInterval)
	}
}

func (l *photoLibrary) requirePhotos() {
	for _, number := range l.numbers {
		content, err := l.ReadKey(fmt.Sprint(number))
		require.NoError(l.T, err)
		require.True(l.T, bytes.Equal(harness.GenerateContent(number, harness.ScaledPhotoBytes), content), "photo %d", number)
	}
}

func (l *photoLibrary) setDraining(nodes []*clustertest.Node, isDraining bool) {
	for _, node := range nodes {
		require.NoError(l.T, l.Admin.SetDraining(l.T.Context(), l.GetVolumeReport(node).ID, isDraining))
	}
}

func (l *photoLibrary) requireFirstRefusalAbove(minFullness float64) {
	require.ErrorIs(l.T, l.runWorkload(10_000), client.ErrFull)
	fullness := l.getFullness()
	l.T.Logf("first refusal at %.1f%%, after %d moves", 100*fullness, l.GetReport().Repair.CopiedCount)
	require.Greater(l.T, fullness, minFullness)
	l.requirePhotos()
}

func TestAddedRackIsUsedBeforePutsAreRefused(t *testing.T) {
	for _, rackCount := range []int{3, 5, 15} {
		t.Run(fmt.Sprint(rackCount, " racks"), func(t *testing.T) {
			config := harness.ConfigureRacks(1, slices.Repeat([]int64{1}, rackCount+1)...)
			harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
				library, added := &photoLibrary{Fixture: f}, f.Cluster.Volumes[rackCount:]
				library.setDraining(added, true)
				library.fillTo(0.8)
				library.setDraining(added, false)
				library.requireFirstRefusalAbove(0.96)
			})
		})
	}
}

func TestRackWithLargerDisksIsUsedBeforePutsAreRefused(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureRacks(1, 1, 1, 1, 1, 2), func(_ *testing.T, f *harness.Fixture) {
		library := &photoLibrary{Fixture: f}
		library.fillTo(0.7)
		library.requireFirstRefusalAbove(0.92)
	})
}

func TestRackThatIsLostAt79PercentAndReturnsRefusesNoPut(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureRacks(2, 1, 1, 1, 1, 1), func(t *testing.T, f *harness.Fixture) {
		library, rack := &photoLibrary{Fixture: f}, f.Cluster.Volumes[:2]
		library.fillTo(0.6)
		require.Positive(t, f.GetReport().Space.HeadroomBytes)
		library.fillTo(0.79)
		require.Contains(t, fmt.Sprint(f.GetReport().Warnings), "no headroom")

		for _, node := range rack {
			node.Kill()
		}
		time.Sleep(2 * time.Minute)
		require.InDelta(t, 0.9, library.getFullness(), 0.01)
		// At 0.1 GB/s, a day of puts takes 0.5% of Zalvora's disks. These take 2%.
		require.NoError(t, library.runWorkload(20))

		for _, node := range rack {
			node.Start()
		}
		require.NoError(t, library.runWorkload(60))
		time.Sleep(2 * time.Minute)
		report := f.GetReport()
		require.Empty(t, report.Problems)
		require.False(t, report.Repair.IsRebalancing)
		require.NoError(t, library.runWorkload(60))
		library.requirePhotos()
	})
}

func TestDrainThatDoesNotFitNeedsForceAndRefusesNoPut(t *testing.T) {
	harness.RunWithCluster(t, harness.ConfigureRacks(1, 1, 1, 1, 1), func(t *testing.T, f *harness.Fixture) {
		library := &photoLibrary{Fixture: f}
		library.fillTo(0.75)
		id := f.GetVolumeReport(f.Cluster.Volumes[0]).ID
		require.ErrorContains(t, f.Admin.SetDraining(t.Context(), id, true), "--force")
		require.NoError(t, f.Admin.ForceDrain(t.Context(), id))
		time.Sleep(time.Minute)
		require.Equal(t, health.StateDraining, f.GetVolumeReport(f.Cluster.Volumes[0]).State)
		report := f.GetReport()
		require.Equal(t, report.Repair.BacklogCount, report.Repair.NoDestinationCount)
		require.Contains(t, fmt.Sprint(report.Warnings), "no volume has space")
		require.NoError(t, library.runWorkload(12))
		library.requirePhotos()
	})
}

func TestRebalanceContinuesAcrossLeaderChangeAndDoesNotOvershoot(t *testing.T) {
	config := harness.ConfigureRacks(1, 1, 1, 1, 1)
	config.ConfigureCoordinator = nil // No source frees a moved replica during the test.
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		library, added := &photoLibrary{Fixture: f}, f.Cluster.Volumes[3]
		library.setDraining(f.Cluster.Volumes[3:], true)
		library.fillTo(0.9)
		excessShare := 1 - 0.8/library.getFullness()
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 4*harness.ScaledPhotoBytes))
		library.setDraining(f.Cluster.Volumes[3:], false)
		time.Sleep(10 * time.Second)
		require.True(t, f.GetReport().Repair.IsRebalancing)
		require.NoError(t, f.Admin.TransferLeadership(t.Context(), ""))
		time.Sleep(3 * time.Minute)
		require.False(t, f.GetReport().Repair.IsRebalancing)
		const maxOvershootCount = 10
		require.InDelta(t, 3*excessShare*float64(len(library.numbers)), f.GetVolumeReport(added).ReplicaCount,
			maxOvershootCount)
		library.requirePhotos()
	})
}
