package readindex

import (
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// A scope has two of the 2^slotBits slots. With 500 unapplied writes, 2 in 10,000 other scopes share both with them.
const slotBits = 16

// receivedWrites tells any goroutine which scopes the unapplied entries of the log can change, whether or not they are
// committed. The Raft loop is its only writer. Indexes never fall, so an overwritten entry only causes needless rounds.
type receivedWrites struct {
	// slots and wholeStateIndex hold the highest index that can write their scopes.
	slots           [1 << slotBits]atomic.Uint64
	wholeStateIndex atomic.Uint64
	appliedIndex    atomic.Uint64
	// last is stored after the writes of the entries up to it.
	last atomic.Pointer[consensuspb.LogPosition]
}

func (w *receivedWrites) getSlots(scope Scope) (first, second *atomic.Uint64) {
	if scope == WholeState {
		return &w.wholeStateIndex, &w.wholeStateIndex
	}
	return &w.slots[scope%(1<<slotBits)], &w.slots[scope>>(64-slotBits)]
}

// AddReceivedWrite records that the entry at index, which need not be committed or durable, can change scope.
func (r *Rounds) AddReceivedWrite(index uint64, scope Scope) {
	first, second := r.received.getSlots(scope)
	first.Store(max(first.Load(), index))
	second.Store(max(second.Load(), index))
}

// SetLastReceived follows the AddReceivedWrite calls of all entries up to last, the end of the log.
func (r *Rounds) SetLastReceived(last *consensuspb.LogPosition) {
	r.received.last.Store(last)
}

// GetValidPosition returns an entry such that a later read of scope reflects the log up to it. It returns nil if an
// unapplied entry can change scope, or if the member refuses reads.
func (s *Service) GetValidPosition(scope Scope) *consensuspb.LogPosition {
	received := s.received.Load()
	if received == nil || scope == WholeState {
		return nil
	}
	last := received.last.Load()
	first, second := received.getSlots(scope)
	if max(min(first.Load(), second.Load()), received.wholeStateIndex.Load()) > received.appliedIndex.Load() {
		return nil
	}
	return last
}
