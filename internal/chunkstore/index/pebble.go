//go:build pebbleindex

// Package index maps the replicas of a volume to their records. This variant keeps them in Pebble, for comparison with
// the in-memory index. It is not for production: the store's interface has no place for a read error, so one panics.
package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	entryPrefix  = 'e'
	stagedPrefix = 's'
	totalsKey    = "t"
	metadataKey  = "u"
)

// Index buffers changes in memory and applies them to Pebble in batches.
type Index struct {
	database *pebble.DB
	totals   [stateCount]Total
	// highestID answers the lookup that precedes each new replica without Pebble.
	highestID protocol.TransactionID

	// mutex guards pending, which concurrent readers flush.
	mutex   sync.Mutex
	pending map[protocol.TransactionID]change
	isDirty bool
}

type change struct {
	entry     Entry
	wasStaged bool
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func newKey(prefix byte, id protocol.TransactionID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, id)
}

func openIndex(fs vfs.FS, directory string) (*Index, error) {
	database, err := pebble.Open(directory, &pebble.Options{FS: fs, CacheSize: 256 << 20, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatNewest})
	return &Index{database: database, pending: map[protocol.TransactionID]change{}}, err
}

// Create returns an empty index.
func Create(fs vfs.FS, directory string) (*Index, error) {
	if err := fs.RemoveAll(directory); err != nil {
		return nil, err
	}
	return openIndex(fs, directory)
}

// Load returns the index and the metadata of the last checkpoint.
func Load(fs vfs.FS, directory string) (*Index, []byte, error) {
	index, err := openIndex(fs, directory)
	if err != nil {
		return nil, nil, err
	}
	metadata := index.getValue([]byte(metadataKey))
	if metadata == nil {
		return nil, nil, errors.Join(fmt.Errorf("no checkpoint in %s: %w", directory, os.ErrNotExist), index.database.Close())
	}
	encoded := index.getValue([]byte(totalsKey))
	index.highestID = binary.LittleEndian.Uint64(encoded)
	_, err = binary.Decode(encoded[8:], binary.LittleEndian, &index.totals)
	return index, metadata, err
}

func (x *Index) getValue(key []byte) []byte {
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	panicOnError(err)
	defer closer.Close()
	return slices.Clone(value)
}

// Get returns the entry of id, whose state is Absent if there is none.
func (x *Index) Get(id protocol.TransactionID) Entry {
	x.mutex.Lock()
	pending, isPending := x.pending[id]
	x.mutex.Unlock()
	if isPending {
		return pending.entry
	}
	if id <= x.highestID {
		if value := x.getValue(newKey(entryPrefix, id)); value != nil {
			return decodeEntry(value)
		}
	}
	return Entry{TransactionID: id}
}

// Set stores entry, or removes its ID if its state is Absent.
func (x *Index) Set(entry Entry) {
	previous := x.Get(entry.TransactionID)
	x.totals[previous.State].ReplicaCount--
	x.totals[previous.State].PayloadBytes -= int64(previous.PayloadBytes)
	x.totals[entry.State].ReplicaCount++
	x.totals[entry.State].PayloadBytes += int64(entry.PayloadBytes)
	pending, isPending := x.pending[entry.TransactionID]
	x.pending[entry.TransactionID] = change{entry: entry, wasStaged: pending.wasStaged || !isPending && previous.State == Staged}
	x.highestID, x.isDirty = max(x.highestID, entry.TransactionID), true
}

func (x *Index) flushChanges() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.pending) == 0 && x.highestID > 0 {
		return
	}
	batch := x.database.NewBatch()
	defer batch.Close()
	ids := make([]protocol.TransactionID, 0, len(x.pending))
	for id := range x.pending {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	for _, id := range ids {
		pending := x.pending[id]
		value := appendEntries(make([]byte, 0, EntryBytes), []Entry{pending.entry})
		if pending.entry.State == Absent {
			panicOnError(batch.Delete(newKey(entryPrefix, id), nil))
		} else {
			panicOnError(batch.Set(newKey(entryPrefix, id), value, nil))
		}
		if pending.entry.State == Staged {
			panicOnError(batch.Set(newKey(stagedPrefix, id), value, nil))
		} else if pending.wasStaged {
			panicOnError(batch.Delete(newKey(stagedPrefix, id), nil))
		}
	}
	totals, err := binary.Append(binary.LittleEndian.AppendUint64(nil, x.highestID), binary.LittleEndian, x.totals)
	panicOnError(errors.Join(err, batch.Set([]byte(totalsKey), totals, nil), batch.Commit(pebble.NoSync)))
	clear(x.pending)
}

// GetTotal sums the replicas in state.
func (x *Index) GetTotal(state State) Total { return x.totals[state] }

// CountEntries returns the number of replicas.
func (x *Index) CountEntries() int64 {
	return x.totals[Staged].ReplicaCount + x.totals[Published].ReplicaCount + x.totals[Damaged].ReplicaCount
}

// AppendEntries fills the capacity of destination with the entries from firstID on, in ascending order.
func (x *Index) AppendEntries(destination []Entry, firstID protocol.TransactionID) []Entry {
	return x.appendRange(destination, entryPrefix, firstID)
}

// AppendStagedEntries is AppendEntries for staged replicas only.
func (x *Index) AppendStagedEntries(destination []Entry, firstID protocol.TransactionID) []Entry {
	return x.appendRange(destination, stagedPrefix, firstID)
}

func (x *Index) appendRange(destination []Entry, prefix byte, firstID protocol.TransactionID) []Entry {
	x.flushChanges()
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: newKey(prefix, firstID), UpperBound: []byte{prefix + 1}})
	panicOnError(err)
	for isValid := iterator.First(); isValid && len(destination) < cap(destination); isValid = iterator.Next() {
		destination = append(destination, decodeEntry(iterator.Value()))
	}
	panicOnError(iterator.Close())
	return destination
}

// HasChanges reports whether the index differs from its last checkpoint.
func (x *Index) HasChanges() bool { return x.isDirty }

// IsLoadable is always true, because one checkpoint covers the whole index.
func (*Index) IsLoadable() bool { return true }

// Checkpoint is a position in Pebble's write-ahead log.
type Checkpoint struct {
	database *pebble.DB
}

// BeginCheckpoint captures the index together with metadata.
func (x *Index) BeginCheckpoint(metadata []byte) *Checkpoint {
	x.flushChanges()
	panicOnError(x.database.Set([]byte(metadataKey), metadata, pebble.NoSync))
	x.isDirty = false
	return &Checkpoint{database: x.database}
}

// Write makes the checkpoint durable.
func (c *Checkpoint) Write() error { return c.database.LogData(nil, pebble.Sync) }

// FinishCheckpoint has nothing to record.
func (*Index) FinishCheckpoint(*Checkpoint) {}

// Close closes Pebble.
func (x *Index) Close() error { return x.database.Close() }
