package stripes

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestConversionLeavesSpaceForTheRepairOfAVolume(t *testing.T) {
	// With small objects, the concurrent conversions take only a small part of a volume.
	const volumeBytes, objectCount = 32 << 20, 700
	runWithVolumes(t, 8, 8, func(t *testing.T, f *fixture) {
		for index := range objectCount {
			f.putObject(fmt.Sprint("photo-", index), 80_000)
		}
		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 256<<10))
		f.setRule()
		time.Sleep(3 * time.Minute)
		status := f.getStatus()
		require.Contains(t, status.Stripes.PauseReason, "repair needs the remaining space")
		require.Positive(t, status.Space.HeadroomBytes)

		require.NoError(t, f.Admin.SetRepairRate(t.Context(), 10<<20))
		f.Cluster.Volumes[0].Kill()
		f.waitForRepair()
		f.requireIntact()

		f.Cluster.Volumes[0].Start()
		f.CreateBackup()
		time.Sleep(time.Minute)
		require.Greater(t, f.getStatus().Stripes.ConvertedCount, status.Stripes.ConvertedCount)
	}, func(config *clustertest.Config) {
		configureVolume := config.ConfigureVolume
		config.ConfigureVolume = func(config *volume.Config) {
			configureVolume(config)
			config.CapacityBytes = volumeBytes
		}
	})
}
