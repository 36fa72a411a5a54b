package harness

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/backup"
	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/admin/retained"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/volume"
)

// RestoreFixture is a cluster whose coordinators can be replaced from a backup.
type RestoreFixture struct {
	*Fixture
	// RestoredClusterID is the cluster to which a starting volume moves.
	RestoredClusterID protocol.ClusterID
	IsRestoreForced   bool
}

func RunWithRestorableCluster(t *testing.T, config clustertest.Config, test func(*testing.T, *RestoreFixture)) {
	restorable := &RestoreFixture{}
	config.ConfigureVolume = func(config *volume.Config) { config.MoveToClusterID = restorable.RestoredClusterID }
	RunWithCluster(t, config, func(t *testing.T, f *Fixture) {
		restorable.Fixture = f
		test(t, restorable)
	})
}

func (f *RestoreFixture) PutPart(upload client.Upload, number int, content []byte) client.Part {
	part, err := f.Store.PutPart(f.T.Context(), upload, number, bytes.NewReader(content), nil)
	require.NoError(f.T, err)
	return part
}

func IgnoreProgress(string) {}

func (f *RestoreFixture) CreateBackup() (path string, summary *backup.Summary) {
	// A coordinator refuses a backup for 5 s after the previous one.
	time.Sleep(6 * time.Second)
	path = filepath.Join(f.T.TempDir(), "metadata.zbak")
	summary, err := backup.Create(f.T.Context(), f.Admin, path, IgnoreProgress)
	require.NoError(f.T, err)
	return path, summary
}

// RestoreCoordinators empties the disks of the coordinators, and starts them from the backup at path.
func (f *RestoreFixture) RestoreCoordinators(path string) {
	for _, node := range f.Cluster.Coordinators {
		node.Kill()
		node.FS = disktest.New()
	}
	time.Sleep(5 * time.Second)
	plan, err := recovery.RestoreBackup(f.T.Context(), f.NewRecoveryConfig(f.Cluster.Coordinators[0]), path)
	require.NoError(f.T, err)
	f.StartSuccessor(plan)
}

func (f *RestoreFixture) NewRecoveryConfig(node *clustertest.Node) recovery.Config {
	return recovery.Config{
		FS: node.FS, DataDirectory: node.DataDirectory, Coordinators: f.Cluster.CoordinatorAddresses,
		Address: node.Address, Client: f.Admin.RPC, ConfirmPlan: func(*recovery.Plan) error { return nil },
		OnProgress: IgnoreProgress, IsForced: f.IsRestoreForced,
	}
}

// StartSuccessor starts the coordinators of the cluster that plan has created.
func (f *RestoreFixture) StartSuccessor(plan *recovery.Plan) {
	clusterID, err := strconv.ParseUint(plan.ClusterID, 16, 64)
	require.NoError(f.T, err)
	f.RestoredClusterID = protocol.ClusterID(clusterID)
	for _, node := range f.Cluster.Coordinators {
		node.Start()
	}
}

// MoveVolumes restarts nodes in the restored cluster, and waits until their audits have ended.
func (f *RestoreFixture) MoveVolumes(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		_ = node.Stop() // It has exited if it has met the new cluster.
		node.Start()
	}
	require.NoError(f.T, f.Cluster.WaitUntilWritable(len(nodes)))
	f.Store, f.Admin = f.ConnectClient("restarted-client", 0), f.Cluster.NewOperator()
	f.T.Cleanup(f.Admin.Close)
}

func (f *RestoreFixture) RestoreCluster(path string) {
	f.RestoreCoordinators(path)
	f.MoveVolumes(f.Cluster.Volumes...)
}

// RunWithoutVolumes calls run while nodes are stopped.
func (f *RestoreFixture) RunWithoutVolumes(nodes []*clustertest.Node, run func()) {
	for _, node := range nodes {
		require.NoError(f.T, node.Stop())
	}
	run()
	for _, node := range nodes {
		node.Start()
	}
	require.NoError(f.T, f.Cluster.WaitUntilWritable(len(f.Cluster.Volumes)))
}

// EmptyVolumes drains nodes, and waits until they have freed their replicas. It needs shortGraceConfig.
func (f *RestoreFixture) EmptyVolumes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		require.NoError(f.T, f.Admin.SetDraining(f.T.Context(), f.GetVolumeReport(node).ID, true))
	}
	for _, node := range nodes {
		require.NoError(f.T, f.Admin.WaitForDrain(f.T.Context(), f.GetVolumeReport(node), IgnoreProgress))
	}
	time.Sleep(10 * time.Second)
}

var VideoHeaders = map[string]string{"content-type": "video/mp4"}

func (f *RestoreFixture) GetRestoredCluster() retained.Cluster {
	return retained.Cluster{Admin: f.Admin, Store: f.Store, OnProgress: IgnoreProgress}
}

// RecoverWrites returns the entries by key, in the order of their transactions if they have one chunk.
func (f *RestoreFixture) RecoverWrites(expected ...retained.Entry) (map[string][]retained.Entry, *retained.Summary) {
	entries := map[string][]retained.Entry{}
	summary, err := f.GetRestoredCluster().Recover(f.T.Context(), expected, func(entry retained.Entry) error {
		entries[entry.Key] = append(entries[entry.Key], entry)
		slices.SortFunc(entries[entry.Key],
			func(a, b retained.Entry) int { return strings.Compare(a.Transaction, b.Transaction) })
		return nil
	})
	require.NoError(f.T, err)
	return entries, summary
}

func (f *RestoreFixture) PutContent(key string, content []byte) client.ObjectInfo {
	info, err := f.Store.Put(f.T.Context(), Bucket, key, bytes.NewReader(content), &client.PutOptions{
		Headers: VideoHeaders,
	})
	require.NoError(f.T, err)
	return info
}

func (f *RestoreFixture) CreateUpload(key string) client.Upload {
	upload, err := f.Store.CreateUpload(f.T.Context(), Bucket, key, &client.UploadOptions{Headers: VideoHeaders})
	require.NoError(f.T, err)
	return upload
}

func (f *RestoreFixture) RequireObject(bucketName, key string, expected []byte) client.ObjectInfo {
	object, err := f.Store.Get(f.T.Context(), bucketName, key, nil)
	require.NoError(f.T, err)
	defer object.Close()
	actual, err := io.ReadAll(object)
	require.NoError(f.T, err)
	require.True(f.T, bytes.Equal(expected, actual), "%s has %d bytes, expected %d", key, len(actual), len(expected))
	return object.ObjectInfo
}
