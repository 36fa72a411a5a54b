package chunkstore

import "time"

const (
	syncInterval = 8 * time.Millisecond
	// From fullBatchRecordCount on, a record's share of the sync costs less than its transfer.
	fullBatchRecordCount = 8
)

// syncSchedule lets the records of a busy cluster share a sync, which a fast disk would otherwise give to each of them
// (journal/group-commit.md). The mutex of writeQueue guards it.
type syncSchedule struct {
	lastBatchTime time.Time
	// timer, if not nil, wakes the writer.
	timer *time.Timer
}

// deferWakeUp reports whether the writer need not be woken for a queued write with StageHints.MayShareSync.
func (q *writeQueue) deferWakeUp() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay := syncInterval - time.Since(q.schedule.lastBatchTime)
	if delay <= 0 || q.isClosed || len(q.small.writes)+len(q.large.writes) >= fullBatchRecordCount ||
		q.large.queuedBytes >= largeBudgetBytes {
		return false
	}
	if q.schedule.timer == nil {
		q.schedule.timer = time.AfterFunc(delay, q.wakeSignal.Notify)
	}
	return true
}

// restart is called when the queue is emptied, or the writer is woken again for the rest.
func (s *syncSchedule) restart() {
	if s.timer != nil {
		s.timer.Stop()
	}
	*s = syncSchedule{lastBatchTime: time.Now()}
}
