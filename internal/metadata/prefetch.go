package metadata

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// prefetchWorkerCount is the number of concurrent disk reads on behalf of Apply.
	prefetchWorkerCount = 16
	prefetchQueueLength = 1024
	// prefetchGroupSize is the number of keys that share an iterator and a goroutine wake-up.
	prefetchGroupSize = 16
)

// prefetchRows takes ownership of keys. It drops them if the workers are too far behind.
func (d *database) prefetchRows(keys []rowKey) {
	for group := range slices.Chunk(keys, prefetchGroupSize) {
		async.TrySend(d.prefetchQueue, group)
	}
}

// getPrefetchKey returns the key of the possibly cold row that command or its commit will read, or nil.
func getPrefetchKey(command *protocol.Command) rowKey {
	if owner := command.GetPrepare().GetWrite().GetOwner(); owner != nil {
		return makeOwnerKey(owner)
	}
	switch operation := command.GetMutation().GetOperation().(type) {
	case *protocol.Mutation_DeleteObject:
		return makeObjectKey(operation.DeleteObject.Bucket, operation.DeleteObject.Key)
	case *protocol.Mutation_PutEmptyObject:
		return makeObjectKey(operation.PutEmptyObject.Bucket, operation.PutEmptyObject.Key)
	default:
		return nil
	}
}

func (d *database) runPrefetches(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case keys := <-d.prefetchQueue:
			d.loadRows(keys)
		}
	}
}

// loadRows brings object rows into the row cache, and other rows into the block cache.
func (d *database) loadRows(keys []rowKey) {
	var probes [prefetchGroupSize]cacheProbe
	for index, key := range keys {
		probes[index], _ = d.rowCache.probe(key, nil)
	}
	flushedIndex := d.flushedIndex.Load()
	complete, flushed := reader{source: d.pebble}, reader{source: d.pebble, skipsMemtables: true}
	for index, key := range keys {
		switch probe := probes[index]; {
		case key[0] != tableObject:
			complete.get(key)
		case probe.isHit:
		case probe.isFlushed(flushedIndex):
			d.rowCache.load(&flushed, probe, key)
		default:
			d.rowCache.load(&complete, probe, key)
		}
	}
	_, _ = complete.close(), flushed.close() // A failed read caches nothing, so Apply repeats it and reports the error.
}
