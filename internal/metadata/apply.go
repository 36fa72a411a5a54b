package metadata

import (
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

// slowApplyDuration is the p99 limit of a put.
const slowApplyDuration = 100 * time.Millisecond

// StartApply executes the commands of entries, and finish commits their writes together with applied. finish returns a
// *protocol.Outcome for each command, which must not be modified. An invalid command is an outcome. An error is a
// storage failure or an unsupported entry, after which every Apply fails. consensus.StateMachine has the order of the
// calls.
func (s *Store) StartApply(entries []consensus.Entry, applied consensus.AppliedState) (finish func() ([]any, error)) {
	if err := s.failure.Get(); err != nil {
		return func() ([]any, error) { return nil, err }
	}
	d, executionStartTime := s.current.Load(), time.Now()
	results := s.executeEntries(d, entries)
	executed := d.endBatch(applied)
	executionDuration := time.Since(executionStartTime)
	return func() ([]any, error) {
		commitStartTime := time.Now()
		if err := d.commitBatch(executed); err != nil {
			return nil, s.failure.Set(fmt.Errorf("apply entries up to index %d: %w", applied.Index, err))
		}
		s.options.OnEffects(executed.change.Effects)
		s.recordApply(len(results), executionDuration, time.Since(commitStartTime))
		return results, nil
	}
}

func (s *Store) recordApply(commandCount int, executionDuration, commitDuration time.Duration) {
	// The two stages of consecutive calls overlap, so the longer one limits the throughput.
	duration := max(executionDuration, commitDuration)
	s.metrics.commands.Add(float64(commandCount))
	s.metrics.applySeconds.Add(duration.Seconds())
	if duration >= longApplyDuration {
		s.pacer.RecordDelay(duration)
	}
	if duration >= slowApplyDuration {
		s.options.Logger.Info("applying commands was slow",
			"execution", executionDuration, "commit", commitDuration, "command_count", commandCount)
	}
}

func (s *Store) executeEntries(d *database, entries []consensus.Entry) []any {
	// Decoding all entries first starts the loading of all their rows.
	commands, commandCount := make([][]state.Command, len(entries)), 0
	for index, entry := range entries {
		commands[index] = s.getCommands(entry)
		commandCount += len(entry.Commands)
	}
	results := make([]any, 0, commandCount)
	d.beginBatch(commandCount)
	for index, entry := range entries {
		results = d.machine.ApplyEntry(state.Entry{
			Index: entry.Index, Term: entry.Term, LogTime: entry.LogTime, UnixMillis: entry.UnixMillis,
			ClusterVersion: entry.ClusterVersion,
		}, commands[index], results)
	}
	return results
}

// executedBatch holds what one Apply changes.
type executedBatch struct {
	batch  *batch
	change *state.Change
}

func (d *database) beginBatch(commandCount int) {
	d.lastBatch = newBatch(d, d.lastBatch)
	d.machine.BeginBatch(d.lastBatch, commandCount)
}

func (d *database) endBatch(applied consensus.AppliedState) executedBatch {
	return executedBatch{d.lastBatch, d.machine.EndBatch(applied.Index, applied.Term, applied.Group)}
}

// commitBatch makes executed visible, first in Pebble, then in the row cache and then in the summary.
func (d *database) commitBatch(executed executedBatch) error {
	// A reader that sees a row of this batch must also see its version.
	d.clusterVersion.Store(uint32(executed.change.State.ClusterVersion))
	appliedIndex := executed.change.State.AppliedIndex
	for row := range executed.change.VisitCachedRows {
		d.flushedObjects.history.recordWrite(row.Key, appliedIndex)
	}
	if executed.batch.writesBuckets {
		d.publicPrefixes.disable()
		defer d.publicPrefixes.reset()
	}
	previousSlots, _ := d.slots.Load().getTables()
	slots := executed.change.SlotTable
	if slots != previousSlots {
		d.publishSlotTables(previousSlots, slots)
	}
	d.pebble.BeginCommit(new(executed.batch.ended))
	d.sumChanges.add(executed.change)
	byteCount, err := executed.batch.commit(d.failure.Get())
	if err != nil {
		return err
	}
	for row := range executed.change.VisitCachedRows {
		d.rowCache.store(row.Key, row.Value, appliedIndex)
	}
	d.summary.update(executed.change)
	if slots != previousSlots { // Whoever sees the new table also sees an applied index that covers it.
		d.publishSlotTables(slots, slots)
	}
	return d.throttleWrites(byteCount, appliedIndex)
}
