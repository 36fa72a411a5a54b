package regressions

import (
	"io"
	"log/slog"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

// restoreFixture is a cluster whose coordinators can be replaced from a backup.
type restoreFixture struct {
	*fixture
	// restoredClusterID is the cluster to which a starting volume moves.
	restoredClusterID protocol.ClusterID
	isRestoreForced   bool
}

func runWithRestorableCluster(t *testing.T, config clustertest.Config, test func(*testing.T, *restoreFixture)) {
	restorable := &restoreFixture{}
	config.ConfigureVolume = func(config *volume.Config) { config.MoveToClusterID = restorable.restoredClusterID }
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		restorable.fixture = f
		test(t, restorable)
	})
}

func ignoreProgress(string) {}

func (f *restoreFixture) createBackup() (path string, summary *backup.Summary) {
	// A coordinator refuses a backup for 5 s after the previous one.
	time.Sleep(6 * time.Second)
	path = filepath.Join(f.t.TempDir(), "metadata.zbak")
	summary, err := backup.Create(f.t.Context(), f.admin, path, ignoreProgress)
	require.NoError(f.t, err)
	return path, summary
}

// restoreCoordinators empties the disks of the coordinators, and starts them from the backup at path.
func (f *restoreFixture) restoreCoordinators(path string) {
	for _, node := range f.cluster.Coordinators {
		node.Kill()
		node.FS = disktest.New()
	}
	time.Sleep(5 * time.Second)
	plan, err := recovery.RestoreBackup(f.t.Context(), f.newRecoveryConfig(f.cluster.Coordinators[0]), path)
	require.NoError(f.t, err)
	f.startSuccessor(plan)
}

func (f *restoreFixture) newRecoveryConfig(node *clustertest.Node) recovery.Config {
	return recovery.Config{
		FS: node.FS, DataDirectory: node.DataDirectory, Coordinators: f.cluster.CoordinatorAddresses,
		Address: node.Address, Client: f.admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil },
		OnProgress: ignoreProgress, IsForced: f.isRestoreForced,
	}
}

// startSuccessor starts the coordinators of the cluster that plan has created.
func (f *restoreFixture) startSuccessor(plan *recovery.Plan) {
	clusterID, err := strconv.ParseUint(plan.ClusterID, 16, 64)
	require.NoError(f.t, err)
	f.restoredClusterID = protocol.ClusterID(clusterID)
	for _, node := range f.cluster.Coordinators {
		node.Start()
	}
}

// moveVolumes restarts nodes in the restored cluster, and waits until their audits have ended.
func (f *restoreFixture) moveVolumes(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		_ = node.Stop() // It has exited if it has met the new cluster.
		node.Start()
	}
	require.NoError(f.t, f.cluster.WaitUntilWritable(len(nodes)))
	f.store, f.admin = f.connectClient("restarted-client", 0), f.cluster.NewOperator()
	f.t.Cleanup(f.admin.Close)
}

func (f *restoreFixture) restoreCluster(path string) {
	f.restoreCoordinators(path)
	f.moveVolumes(f.cluster.Volumes...)
}

func TestRestoredClusterServesReadsDuringItsAudits(t *testing.T) {
	// Each audit blocks in its first log record. Blocking its reads would miss cached rows, and could block Apply too.
	var unblocked chan struct{}
	logger := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.MessageKey && attribute.Value.String() == "audit started" {
				<-unblocked
			}
			return attribute
		},
	}))
	config := clustertest.Config{ConfigureCoordinator: func(config *coordinator.Config) { config.Logger = logger }}
	runWithRestorableCluster(t, config, func(t *testing.T, f *restoreFixture) {
		unblocked = make(chan struct{})
		defer close(unblocked)
		keys := f.putKeys("photo/", 2000, 100)
		path, _ := f.createBackup()
		f.restoreCoordinators(path)
		time.Sleep(30 * time.Second)
		for _, node := range f.cluster.Coordinators {
			node.Kill()
			node.Start()
		}
		for _, node := range f.cluster.Volumes {
			_ = node.Stop() // It has exited if it has met the new cluster.
			node.Start()
		}
		time.Sleep(20 * time.Second)
		// The client of the old cluster follows the volumes.
		require.Zero(t, f.countUnreadableKeys(keys[1500:1520]))
		require.Equal(t, len(f.cluster.Volumes), f.getReport().CountVolumes()[health.StateAuditing])
	})
}
