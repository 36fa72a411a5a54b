package chunkstore

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestReadCacheServesAReplicaUntilItIsVerifiedOrRemoved(t *testing.T) {
	const size = 3*protocol.BlockBytes + 5
	fs := disktest.New()
	store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, ReadCacheBytes: 1 << 20})
	store.mustStage(1, size)
	path, offset := store.locateByte(1, 7)
	require.NoError(t, fs.FlipBit(path, offset))
	faulty, _, err := store.Read(&protocol.ReadRequest{TransactionId: 1})
	require.NoError(t, err)
	require.False(t, bytes.Equal(newPayload(1, size), faulty.Bytes()))
	require.NoError(t, fs.FlipBit(path, offset))
	_, err = store.Verify(1)
	require.NoError(t, err)

	var diskReadCount atomic.Int64
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Read {
			diskReadCount.Add(1)
		}
		return nil
	})
	store.requireReplica(1, size)
	store.requireReplica(1, size)
	require.EqualValues(t, 1, diskReadCount.Load())
	store.Remove([]protocol.TransactionID{1})
	store.requireNoReplica(1)
	require.Zero(t, store.readCache.GetUsedBytes())
}

func TestReadCacheServesTheStreamUnitsOfALargeReplica(t *testing.T) {
	const size, blocksPerUnit = 2*protocol.StreamUnitBytes + 100_000, protocol.StreamUnitBytes / protocol.BlockBytes
	for _, fs := range []disk.FS{disktest.New(), disk.OS} {
		store := openStoreWithOptions(t, Options{FS: fs, Directory: t.TempDir(), ReadCacheBytes: 16 << 20})
		store.mustStage(1, size)
		content := newPayload(1, size)
		requireBlocks := func(read func(*protocol.ReadRequest) *buffer.Buffer, firstBlock, blockCount uint32) {
			actual := read(&protocol.ReadRequest{TransactionId: 1, FirstBlock: firstBlock, BlockCount: blockCount})
			defer actual.Release()
			expected := content[firstBlock*protocol.BlockBytes : min((firstBlock+blockCount)*protocol.BlockBytes, size)]
			require.True(t, bytes.Equal(expected, actual.Bytes()), "%d blocks from block %d", blockCount, firstBlock)
		}
		read := func(request *protocol.ReadRequest) *buffer.Buffer {
			blocks, checksums, err := store.Read(request)
			require.NoError(t, err)
			require.Equal(t, protocol.NewBlockChecksums(content, nil), checksums)
			return blocks
		}
		readFromCache := func(request *protocol.ReadRequest) *buffer.Buffer {
			blocks, _ := store.TryRead(request)
			return blocks
		}
		for unitIndex := range uint32(3) {
			requireBlocks(read, unitIndex*blocksPerUnit, blocksPerUnit)
			requireBlocks(readFromCache, unitIndex*blocksPerUnit, blocksPerUnit)
			requireBlocks(read, unitIndex*blocksPerUnit+1, 3)
			requireBlocks(read, unitIndex*blocksPerUnit+1, blocksPerUnit)
		}
		_, err := store.Verify(1)
		require.NoError(t, err)
		require.Zero(t, store.readCache.GetUsedBytes())

		requireBlocks(read, blocksPerUnit, blocksPerUnit)
		store.Remove([]protocol.TransactionID{1})
		require.Zero(t, store.readCache.GetUsedBytes())
	}
}

func TestConcurrentReadsOfARealDiskThroughASmallCache(t *testing.T) {
	store := openStoreWithOptions(t, Options{FS: disk.OS, Directory: t.TempDir(), ReadCacheBytes: 1 << 20})
	sizes := []int{65_537, 128 << 10, 128<<10 - 1, 128<<10 + 4090, 400_000, 300_000, 500_000, 2 << 20}
	getSize := func(id protocol.TransactionID) int { return sizes[id-1] }
	store.stageTogether(listIDs(1, protocol.TransactionID(len(sizes)), 1), getSize)
	var group sync.WaitGroup
	for readerIndex := range 48 {
		group.Go(func() {
			id := protocol.TransactionID(1 + readerIndex%len(sizes))
			expected := newPayload(id, getSize(id))
			for readIndex := range uint32(20) {
				request := &protocol.ReadRequest{TransactionId: id, FirstBlock: readIndex % 2, IsCiphertext: readIndex%3 == 0}
				actual, _, err := store.Read(request)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(expected[request.FirstBlock*protocol.BlockBytes:], actual.Bytes()))
				assert.False(t, actual.IsCiphertext(), "an unencrypted replica must stay inside TLS")
				actual.Release()
			}
		})
	}
	group.Wait()
}
