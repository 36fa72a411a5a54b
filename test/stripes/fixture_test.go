package stripes

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
	"github.com/zalvora/zalstore/internal/volume"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const (
	photoBytes    = 400_000
	deletionGrace = 2 * time.Second
	lostTimeout   = 5 * time.Second
)

// fixture remembers the content that each key must have.
type fixture struct {
	*harness.RestoreFixture
	contents map[string][]byte
}

// runWithVolumes puts volume i into the failure domain i mod domainCount. It has one coordinator unless configure
// changes that.
func runWithVolumes(
	t *testing.T, volumeCount, domainCount int, test func(*testing.T, *fixture), configure ...func(*clustertest.Config),
) {
	longtest.SkipIfShort(t)
	f := &fixture{RestoreFixture: &harness.RestoreFixture{}, contents: map[string][]byte{}}
	config := clustertest.Config{
		CoordinatorCount: 1, VolumeCount: volumeCount,
		ConfigureCoordinator: func(config *coordinator.Config) {
			config.DeletionGrace, config.VolumeLostTimeout = deletionGrace, lostTimeout
		},
		ConfigureVolume: func(config *volume.Config) {
			number, _ := strconv.Atoi(strings.TrimPrefix(config.Name, "volume-"))
			config.FailureDomain, config.MoveToClusterID = fmt.Sprint("rack-", number%domainCount), f.RestoredClusterID
		},
	}
	for _, change := range configure {
		change(&config)
	}
	harness.RunWithCluster(t, config, func(t *testing.T, started *harness.Fixture) {
		f.Fixture = started
		test(t, f)
	})
}

func useThreeCoordinators(config *clustertest.Config) {
	config.CoordinatorCount = 3
}

// disableRepair keeps a volume that is down from being declared lost.
func disableRepair(config *clustertest.Config) {
	config.ConfigureCoordinator = func(config *coordinator.Config) { config.VolumeLostTimeout = 24 * time.Hour }
}

func (f *fixture) putObject(key string, size int) client.ObjectInfo {
	f.contents[key] = harness.GenerateContent(int(crc32.ChecksumIEEE(fmt.Append(nil, key, time.Now()))), size)
	return f.PutContent(key, f.contents[key])
}

func (f *fixture) putPhotos(count int) {
	for index := range count {
		f.putObject(fmt.Sprint("photo-", index), photoBytes)
	}
}

func (f *fixture) setRule() {
	require.NoError(f.T, f.Cluster.SetTransitionRule(f.T.Context(), harness.Bucket))
}

// convert waits until the cluster has chunkCount stripes.
func (f *fixture) convert(chunkCount int) *protocol.StripeStatus {
	f.setRule()
	return f.waitForStripes(chunkCount)
}

func (f *fixture) waitForStripes(chunkCount int) *protocol.StripeStatus {
	status, err := f.Cluster.WaitForStripes(f.T.Context(), chunkCount)
	require.NoError(f.T, err)
	return status
}

func (f *fixture) getStatus() *protocol.ClusterStatus {
	status, err := f.Admin.GetLeaderStatus(f.T.Context())
	require.NoError(f.T, err)
	return status
}

// freeReplicas takes a backup, and waits until the former replicas have left the volumes.
func (f *fixture) freeReplicas() (backupPath string) {
	backupPath, _ = f.CreateBackup()
	time.Sleep(deletionGrace + 5*time.Second)
	require.Zero(f.T, f.getStatus().Stripes.Counts.GetFormerChunkCount())
	return backupPath
}

func (f *fixture) requireContents() {
	for key, content := range f.contents {
		f.RequireObject(harness.Bucket, key, content)
	}
}

func (f *fixture) readRange(key string, offset, length int64) ([]byte, error) {
	object, err := f.Store.Get(f.T.Context(), harness.Bucket, key, &client.GetOptions{Offset: offset, Length: length})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	return io.ReadAll(object)
}

func (f *fixture) requireRange(key string, offset, length int64) {
	content, err := f.readRange(key, offset, length)
	require.NoError(f.T, err)
	require.True(f.T, bytes.Equal(f.contents[key][offset:][:length], content), "%s at offset %d", key, offset)
}

func (f *fixture) runFsck() *fsck.Result {
	result, err := fsck.CheckCluster(
		f.T.Context(),
		f.Admin,
		fsck.Options{IsDeep: true, OnProgress: harness.IgnoreProgress},
	)
	require.NoError(f.T, err)
	return result
}

func (f *fixture) requireIntact() {
	require.Empty(f.T, f.runFsck().Problems)
	f.requireContents()
}

// listFragmentNodes returns the volumes of the first chunk of key, by fragment index.
func (f *fixture) listFragmentNodes(key string) (nodes []*clustertest.Node) {
	volumes := f.getStatus().Volumes
	for _, fragment := range f.ListReplicas(key) {
		index := slices.IndexFunc(
			volumes,
			func(v *protocol.VolumeStatus) bool { return v.Volume.VolumeId == fragment.VolumeId },
		)
		nodes = append(nodes, f.FindVolumeNode(volumes[index].Volume.Name))
	}
	return nodes
}

// waitForRepair returns once no replica or fragment is on a volume that is lost or draining, or is known as damaged.
func (f *fixture) waitForRepair() {
	time.Sleep(lostTimeout + 5*time.Second)
	for deadline := time.Now().Add(time.Minute); f.getStatus().Repair.BacklogCount > 0; time.Sleep(time.Second) {
		require.True(f.T, time.Now().Before(deadline), "%v", f.getStatus().Repair)
	}
}

func (f *fixture) drainVolume(node *clustertest.Node) {
	require.NoError(f.T, f.Admin.SetDraining(f.T.Context(), f.GetVolumeReport(node).ID, true))
	require.NoError(f.T, f.Admin.WaitForDrain(f.T.Context(), f.GetVolumeReport(node), harness.IgnoreProgress))
}

// injectIntoSegments passes the operations of kind on the segment files of nodes to inject, which may be nil.
func injectIntoSegments(nodes []*clustertest.Node, kind disktest.OperationKind, inject func() error) {
	for _, node := range nodes {
		node.FS.(*disktest.FS).SetInjector(func(operation disktest.Operation) error {
			if inject != nil && operation.Kind == kind && strings.HasSuffix(operation.Path, ".segment") {
				return inject()
			}
			return nil
		})
	}
}
