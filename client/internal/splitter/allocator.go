package splitter

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client/internal/memory"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// A chunk that is cut short has at least minChunkBytes, and 1/minChunkDivisor of the bytes before it if the budget
	// allows. The largest body then stays within the 16,384 chunks that the metadata store accepts for a part.
	minChunkBytes   = protocol.BlockBytes
	minChunkDivisor = 2048
	growthFactor    = 2
	// slowFillTime is the time after which a chunk that is still filling counts as slow.
	slowFillTime = 500 * time.Millisecond

	// Up to eagerUtilization of the budget, a chunk of known size gets its whole buffer at once, which saves copies.
	eagerUtilization = 0.125
	// Beyond slowUtilization, a slow chunk may hold only an equal share of that much memory.
	slowUtilization = 0.5
	// Beyond growthUtilization, no chunk grows past its minimum size.
	growthUtilization = 0.875
)

// Chunk is a part of a body in memory.
type Chunk struct {
	// Payload is nil if the body is empty.
	Payload     *buffer.Buffer
	IsLast      bool
	reservation memory.Reservation
	filledBytes int
	// minBytes is the size below which the chunk waits for memory instead of ending.
	minBytes  int
	startTime time.Time
}

// Release frees the chunk. It must be called once.
func (c *Chunk) Release() {
	c.Payload.Release()
	c.reservation.Release()
}

// Allocator shares a memory budget among the bodies that are being received. A buffer grows as bytes arrive. If it
// may not, the chunk is cut short and written out, so no body waits for memory while it holds much of it.
type Allocator struct {
	budget *memory.Budget
	// bodyCount is the number of open Splitters.
	bodyCount atomic.Int64
}

// NewAllocator returns an allocator that draws on budget.
func NewAllocator(budget *memory.Budget) *Allocator {
	return &Allocator{budget: budget}
}

// computeMinChunkBytes returns the size below which the chunk that follows splitBytes of a body may not end.
func (a *Allocator) computeMinChunkBytes(splitBytes int64) int {
	// Buffer sizes are powers of two, and the budget must hold a buffer together with the one that it replaces.
	maxBufferBytes := int64(1) << (bits.Len64(uint64(a.budget.GetCapacity()/2)) - 1)
	return int(max(minChunkBytes, min(splitBytes/minChunkDivisor, maxBufferBytes)))
}

// exceedsShare reports whether chunk would deprive faster bodies of memory with a buffer of size bytes.
func (a *Allocator) exceedsShare(chunk *Chunk, size int) bool {
	return !a.budget.HasRoom(size-chunk.Payload.Len(), slowUtilization) &&
		float64(int64(size)*a.bodyCount.Load()) > slowUtilization*float64(a.budget.GetCapacity()) &&
		time.Since(chunk.startTime) >= slowFillTime
}

// grow enlarges the buffer of chunk towards maxBytes, or returns false if the chunk has to end. isSizeLikely says
// that the chunk will probably reach maxBytes.
func (a *Allocator) grow(ctx context.Context, chunk *Chunk, maxBytes int, isSizeLikely bool) (bool, error) {
	currentBytes := chunk.Payload.Len()
	if currentBytes == maxBytes {
		return false, nil
	}
	if isSizeLikely && currentBytes > 0 {
		if reservation, ok := a.budget.TryReserve(maxBytes, eagerUtilization); ok {
			chunk.resize(maxBytes, reservation)
			return true, nil
		}
	}
	size := min(max(growthFactor*currentBytes, memory.ExemptBytes), maxBytes)
	if currentBytes < chunk.minBytes {
		reservation, err := a.budget.Reserve(ctx, size)
		if err == nil {
			chunk.resize(size, reservation)
		}
		return err == nil, err
	}
	if a.exceedsShare(chunk, size) {
		return false, nil
	}
	reservation, ok := a.budget.TryReserve(size, growthUtilization)
	if ok {
		chunk.resize(size, reservation)
	}
	return ok, nil
}

func (c *Chunk) resize(size int, reservation memory.Reservation) {
	payload := buffer.Get(size)
	copy(payload.Bytes(), c.Payload.Bytes()[:c.filledBytes])
	c.Release()
	c.Payload, c.reservation = payload, reservation
}
