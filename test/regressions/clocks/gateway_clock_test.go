package clocks

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestGatewayMeasuresItsClockAgainstMostCoordinators(t *testing.T) {
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		if !strings.HasSuffix(config.DataDirectory, "1") {
			config.GetWallTime = func() time.Time { return time.Now().Add(-8 * time.Hour) }
		}
	}}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var actual time.Duration
		seeds := []routing.Seed{{Addresses: f.Cluster.CoordinatorAddresses}}
		cells := operator.NewCells(f.Cluster.NewNetwork("gateway"), seeds)
		defer cells.Close()
		cells.ReportGateway(ctx, func() *protocol.GatewayReport { return &protocol.GatewayReport{} },
			func(offset time.Duration) { actual = offset })
		require.InDelta(t, 8*time.Hour, actual, float64(2*time.Second))
	})
}
