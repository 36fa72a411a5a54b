package metadata

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// RecountInterval is the time after which the rows are added up again (R19).
	RecountInterval = 7 * 24 * time.Hour
	// maxQueuedSumChanges is about 10 s of the peak load. A recount takes them after every page.
	maxQueuedSumChanges = 1 << 20
)

// recountDutyCycle limits a recount to a quarter of a core.
var recountDutyCycle = async.DutyCycle{PauseRatio: 3, MaxPause: time.Second}

// ErrRecountInterrupted means that a recount has to begin again.
var ErrRecountInterrupted = errors.New("the store was replaced, began a new epoch or outran the recount")

// sumChangeQueue passes the writes of Apply to a recount. It is safe for concurrent use.
type sumChangeQueue struct {
	mutex sync.Mutex
	// isOpen is true while a recount runs and has missed no batch.
	isOpen      bool
	batches     []*state.Change
	changeCount int
}

func (q *sumChangeQueue) reset(isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen, q.batches, q.changeCount = isOpen, nil, 0
}

// add precedes the commit of change.
func (q *sumChangeQueue) add(change *state.Change) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isOpen && len(change.SumChanges) > 0 {
		q.batches, q.changeCount = append(q.batches, change), q.changeCount+len(change.SumChanges)
		q.isOpen = q.changeCount <= maxQueuedSumChanges
	}
}

// take removes the batches up to appliedIndex, and returns the total of their changes to the keys below end.
func (q *sumChangeQueue) take(appliedIndex uint64, end []byte) (total uint64, isComplete bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.batches) > 0 && q.batches[0].State.AppliedIndex <= appliedIndex; q.batches = q.batches[1:] {
		for _, change := range q.batches[0].SumChanges {
			if bytes.Compare(change.Key, end) < 0 {
				total += change.Delta
			}
		}
		q.changeCount -= len(q.batches[0].SumChanges)
	}
	return total, q.isOpen
}

// IsRecountDue reports whether the store has no recount of its current epoch from the last RecountInterval.
func (s *Store) IsRecountDue() bool {
	record, epoch := s.current.Load().record.get(), s.getStateRow().SumEpoch
	// A clock that was set back must not postpone the recount for longer.
	age := time.Since(time.UnixMilli(record.RecountUnixMs)).Abs()
	return epoch != 0 && (record.Recount.GetEpoch() != epoch || age >= RecountInterval)
}

// Recount adds up the hashes of all rows while Apply continues, and durably records the difference from the sum that
// Apply keeps. Calls must not be concurrent.
//
// It needs no snapshot. Each page is read at its own applied index, and the changes that Apply has since made to the
// earlier pages bring their total to that index.
func (s *Store) Recount(ctx context.Context) error {
	c := &recount{store: s, database: s.current.Load(), epoch: s.getStateRow().SumEpoch, cursor: []byte{0}}
	c.database.sumChanges.reset(true)
	defer c.database.sumChanges.reset(false)
	c.database.pebble.WaitForLastCommit() // It may have found the queue closed.
	for c.cursor != nil {
		if err := c.runStep(ctx, c.addPage); err != nil {
			return err
		}
	}
	c.database.sumChanges.reset(false)
	for _, id := range c.generationIDs {
		if err := c.runStep(ctx, func(r *reader) error { return c.addGeneration(r, id) }); err != nil {
			return err
		}
	}
	return c.runStep(ctx, func(*reader) error {
		return c.database.updateRecord(func(record *metadatapb.StoreRecord) {
			if record.Recount.GetEpoch() == c.epoch && record.Recount.GetDifference() != c.total {
				record.IsVerified, record.HasAlteredRows = false, true
			}
			record.Recount = &protocol.Recount{Epoch: c.epoch, Difference: c.total}
			record.RecountUnixMs = time.Now().UnixMilli()
		})
	})
}

// recount is the progress of one call of Recount.
type recount struct {
	store    *Store
	database *database
	epoch    uint64
	// total is the sum of the rows below cursor. Once cursor is nil, Apply's sum has been subtracted from it.
	total         uint64
	cursor        []byte
	generationIDs []uint32
}

func (c *recount) runStep(ctx context.Context, step func(*reader) error) error {
	startTime := time.Now()
	_, err := readStore(c.store, func(d *database, r *reader) (struct{}, error) {
		if d != c.database {
			return struct{}{}, ErrRecountInterrupted
		}
		return struct{}{}, step(r)
	})
	stepDuration := time.Since(startTime)
	if err == nil && !recountDutyCycle.Pause(ctx, startTime) {
		return ctx.Err()
	}
	c.store.yieldToRequests(ctx, stepDuration)
	return err
}

func (c *recount) addPage(r *reader) error {
	row := schema.GetState(r)
	changes, isComplete := c.database.sumChanges.take(row.AppliedIndex, c.cursor)
	if !isComplete || row.SumEpoch != c.epoch {
		return ErrRecountInterrupted
	}
	pageTotal, next := sumPage(r, c.cursor)
	if c.total, c.cursor = c.total+changes+pageTotal, next; next == nil {
		c.total -= row.RowSum
		for _, generation := range listGenerations(r) {
			c.generationIDs = append(c.generationIDs, generation.Id)
		}
	}
	return nil
}

// sumPage adds up the summed rows from start on, and returns the key at which to continue, or nil at the end.
func sumPage(r *reader, start []byte) (total uint64, next []byte) {
	rowCount := 0
	for key, value := range r.ScanRange(start, nil) {
		if !schema.IsSummed(key[0]) {
			return total, schema.MakePrefixEnd(key[:1])
		}
		if rowCount++; rowCount > scanPageRows {
			return total, bytes.Clone(key)
		}
		total += schema.HashRow(key, value)
	}
	return total, nil
}

func listGenerations(r *reader) []*metadatapb.Generation {
	rows := schema.ScanPrefix(r, schema.NewKey(schema.TableGeneration))
	sealed := slices.Collect(schema.DecodeRecords[metadatapb.Generation](r, rows))
	return append(sealed, schema.GetState(r).OpenGeneration)
}

// addGeneration adds the difference of one generation of outcomes, unless it has expired.
func (c *recount) addGeneration(r *reader, id uint32) error {
	for _, generation := range listGenerations(r) {
		if generation.Id == id {
			c.total += computeGenerationDifference(r, generation)
		}
	}
	return nil
}

// computeGenerationDifference returns 0 in an intact store.
func computeGenerationDifference(r *reader, generation *metadatapb.Generation) uint64 {
	prefix, total := schema.MakeSectionPrefix(generation.GetId(), schema.SectionOutcomes), uint64(0)
	end := schema.MakePrefixEnd(bytes.Clone(prefix))
	for key, value := range r.ScanRange(prefix.AddUint32(generation.GetOutcomeCount()-generation.GetSummedCount()), end) {
		total += schema.HashOutcomeRow(r, key, value)
	}
	return total - generation.GetOutcomeSum()
}
