package coordinator_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
)

func TestVolumeWithWrongAddressCountsAsUnreachable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		registry, advertiseAddress := prometheus.NewRegistry(), ""
		cluster := clustertest.StartForTest(t, clustertest.Config{
			CoordinatorCount:     1,
			VolumeCount:          4,
			ConfigureCoordinator: func(config *coordinator.Config) { config.Registerer = registry },
			ConfigureVolume:      func(config *volume.Config) { config.AdvertiseAddress = advertiseAddress },
		})
		restartVolume := func(address string) {
			require.NoError(t, cluster.Volumes[0].Stop())
			advertiseAddress = address
			cluster.Volumes[0].Start()
			time.Sleep(time.Minute)
		}

		restartVolume("127.0.0.1:1")
		require.EqualValues(t, 4, readGauge(t, registry, "zalstore_volumes_live"))
		require.EqualValues(t, 1, readGauge(t, registry, "zalstore_volumes_unreachable"))

		restartVolume(cluster.Volumes[0].Address)
		require.Zero(t, readGauge(t, registry, "zalstore_volumes_unreachable"))
	})
}

func readGauge(t *testing.T, registry *prometheus.Registry, name string) float64 {
	t.Helper()
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].Gauge.GetValue()
	}
	require.Contains(t, values, name)
	return values[name]
}
