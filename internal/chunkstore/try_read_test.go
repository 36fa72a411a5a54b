package chunkstore

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestTryReadNeverReadsTheDisk(t *testing.T) {
	const smallBytes, largeBytes = 4000, 3*protocol.BlockBytes + 5
	fs := disktest.New()
	store := openStoreWithOptions(t, Options{FS: fs, Directory: testDirectory, ReadCacheBytes: 1 << 20})
	store.mustStage(1, smallBytes)
	store.mustStage(2, largeBytes)
	store.mustStage(3, largeBytes)
	store.requireReplica(3, largeBytes) // This fills the read cache.
	var diskReadCount atomic.Int64
	fs.SetInjector(func(operation disktest.Operation) error {
		if operation.Kind == disktest.Read {
			diskReadCount.Add(1)
		}
		return nil
	})
	for _, request := range []*protocol.ReadRequest{
		{TransactionId: 1}, {TransactionId: 2}, {TransactionId: 2, BlockCount: 1}, {TransactionId: 4},
		{TransactionId: 2, FirstBlock: 1, IsCiphertext: true},
	} {
		blocks, _ := store.TryRead(request)
		require.Nil(t, blocks, "%v", request)
	}
	blocks, _ := store.TryRead(&protocol.ReadRequest{TransactionId: 3})
	require.Equal(t, newPayload(3, largeBytes), blocks.Bytes())
	blocks.Release()
	require.Zero(t, diskReadCount.Load())
}

func TestTryReadOfARealDiskAgreesWithRead(t *testing.T) {
	t.Run("small replica", func(t *testing.T) {
		requireTryReadAgreesWithRead(t, 4000, &protocol.ReadRequest{TransactionId: 1})
	})
	for name, firstBlock := range map[string]uint32{"inner blocks": 1, "last block": 5} {
		t.Run(name, func(t *testing.T) {
			requireTryReadAgreesWithRead(t, 5*protocol.BlockBytes+7,
				&protocol.ReadRequest{TransactionId: 1, FirstBlock: firstBlock, BlockCount: 2, IsCiphertext: true})
		})
	}
}

func requireTryReadAgreesWithRead(t *testing.T, size int, request *protocol.ReadRequest) {
	store := openStoreWithOptions(t, Options{FS: disk.OS, Directory: t.TempDir()})
	store.mustStage(1, size)
	expected, expectedChecksums, err := store.Read(request)
	require.NoError(t, err)
	defer expected.Release()
	actual, actualChecksums := store.TryRead(request)
	if actual == nil {
		t.Skip("kernel or file system cannot read without waiting")
	}
	defer actual.Release()
	require.Equal(t, expected.Bytes(), actual.Bytes())
	require.Equal(t, expectedChecksums, actualChecksums)

	store.Remove([]protocol.TransactionID{1})
	removed, _ := store.TryRead(request)
	require.Nil(t, removed)
}
