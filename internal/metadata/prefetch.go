package metadata

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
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
	getCommands := sync.OnceValue(func() []state.Command { return d.decodeCommands(entry) })
	if d.upcoming.tryAdd(entry.Index, upcomingEntry{entry.Term, len(entry.Commands), getCommands}) {
		async.TrySend(d.prefetchQueue, func() { getCommands() })
	}
}

// takeCommands returns the decoded commands of each entry, and their total number.
func (d *database) takeCommands(entries []consensus.Entry) (commands [][]state.Command, commandCount int) {
	commands = make([][]state.Command, len(entries))
	for index, entry := range entries {
		// An announced entry of another term has been overwritten.
		if upcoming, ok := d.upcoming.take(entry.Index); ok && upcoming.term == entry.Term {
			commands[index] = upcoming.getCommands()
		} else {
			commands[index] = d.decodeCommands(entry)
		}
		commandCount += len(entry.Commands)
	}
	return commands, commandCount
}

// decodeCommands also starts to load the possibly cold rows that the commands, or their commits, will read.
func (d *database) decodeCommands(entry consensus.Entry) []state.Command {
	commands, keys := state.DecodeCommands(entry.Commands, entry.ClusterVersion), make([]schema.Key, 0,
		len(entry.Commands))
	for index := range commands {
		if write := commands[index].DescribeWrite(); write.Owner != nil {
			keys = append(keys, schema.MakeOwnerKey(write.Owner))
		} else if write.Kind == state.WritesObject {
			keys = append(keys, schema.MakeObjectKey(write.Name.Bucket, write.Name.Key))
		}
	}
	for group := range slices.Chunk(keys, prefetchGroupSize) {
		async.TrySend(d.prefetchQueue, func() { d.loadRows(group) })
	}
	return commands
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
func (d *database) loadRows(keys []schema.Key) {
	var probes [prefetchGroupSize]cacheProbe
	for index, key := range keys {
		probes[index], _ = d.rowCache.probe(key, nil)
	}
	flushedIndex := d.flushedIndex.Load()
	complete, flushed := reader{source: d.pebble}, reader{source: d.pebble, skipsMemtables: true}
	for index, key := range keys {
		switch probe := probes[index]; {
		case key[0] != schema.TableObject:
			complete.Get(key)
		case probe.isHit:
		case probe.isFlushed(flushedIndex):
			d.rowCache.load(&flushed, probe, key)
		default:
			d.rowCache.load(&complete, probe, key)
		}
	}
	_, _ = complete.close(), flushed.close() // A failed read caches nothing, so Apply repeats it and reports the error.
}
