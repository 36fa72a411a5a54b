package cluster

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
)

// syncMark waits for a heartbeat's reply for markPollCount times markPollInterval.
const (
	markPollInterval = 10 * time.Millisecond
	markPollCount    = 20
)

// knownHistory is what the volume has last heard from a leader whose state contained its mark (R20).
type knownHistory struct {
	// mark is nil until the volume has one of its own cluster.
	mark      *protocol.Mark
	signature uint64
	voters    []string
	// rootKeyHash is the cluster's, or 0 if the leader has named none.
	rootKeyHash uint64
	// isLost means that the volume may have had a later mark before its start.
	isLost bool
	// published, the only field that changes, is the latest batch of commits whose mark is later in the same term.
	published atomic.Pointer[protocol.DecisionsRequest]
}

// getLatestMark returns the mark that the volume sends and stores.
func (h *knownHistory) getLatestMark() (mark *protocol.Mark, signature uint64) {
	if published := h.published.Load(); published != nil {
		return published.Mark, published.MarkSignature
	}
	return h.mark, h.signature
}

// compareMark returns the relation of other, which may be nil, to the latest mark.
func (h *knownHistory) compareMark(other *protocol.Mark) loghistory.Relation {
	mark, _ := h.getLatestMark()
	return loghistory.Compare(loghistory.History{Last: mark.ToEntry()}, other.ToEntry())
}

// observeCommits takes the mark of request, which may be nil, if that implies the present one. It need not
// imply a lost one.
func (h *knownHistory) observeCommits(request *protocol.DecisionsRequest) {
	if !h.isLost && h.compareMark(request.GetMark()) == loghistory.Ahead {
		h.published.Store(request)
	}
}

func newKnownHistory(state StoredState, clusterID protocol.ClusterID) *knownHistory {
	history := &knownHistory{isLost: state.isMarkIncomplete && state.isRaised && state.identity.ClusterID == clusterID}
	if stored := state.mark; stored.ClusterID == clusterID && stored.TermID != 0 {
		history.mark = &protocol.Mark{ClusterId: clusterID, TermId: stored.TermID, Index: stored.Index}
		history.signature = stored.Signature
	}
	return history
}

// markTracker holds the volume's knownHistory, and keeps its mark durable.
type markTracker struct {
	logger  *slog.Logger
	history atomic.Pointer[knownHistory]
	changes async.Signal
	// lock guards file.
	lock *semaphore.Weighted
	file *markFile
}

func newMarkTracker(config Config, stored StoredState, clusterID protocol.ClusterID) *markTracker {
	tracker := &markTracker{
		logger: config.Logger, changes: async.NewSignal(), lock: semaphore.NewWeighted(1),
		file: newMarkFile(config.Directory, stored),
	}
	tracker.history.Store(newKnownHistory(stored, clusterID))
	return tracker
}

func (t *markTracker) getHistory() *knownHistory {
	return t.history.Load()
}

// advanceHistory takes the mark and the voters from the response to a heartbeat that carried the mark of sent. The
// leader has checked only that mark, so the response is ignored if another has replaced it since.
func (t *markTracker) advanceHistory(sent *knownHistory, response *protocol.HeartbeatResponse) {
	if len(response.VoterAddresses) == 0 {
		return
	}
	next := &knownHistory{mark: sent.mark, signature: sent.signature, voters: response.VoterAddresses}
	next.rootKeyHash = response.RootKeyHash
	if response.Mark != nil {
		next.mark, next.signature = response.Mark, response.MarkSignature
	}
	if t.history.CompareAndSwap(sent, next) && response.Mark != nil {
		next.observeCommits(sent.published.Load())
		t.changes.Notify()
	}
}

// runWriter keeps the mark durable. It is apart from the heartbeats, which a slow disk must not delay.
func (t *markTracker) runWriter(ctx context.Context) {
	for isFailing := false; ; {
		select {
		case <-t.changes:
		case <-ctx.Done():
			return
		}
		err := t.writeMark(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			t.logger.Warn("mark was not recorded", "error", err)
		}
		isFailing = err != nil
	}
}

// writeMark makes the current mark durable.
func (t *markTracker) writeMark(ctx context.Context) error {
	if err := t.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.lock.Release(1)
	history := t.history.Load()
	if history.isLost {
		return nil // An intact file would hide the loss from the next start.
	}
	mark, signature := history.getLatestMark()
	return t.file.write(storedMark{
		ClusterID: mark.GetClusterId(), TermID: mark.GetTermId(), Index: mark.GetIndex(), Signature: signature,
	})
}

// reset durably forgets the history.
func (t *markTracker) reset(ctx context.Context) error {
	t.history.Store(&knownHistory{})
	return t.writeMark(ctx)
}

// syncMark returns once the mark of request, or a later one of its term, is durable. It requests a heartbeat for
// the first mark of a term, because the leader must check the previous one.
func (t *markTracker) syncMark(ctx context.Context, request *protocol.DecisionsRequest, requestHeartbeat func()) error {
	for pollCount := range markPollCount {
		history := t.history.Load()
		if history.isLost {
			break // It gets no mark until the leader has checked those of all other volumes.
		}
		history.observeCommits(request)
		if history.compareMark(request.Mark) == loghistory.Contained {
			return t.writeMark(ctx)
		}
		if pollCount == 0 {
			requestHeartbeat()
		}
		if !async.Sleep(ctx, markPollInterval) {
			break
		}
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "the volume has no mark of term ID %016x",
		request.Mark.GetTermId())
}
