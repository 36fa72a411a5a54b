package harness

import (
	"sync"
	"testing"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

// StoreFixture gives access to the stores and the files of the coordinators.
type StoreFixture struct {
	*Fixture
	Stores *sync.Map
}

func RunWithStores(t *testing.T, test func(*testing.T, StoreFixture)) {
	RunWithStoresAndConfig(t, clustertest.Config{}, test)
}

// RunWithStoresAndConfig replaces config.ConfigureCoordinator.
func RunWithStoresAndConfig(t *testing.T, config clustertest.Config, test func(*testing.T, StoreFixture)) {
	stores := new(sync.Map)
	config.ConfigureCoordinator = func(config *coordinator.Config) {
		address := config.ListenAddress
		config.InspectStore = func(store *metadata.Store) { stores.Store(address, store) }
	}
	RunWithCluster(t, config, func(t *testing.T, f *Fixture) { test(t, StoreFixture{f, stores}) })
}

func (f StoreFixture) GetStore(node *clustertest.Node) *metadata.Store {
	store, _ := f.Stores.Load(node.Address)
	return store.(*metadata.Store)
}
