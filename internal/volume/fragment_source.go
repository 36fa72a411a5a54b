package volume

import (
	"context"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/stripeio"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

// sourceChunkLifetime is how long a sourceChunk waits for the remaining destinations of its conversion.
const sourceChunkLifetime = time.Second

// sourceChunk is a replica that the destinations of one conversion share, so that they cause one disk read. It bypasses
// the read cache, from which a conversion would evict every popular object.
type sourceChunk struct {
	// loaded is closed once the next three fields are set.
	loaded  chan struct{}
	content *buffer.Buffer
	table   protocol.BlockChecksums
	err     error

	// The remaining fields require the mutex of sourceChunks.
	remainingReadCount uint32
	expiry             *time.Timer
}

type sourceChunkKey struct {
	transactionID protocol.TransactionID
	size          uint32
}

// sourceChunks holds the chunks from which fragments are being encoded. The zero value is ready for use.
type sourceChunks struct {
	mutex sync.Mutex
	byKey map[sourceChunkKey]*sourceChunk
}

// handleEncodeFragment fails with an error for which protocol.IsDamage is true unless the replica is the intact chunk.
func (v *volume) handleEncodeFragment(
	ctx context.Context, request *protocol.EncodeFragmentRequest, _ *buffer.Buffer,
) (*protocol.EncodeFragmentResponse, *buffer.Buffer, error) {
	if _, err := v.admitRequest(request, cluster.AccessRead); err != nil {
		return nil, nil, err
	}
	description := request.Fragment
	if err := stripeio.ValidateFragment(description); err != nil {
		return nil, nil, err
	}
	content, table, err := v.getSourceChunk(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	defer content.Release()
	if checksum := protocol.ComputeCRC32C(table); checksum != description.ChunkChecksum ||
		content.Len() != int(description.ChunkSize) {
		return nil, nil, protocol.Errorf(protocol.Code_REPLICA_CORRUPT,
			"replica has size %d and checksum %08x, expected %d and %08x",
			content.Len(), checksum, description.ChunkSize, description.ChunkChecksum)
	}
	fragment, err := stripeio.EncodeFragment(description, int(description.Index), content.Bytes(), table)
	return &protocol.EncodeFragmentResponse{}, fragment, err
}

// getSourceChunk returns a reference to the replica of request, which matches the table.
func (v *volume) getSourceChunk(
	ctx context.Context, request *protocol.EncodeFragmentRequest,
) (*buffer.Buffer, protocol.BlockChecksums, error) {
	key := sourceChunkKey{request.TransactionId, request.Fragment.ChunkSize}
	for {
		chunk, isNew := v.sourceChunks.getOrAdd(key, request.Fragment.DataCount+request.Fragment.ParityCount)
		if isNew {
			v.loadSourceChunk(ctx, key, chunk)
		}
		select {
		case <-chunk.loaded:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
		if chunk.err != nil {
			return nil, nil, chunk.err
		}
		if content := v.retainSourceChunk(key, chunk); content != nil {
			return content, chunk.table, nil
		}
	}
}

func (s *sourceChunks) getOrAdd(key sourceChunkKey, readCount uint32) (_ *sourceChunk, isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byKey == nil {
		s.byKey = map[sourceChunkKey]*sourceChunk{}
	}
	if isNew = s.byKey[key] == nil; isNew {
		s.byKey[key] = &sourceChunk{loaded: make(chan struct{}), remainingReadCount: readCount}
	}
	return s.byKey[key], isNew
}

func (v *volume) loadSourceChunk(ctx context.Context, key sourceChunkKey, chunk *sourceChunk) {
	defer close(chunk.loaded)
	if chunk.err = v.acquireCopyBytes(ctx, int64(key.size)); chunk.err == nil {
		read := &protocol.ReadRequest{TransactionId: key.transactionID, IsUncached: true}
		if chunk.content, chunk.table, chunk.err = v.store.Load().Read(read); chunk.err != nil {
			v.copyBytes.Release(int64(key.size))
		}
	}
	v.sourceChunks.mutex.Lock()
	defer v.sourceChunks.mutex.Unlock()
	if chunk.err != nil {
		delete(v.sourceChunks.byKey, key)
		return
	}
	chunk.expiry = time.AfterFunc(sourceChunkLifetime, func() {
		v.sourceChunks.mutex.Lock()
		defer v.sourceChunks.mutex.Unlock()
		v.removeSourceChunk(key, chunk)
	})
}

// retainSourceChunk returns nil if chunk has been removed.
func (v *volume) retainSourceChunk(key sourceChunkKey, chunk *sourceChunk) *buffer.Buffer {
	v.sourceChunks.mutex.Lock()
	defer v.sourceChunks.mutex.Unlock()
	if v.sourceChunks.byKey[key] != chunk {
		return nil
	}
	content := chunk.content.Retain()
	if chunk.remainingReadCount--; chunk.remainingReadCount == 0 {
		v.removeSourceChunk(key, chunk)
	}
	return content
}

// removeSourceChunk requires the mutex. It is idempotent.
func (v *volume) removeSourceChunk(key sourceChunkKey, chunk *sourceChunk) {
	if v.sourceChunks.byKey[key] == chunk {
		delete(v.sourceChunks.byKey, key)
		chunk.expiry.Stop()
		chunk.content.Release()
		v.copyBytes.Release(int64(key.size))
	}
}
