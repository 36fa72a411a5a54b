package harness

import (
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

// ReadAllFiles returns the concatenated content of the files below path.
func ReadAllFiles(t *testing.T, node *clustertest.Node, path string) (content []byte) {
	info, err := node.FS.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		names, err := node.FS.List(path)
		require.NoError(t, err)
		for _, name := range names {
			content = append(content, ReadAllFiles(t, node, node.FS.PathJoin(path, name))...)
		}
		return content
	}
	if strings.HasSuffix(path, "/reserve") {
		return nil
	}
	file, err := node.FS.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err = io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// BlockDisk blocks every operation on the disk of node, reads included, until the test ends.
func (f *Fixture) BlockDisk(node *clustertest.Node) {
	unblocked := make(chan struct{})
	node.FS.(*disktest.FS).SetInjector(func(disktest.Operation) error {
		<-unblocked
		return nil
	})
	f.T.Cleanup(func() { close(unblocked) })
}

func (f *Fixture) SendRaftMessage(clusterID protocol.ClusterID, sender, receiver string, message *raftpb.Message) {
	message.From, message.To = new(xxh3.HashString(sender)>>1+1), new(xxh3.HashString(receiver)>>1+1)
	encoded, err := proto.Marshal(message)
	require.NoError(f.T, err)
	request := &consensuspb.RaftMessage{ClusterId: clusterID, Message: encoded}
	require.NoError(f.T, consensuspb.MethodRaft.Send(f.Admin.RPC.GetPeer(receiver), request, nil))
}

func (f *Fixture) IsolateBesideDuplicate(original, duplicate *clustertest.Node) {
	duplicate.Start()
	time.Sleep(5 * time.Second)
	f.Cluster.Fabric.Isolate(original.Name)
	time.Sleep(10 * time.Second)
	f.Cluster.Fabric.Heal()
}

// RemoveMatchingFiles deletes the files below directory whose names match pattern, and returns their number.
func RemoveMatchingFiles(t *testing.T, fs vfs.FS, directory, pattern string) (removedCount int) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			removedCount += RemoveMatchingFiles(t, fs, path, pattern)
		} else if isMatch, _ := filepath.Match(pattern, name); isMatch {
			require.NoError(t, fs.Remove(path))
			removedCount++
		}
	}
	return removedCount
}

// CutCoordinatorPower kills all coordinators at one instant, and keeps only what their disks have made durable.
func (f *Fixture) CutCoordinatorPower() {
	var images []*disktest.FS
	for _, node := range f.Cluster.Coordinators {
		f.Cluster.Fabric.Isolate(node.Name)
	}
	for _, node := range f.Cluster.Coordinators {
		images = append(images, node.FS.(*disktest.FS).Crash(nil))
	}
	for index, node := range f.Cluster.Coordinators {
		node.Kill()
		node.FS = images[index]
	}
	f.Cluster.Fabric.Heal()
}

// SwapAddressOfDrainingVolume returns the volume's report after the swap.
func (f *Fixture) SwapAddressOfDrainingVolume() health.VolumeReport {
	draining, other := f.Cluster.Volumes[0], f.Cluster.Volumes[1]
	require.NoError(f.T, f.Admin.SetDraining(f.T.Context(), f.GetVolumeReport(draining).ID, true))
	require.NoError(f.T, draining.Stop())
	require.NoError(f.T, other.Stop())
	draining.Address, other.Address = other.Address, draining.Address
	for _, node := range []*clustertest.Node{other, draining} {
		node.Start()
		time.Sleep(10 * time.Second)
	}
	return f.GetVolumeReport(draining)
}

func KillNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func (f *Fixture) StartVolumes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Start()
	}
	require.NoError(f.T, f.Cluster.WaitUntilWritable(len(f.Cluster.Volumes)))
}

func FailSegmentReads(operation disktest.Operation) error {
	if operation.Kind == disktest.Read && strings.HasSuffix(operation.Path, ".segment") {
		return syscall.EIO
	}
	return nil
}

func StartNodes(nodes []*clustertest.Node) {
	for _, node := range nodes {
		node.Start()
	}
}
