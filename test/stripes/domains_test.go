package stripes

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestStatusReportsStripesThatAreTooWideForTheDomains(t *testing.T) {
	domainCount := 1
	runWithVolumes(t, 12, domainCount, func(t *testing.T, f *fixture) {
		restartInDomains := func(count int) {
			harness.KillNodes(f.Cluster.Volumes)
			domainCount = count
			f.StartVolumes(f.Cluster.Volumes)
		}
		f.putPhotos(2)
		require.Equal(t, "8+3", f.convert(2).Shape)
		require.Empty(t, f.DescribeProblems())

		restartInDomains(3)
		require.Contains(t, f.DescribeProblems(), "2 chunks have a stripe that is too wide for the failure domains")

		restartInDomains(4)
		f.WaitUntilHealthy()
	}, func(config *clustertest.Config) {
		config.ConfigureVolume = func(config *volume.Config) {
			number, _ := strconv.Atoi(strings.TrimPrefix(config.Name, "volume-"))
			config.FailureDomain = fmt.Sprint("zone-", number%domainCount)
		}
	})
}
