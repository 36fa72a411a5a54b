package sicknodes

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/history"
)

func setVolumeZone(config *volume.Config) {
	config.FailureDomain = fmt.Sprint("zone-", getSite(config.Name))
}

func TestGetsReadHealthyReplicasOfTheirFailureDomain(t *testing.T) {
	registries := []*prometheus.Registry{prometheus.NewRegistry(), prometheus.NewRegistry()}
	runWithConfig(t, clustertest.Config{ConfigureVolume: func(config *volume.Config) {
		setVolumeZone(config)
		config.Registerer = prometheus.WrapRegistererWith(
			prometheus.Labels{"node": config.Name}, registries[min(getSite(config.Name), 1)])
	}}, func(t *testing.T, f *fixture) {
		local, err := client.New(client.Config{
			Coordinators: f.CoordinatorAddresses, Dialer: f.NewNetwork("local"), CacheBytes: client.CacheDisabled,
			FailureDomain: "Zone-0",
		})
		require.NoError(t, err)
		defer local.Close()
		f.store = history.NewClientStore(local, "photos")
		expectedCount := countServedReads(t, registries[1])
		f.runLoad(2 * time.Second)
		require.Equal(t, expectedCount, countServedReads(t, registries[1]))

		// Two thirds of the keys have their local replica on these volumes.
		f.Fabric.Block("local", "volume-3")
		f.Fabric.Block("local", "volume-6")
		for key := range f.keyCount.Load() {
			_, err := f.store.Get(t.Context(), history.Read{Key: fmt.Sprint(key + 1)}, io.Discard)
			require.NoError(t, err)
		}
		require.Greater(t, countServedReads(t, registries[1]), expectedCount)
	})
}

func TestPutsLeaveSilentMachineAndKeepItsFailureDomain(t *testing.T) {
	runWithConfig(t, clustertest.Config{ConfigureVolume: setVolumeZone}, func(t *testing.T, f *fixture) {
		f.Fabric.Isolate("volume-3")
		f.Fabric.Isolate("volume-6")
		require.Less(t, f.runLoad(protocol.HeartbeatTimeout).put, protocol.SlowDomainVoteMargin/2)
		require.Zero(t, f.getReport().Repair.SharedDomainCount)
	})
}

func TestStatusNamesZoneWithMostCoordinators(t *testing.T) {
	runWithConfig(t, clustertest.Config{
		ConfigureVolume: setVolumeZone,
		ConfigureCoordinator: func(config *coordinator.Config) {
			config.FailureDomain = fmt.Sprint("Zone-", min(slices.Index(config.Peers, config.ListenAddress), 1))
		},
	}, func(t *testing.T, f *fixture) {
		require.Contains(t, f.getReport().Warnings,
			"failure domain zone-1 has 2 of the 3 voting coordinators, so its loss stops the cluster")
	})
}
