package membership

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// foreignGroup is 3 new coordinators that were started with a manifest that lists only their own addresses, as an
// operator may write it before a migration. They have the cluster's secret, and form an empty cluster.
type foreignGroup struct {
	addresses []string
	stop      func()
}

func startForeignGroup(f *harness.Fixture) *foreignGroup {
	ctx, cancel := context.WithCancel(context.Background())
	group := &foreignGroup{addresses: []string{"127.0.0.1:8001", "127.0.0.1:8002", "127.0.0.1:8003"}}
	results := make(chan error, len(group.addresses))
	for index, address := range group.addresses {
		config := coordinator.Config{
			FS: disktest.New(), DataDirectory: "/coordinator", Peers: group.addresses, CacheBytes: 8 << 20,
			Network: f.Cluster.NewNetwork(fmt.Sprint("new-coordinator-", index)), ListenAddress: address,
		}
		go func() { results <- coordinator.Run(ctx, config) }()
	}
	runningCount := len(group.addresses)
	group.stop = func() {
		for cancel(); runningCount > 0; runningCount-- {
			assert.NoError(f.T, <-results)
		}
	}
	f.T.Cleanup(group.stop)
	time.Sleep(5 * time.Second)
	return group
}

// raiseForeignTerm gives group a higher term than the cluster has, as two restarts of its leader would.
func raiseForeignTerm(f *harness.Fixture, group *foreignGroup) {
	groupAdmin := operator.NewClient(f.Cluster.NewNetwork("new-operator"), group.addresses)
	defer groupAdmin.Close()
	for range 2 {
		require.NoError(f.T, groupAdmin.TransferLeadership(f.T.Context(), ""))
		time.Sleep(time.Second)
	}
}

// Clients send lookups to learners too.
func TestAddingCoordinatorOfAnotherClusterCausesNoNotFound(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 200, 1000)
		t.Log("coordinator add:", f.AddCoordinator(startForeignGroup(f).addresses[0]))
		f.PutKeys("later/", 1, 1000)

		require.Zero(t, f.CountNotFoundKeys(keys),
			"of %d acknowledged keys, those reported as not found; status problems: %q",
			len(keys), f.GetReport().Problems)
	})
}

// If the command's own router moved to the empty cluster, in which the address already votes, 'coordinator replace'
// would succeed and print the 3 new addresses as the group.
func TestAddingCoordinatorOfAnotherClusterFails(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		group := startForeignGroup(f)
		raiseForeignTerm(f, group)
		require.ErrorContains(t, f.AddCoordinator(group.addresses[0]), "belongs to cluster")
		request := &protocol.CoordinatorRequest{Address: group.addresses[0]}
		_, err := routing.CallLeader(t.Context(), f.Admin.Router, protocol.MethodAddCoordinator, request)
		require.ErrorContains(t, err, "belongs to cluster")
		require.Equal(t, f.Cluster.CoordinatorAddresses, f.GetReport().GetCoordinatorAddresses())
	})
}

// A gateway that had followed the higher term would only refresh its access keys, and make no call to the leader.
func TestClientReturnsToItsClusterAfterForeignCoordinatorsStop(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 20, 1000)
		group := startForeignGroup(f)
		raiseForeignTerm(f, group)
		t.Log("coordinator add:", f.AddCoordinator(group.addresses[0]))
		for range 3 {
			_ = f.Store.Delete(t.Context(), harness.Bucket, "absent", nil)
			time.Sleep(time.Second)
		}

		group.stop()
		newAdmin := f.Cluster.NewOperator()
		defer newAdmin.Close()
		require.NoError(t, newAdmin.RemoveCoordinator(t.Context(), group.addresses[0]))
		for range 10 {
			time.Sleep(time.Minute)
			_, _ = f.Store.ListAccessKeys(t.Context())
		}
		require.Zero(t, f.CountUnreadableKeys(keys),
			"of %d keys, those that the client cannot read 10 minutes after the mistake was undone", len(keys))
	})
}

// The leader's check of a new member does not cover an address that leads to another cluster later.
func TestMemberThatJoinsAnotherClusterAnswersNoLookup(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		keys := f.PutKeys("photo/", 200, 1000)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		request := &protocol.CoordinatorRequest{Address: "127.0.0.1:8001"}
		_, err := routing.CallLeader(ctx, f.Admin.Router, protocol.MethodAddCoordinator, request)
		require.Error(t, err)
		// Otherwise the leader would make the empty coordinator a member before it forms a cluster.
		for _, member := range f.Cluster.Coordinators {
			f.Cluster.Fabric.Block(member.Name, "new-coordinator-0")
		}
		for _, volume := range f.Cluster.Volumes {
			f.Cluster.Fabric.Block(volume.Name, "new-coordinator-0")
		}
		raiseForeignTerm(f, startForeignGroup(f))
		f.Cluster.Fabric.Heal()
		f.PutKeys("later/", 20, 1000)

		require.Zero(t, f.CountUnreadableKeys(keys))
		report := f.GetReport()
		require.Equal(t, health.StateDown, report.Coordinators[3].State)
		require.False(t, report.IsHealthy)
	})
}
