package consensus

import (
	"fmt"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxEntryBytes is the size beyond which an entry takes no further command.
	maxEntryBytes = 256 << 10
	// maxQueuedCommandBytes is the size beyond which the queue refuses commands.
	maxQueuedCommandBytes = 16 << 20
)

// commandBatch is a future entry.
type commandBatch struct {
	data      []byte
	proposals []Proposal
}

// proposalQueue holds the accepted commands that are not in the log yet.
type proposalQueue struct {
	mutex sync.Mutex
	// term is 0 unless the node leads.
	term       uint64
	batches    []commandBatch
	totalBytes int
	// dueTime is the earliest time at which a queued command's delay ends. dueTimer, if not nil, fires then.
	dueTime  time.Time
	dueTimer *time.Timer
}

// Propose accepts command for the log of term, which OnLeadership has announced, without blocking. It copies command.
// proposal may be nil. The command waits up to maxDelay for another one that needs an entry, and shares that.
//
// The commands that a term accepts enter the log in call order and in that term only, and none is dropped unless the
// term's leadership ends (R6). After an error, proposal is not called.
func (n *Node) Propose(term uint64, command []byte, maxDelay time.Duration, proposal Proposal) error {
	if len(command) > MaxCommandBytes {
		return fmt.Errorf("%w: %d bytes, the limit is %d", ErrCommandTooLarge, len(command), MaxCommandBytes)
	}
	q, dueTime := &n.proposals, time.Now().Add(maxDelay)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if term == 0 || term != q.term {
		return ErrNotLeader
	}
	if q.totalBytes >= maxQueuedCommandBytes {
		return ErrOverloaded
	}
	wasEmpty := len(q.batches) == 0
	if wasEmpty || len(q.batches[len(q.batches)-1].data) >= maxEntryBytes {
		q.batches = append(q.batches, commandBatch{})
	}
	batch := &q.batches[len(q.batches)-1]
	previousBytes := len(batch.data)
	batch.data, batch.proposals = appendCommand(batch.data, command), append(batch.proposals, proposal)
	q.totalBytes += len(batch.data) - previousBytes
	if wasEmpty || dueTime.Before(q.dueTime) {
		q.stopDueTimer()
		if q.dueTime = dueTime; maxDelay > 0 {
			q.dueTimer = time.AfterFunc(maxDelay, n.wakeup.Notify)
		} else {
			n.wakeup.Notify()
		}
	}
	return nil
}

// stopDueTimer requires the mutex.
func (q *proposalQueue) stopDueTimer() {
	if q.dueTimer != nil {
		q.dueTimer.Stop()
		q.dueTimer = nil
	}
}

func (q *proposalQueue) isDue() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.batches) > 0 && !time.Now().Before(q.dueTime)
}

// takeBatches empties the queue, which from then on accepts the commands of term.
func (q *proposalQueue) takeBatches(term uint64) []commandBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.stopDueTimer()
	batches := q.batches
	q.term, q.batches, q.totalBytes = term, nil, 0
	return batches
}

// reset is takeBatches that drops the commands and returns their proposals.
func (q *proposalQueue) reset(term uint64) (dropped []Proposal) {
	for _, batch := range q.takeBatches(term) {
		dropped = append(dropped, batch.proposals...)
	}
	return dropped
}

// proposeCommands turns the queue into entries whenever the log is idle and the pacer allows. Commands that arrive
// during a sync could not be written sooner, so they share an entry at any load.
func (l *leaderState) proposeCommands() {
	if !l.canPropose() || l.appends.isBusy || l.appends.next.needsWrite || l.hasBacklog() || !l.pacer.isDue() ||
		!l.node.proposals.isDue() {
		return
	}
	// Later commands wait outside the log, where their deadlines still apply, and make no further read fail.
	if len(l.proposed) > 0 && time.Since(l.proposed[0].time) > protocol.OverdueEntryTimeout {
		return
	}
	if !l.updateTime() {
		return
	}
	logTime := l.node.applier.clock.Load().startLogTime + l.time.elapsed.Millis
	for i, batch := range l.node.proposals.takeBatches(l.state.term) {
		data := finishEntry(batch.data, l.configurations.getLatest().ClusterVersion, logTime, l.time.verdict.DateUnixMillis)
		l.proposed = append(l.proposed, proposedEntry{
			index: l.state.lastIndex + uint64(i) + 1, time: time.Now(), proposals: batch.proposals,
		})
		l.stop(l.raft.Propose(data))
		if interval := l.pacer.recordEntry(len(batch.proposals)); interval > 0 {
			time.AfterFunc(interval, l.node.wakeup.Notify)
		}
	}
}
