package secrets

import (
	"bytes"
	"context"
	"io"
	"net"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const alteredChunkBytes = 3 * protocol.BlockBytes

// alterations return a changed copy of a chunk of alteredChunkBytes.
var alterations = map[string]func(chunk []byte) []byte{
	"altered": func(chunk []byte) []byte {
		altered := slices.Clone(chunk)
		altered[protocol.BlockBytes+7] ^= 1
		return altered
	},
	"swapped": func(chunk []byte) []byte {
		const blockBytes = protocol.BlockBytes
		return slices.Concat(chunk[:blockBytes], chunk[2*blockBytes:], chunk[blockBytes:2*blockBytes])
	},
	"truncated": func(chunk []byte) []byte { return slices.Clone(chunk[:2*protocol.BlockBytes]) },
}

// alteringDialer applies alter to the next remainingCount payloads of alteredChunkBytes, in either direction.
type alteringDialer struct {
	client.Dialer
	alter          func(chunk []byte) []byte
	remainingCount atomic.Int64
}

type alteringConnection struct {
	net.Conn
	dialer *alteringDialer
	input  bytes.Buffer
}

func (d *alteringDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := d.Dialer.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &alteringConnection{Conn: connection, dialer: d}, nil
}

// filterSegment relies on the fabric, which delivers each write as one segment.
func (d *alteringDialer) filterSegment(segment []byte) []byte {
	if len(segment) != alteredChunkBytes || d.remainingCount.Add(-1) < 0 {
		return segment
	}
	return d.alter(segment)
}

func (c *alteringConnection) Read(destination []byte) (int, error) {
	if c.input.Len() == 0 {
		segment := make([]byte, alteredChunkBytes)
		count, err := c.Conn.Read(segment)
		if err != nil {
			return 0, err
		}
		c.input.Write(c.dialer.filterSegment(segment[:count]))
	}
	return c.input.Read(destination)
}

func (c *alteringConnection) Write(data []byte) (int, error) {
	_, err := c.Conn.Write(c.dialer.filterSegment(data))
	return len(data), err
}

// useAlteringNetwork replaces the fixture's client.
func useAlteringNetwork(f *harness.RestoreFixture, alter func([]byte) []byte) *alteringDialer {
	dialer := &alteringDialer{Dialer: f.Cluster.NewNetwork("altered-client"), alter: alter}
	store, err := client.New(client.Config{
		Coordinators: f.Cluster.CoordinatorAddresses, Dialer: dialer, CacheBytes: client.CacheDisabled,
	})
	require.NoError(f.T, err)
	f.T.Cleanup(func() { _ = store.Close() })
	f.Store = store
	return dialer
}

func requireNoDamage(f *harness.RestoreFixture) {
	time.Sleep(time.Minute)
	repair := f.GetReport().Repair
	require.Zero(f.T, repair.DamagedCount+repair.CopiedCount+repair.FailedCopyCount, "%+v", repair)
}

func runWithEachAlteration(t *testing.T, test func(*testing.T, *harness.RestoreFixture, func([]byte) []byte)) {
	for name, alter := range alterations {
		t.Run(name, func(t *testing.T) {
			harness.RunWithRestorableCluster(t, clustertest.Config{VolumeCount: protocol.ReplicaCount},
				func(t *testing.T, f *harness.RestoreFixture) { test(t, f, alter) })
		})
	}
}

func TestReadReplyChangedOnTheWireIsNotDamage(t *testing.T) {
	runWithEachAlteration(t, func(t *testing.T, f *harness.RestoreFixture, alter func([]byte) []byte) {
		content := harness.GenerateContent(1, alteredChunkBytes)
		f.PutContent("photo", content)
		dialer := useAlteringNetwork(f, alter)
		dialer.remainingCount.Store(1)
		f.RequireObject(harness.Bucket, "photo", content)
		require.Negative(t, dialer.remainingCount.Load())
		requireNoDamage(f)

		dialer.remainingCount.Store(1 << 30)
		_, err := f.ReadKey("photo")
		require.ErrorIs(t, err, client.ErrUnavailable)
		dialer.remainingCount.Store(0)
		requireNoDamage(f)
		f.RequireObject(harness.Bucket, "photo", content)
	})
}

func TestStageChangedOnTheWireGetsNoVote(t *testing.T) {
	runWithEachAlteration(t, func(t *testing.T, f *harness.RestoreFixture, alter func([]byte) []byte) {
		content, dialer := harness.GenerateContent(1, alteredChunkBytes), useAlteringNetwork(f, alter)
		dialer.remainingCount.Store(1)
		f.PutContent("photo", content)
		require.Negative(t, dialer.remainingCount.Load())
		require.Equal(t, protocol.ReplicaCount, countVolumesWith(f.Fixture, f.ReadStoredBytes("photo")))
		f.RequireObject(harness.Bucket, "photo", content)
		requireNoDamage(f)
	})
}

// replaceStoredBytes restarts node with replacement instead of stored. A shorter replacement truncates the segment.
func replaceStoredBytes(t *testing.T, node *clustertest.Node, stored, replacement []byte) {
	require.NoError(t, node.Stop())
	segmentPath := path.Join(node.DataDirectory, "chunks/0000000001.segment")
	segment := harness.ReadAllFiles(t, node, segmentPath)
	start := bytes.Index(segment, stored)
	require.GreaterOrEqual(t, start, 0)
	if copy(segment[start:], replacement); len(replacement) < len(stored) {
		segment = segment[:start+len(replacement)]
	}
	file, err := node.FS.Create(segmentPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = io.Copy(file, bytes.NewReader(segment))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	node.Start()
}

func TestCiphertextChangedOnDiskIsNeverReturnedAndIsRepaired(t *testing.T) {
	runWithEachAlteration(t, func(t *testing.T, f *harness.RestoreFixture, alter func([]byte) []byte) {
		content := harness.GenerateContent(1, alteredChunkBytes)
		f.PutContent("photo", content)
		stored, intact := f.ReadStoredBytes("photo"), f.Cluster.Volumes[0]
		require.NoError(t, intact.Stop())
		for _, node := range f.Cluster.Volumes[1:] {
			replaceStoredBytes(t, node, stored, alter(stored))
		}
		time.Sleep(10 * time.Second)
		actual, err := f.ReadKey("photo")
		require.ErrorIs(t, err, client.ErrUnreadable)
		require.Empty(t, actual)

		intact.Start()
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 2, f.GetReport().Repair.CopiedCount)
		require.NoError(t, intact.Stop())
		f.RequireObject(harness.Bucket, "photo", content)
	})
}
