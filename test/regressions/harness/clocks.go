package harness

import (
	"sync"
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// RunWithClockErrors gives each coordinator a wall clock that is wrong by the duration that setError has last set.
func RunWithClockErrors(
	t *testing.T, test func(t *testing.T, f *Fixture, setError func(*clustertest.Node, time.Duration)),
) {
	var clockErrors sync.Map
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) {
		address := config.ListenAddress
		config.GetWallTime = func() time.Time {
			clockError, _ := clockErrors.LoadOrStore(address, time.Duration(0))
			return time.Now().Add(clockError.(time.Duration))
		}
	}}
	RunWithCluster(t, config, func(t *testing.T, f *Fixture) {
		test(t, f, func(node *clustertest.Node, clockError time.Duration) {
			clockErrors.Store(node.Address, clockError)
		})
	})
}

type SetClockError = func(*clustertest.Node, time.Duration)

func (f *Fixture) SetAllClockErrors(setError SetClockError, clockError time.Duration) {
	for _, node := range f.Cluster.Coordinators {
		setError(node, clockError)
	}
}
