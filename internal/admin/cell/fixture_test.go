package cell_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/cell"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

const (
	bucket        = "photos"
	deletionGrace = 5 * time.Second
)

// fixture is a cluster of two cells, of which cell 0 owns every slot, with one bucket.
type fixture struct {
	*client.Client
	t                   *testing.T
	cells               *clustertest.Cells
	source, destination *operator.Client
}

func runWithCells(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, clustertest.StartJoinedCells(t, 2, newClusterConfig()))
		require.NoError(t, f.CreateBucket(t.Context(), bucket))
		test(t, f)
	})
}

func newClusterConfig() clustertest.Config {
	return clustertest.Config{
		VolumeCount:          4,
		ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = deletionGrace },
	}
}

func newFixture(t *testing.T, cells *clustertest.Cells) *fixture {
	store, err := client.New(client.Config{
		Coordinators: cells.Cells[0].CoordinatorAddresses, Dialer: cells.NewNetwork("client"),
		CacheBytes: client.CacheDisabled,
	})
	require.NoError(t, err)
	f := &fixture{store, t, cells, cells.Cells[0].NewOperator(), cells.Cells[1].NewOperator()}
	t.Cleanup(func() {
		f.source.Close()
		f.destination.Close()
		require.NoError(t, store.Close())
	})
	return f
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(content)
	return content
}

func (f *fixture) putContent(key string, size int) client.ObjectInfo {
	info, err := f.Put(f.t.Context(), bucket, key, bytes.NewReader(generateContent(size)), &client.PutOptions{
		Headers: map[string]string{"content-type": "image/jpeg"},
	})
	require.NoError(f.t, err)
	return info
}

func (f *fixture) putPart(upload client.Upload, number, size int) client.Part {
	part, err := f.PutPart(f.t.Context(), upload, number, bytes.NewReader(generateContent(size)), nil)
	require.NoError(f.t, err)
	return part
}

func (f *fixture) createUpload(key string) client.Upload {
	upload, err := f.CreateUpload(f.t.Context(), bucket, key, nil)
	require.NoError(f.t, err)
	return upload
}

func (f *fixture) readContent(key string, id client.VersionID) []byte {
	object, err := f.Get(f.t.Context(), bucket, key, &client.GetOptions{VersionID: id})
	require.NoError(f.t, err)
	defer object.Close()
	content, err := io.ReadAll(object)
	require.NoError(f.t, err)
	return content
}

// storedVersion is all that a client can learn about a version.
type storedVersion struct {
	Listed     client.VersionInfo
	Head       client.ObjectInfo
	ContentCRC uint32
}

func (f *fixture) readAllVersions() (versions []storedVersion) {
	for listed, err := range f.ListAllVersions(f.t.Context(), bucket, "") {
		require.NoError(f.t, err)
		version := storedVersion{Listed: listed}
		if !listed.IsDeleteMarker {
			version.Head, err = f.HeadVersion(f.t.Context(), bucket, listed.Key, listed.VersionID)
			require.NoError(f.t, err)
			version.ContentCRC = protocol.ComputeCRC32C(f.readContent(listed.Key, listed.VersionID))
		}
		versions = append(versions, version)
	}
	return versions
}

func (f *fixture) moveAllSlots(options cell.MoveOptions) error {
	return cell.Move(f.t.Context(), f.source, f.destination, slot.NewFullSet(), options)
}

func (f *fixture) getState(admin *operator.Client) *protocol.MoveState {
	state, err := cell.GetMoveState(f.t.Context(), admin)
	require.NoError(f.t, err)
	return state
}

func (f *fixture) checkCell(admin *operator.Client) *fsck.Result {
	result, err := fsck.CheckCluster(f.t.Context(), admin, fsck.Options{IsDeep: true, OnProgress: func(string) {}})
	require.NoError(f.t, err)
	require.NoError(f.t, result.GetError(), result.Problems)
	return result
}

// blockLeaders keeps the source from offering its slots, so that a move goes on copying until Fabric.Heal.
func (f *fixture) blockLeaders() {
	for _, node := range f.cells.Cells[0].Coordinators {
		for _, peer := range f.cells.Cells[1].Coordinators {
			f.cells.Fabric.Block(node.Name, peer.Name)
		}
	}
}

func (f *fixture) waitForScan() {
	for !f.getState(f.destination).Move.GetProgress().GetIsScanComplete() {
		time.Sleep(time.Second)
	}
}
