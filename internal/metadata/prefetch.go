package metadata

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// prefetchWorkerCount is the number of concurrent disk reads on behalf of Apply.
	prefetchWorkerCount = 16
	prefetchQueueLength = 4096
	// prefetchGroupSize is the number of keys that share an iterator and a goroutine wake-up.
	prefetchGroupSize = 16
)

// Prefetch starts to decode entry and to load its rows, so that both overlap its replication and the Apply of earlier
// entries. It does nothing if the workers or Apply are too far behind.
func (s *Store) Prefetch(entry consensus.Entry) {
	d := s.current.Load()
	getCommands := sync.OnceValue(func() []protocol.Command { return d.decodeCommands(entry.Commands) })
	if d.upcoming.tryAdd(entry.Index, upcomingEntry{entry.Term, len(entry.Commands), getCommands}) {
		async.TrySend(d.prefetchQueue, func() { getCommands() })
	}
}

// takeCommands returns the decoded commands of each entry, and their total number.
func (d *database) takeCommands(entries []consensus.Entry) (commands [][]protocol.Command, commandCount int) {
	commands = make([][]protocol.Command, len(entries))
	for index, entry := range entries {
		// An announced entry of another term has been overwritten.
		if upcoming, ok := d.upcoming.take(entry.Index); ok && upcoming.term == entry.Term {
			commands[index] = upcoming.getCommands()
		} else {
			commands[index] = d.decodeCommands(entry.Commands)
		}
		commandCount += len(entry.Commands)
	}
	return commands, commandCount
}

// decodeCommands also starts to load the commands' rows. A malformed command has no operation.
func (d *database) decodeCommands(encoded [][]byte) []protocol.Command {
	commands, keys := make([]protocol.Command, len(encoded)), make([]rowKey, 0, len(encoded))
	for index := range commands {
		command := &commands[index]
		if command.UnmarshalVT(encoded[index]) != nil {
			command.Operation = nil
		}
		if key := getPrefetchKey(command); key != nil {
			keys = append(keys, key)
		}
	}
	for group := range slices.Chunk(keys, prefetchGroupSize) {
		async.TrySend(d.prefetchQueue, func() { d.loadRows(group) })
	}
	return commands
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
		case prefetch := <-d.prefetchQueue:
			prefetch()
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
