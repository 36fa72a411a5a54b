package cluster

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// syncMark waits for a heartbeat's reply for markPollCount times markPollInterval.
const (
	markPollInterval = 10 * time.Millisecond
	markPollCount    = 20
)

var markFile = statefile.File[storedMark]{Name: "mark", FormatVersion: 1, OptionalBytes: 8}

// storedMark is the content of markFile. Its zero value means no mark.
type storedMark struct {
	ClusterID     protocol.ClusterID
	TermID, Index uint64
	Signature     uint64
}

// knownHistory is what the volume has last heard from a leader whose state contained its mark (R20).
type knownHistory struct {
	// mark is nil until the volume has one of its own cluster.
	mark      *protocol.Mark
	signature uint64
	voters    []string
	// rootKeyHash is the cluster's, or 0 if the leader has named none.
	rootKeyHash uint64
	// isLost means that the volume may have had a mark before its start.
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

// observeCommits takes the mark of request, which may be nil, if that implies the present one.
func (h *knownHistory) observeCommits(request *protocol.DecisionsRequest) {
	if h.compareMark(request.GetMark()) == loghistory.Ahead {
		h.published.Store(request)
	}
}

func newKnownHistory(state StoredState, clusterID protocol.ClusterID) *knownHistory {
	stored := state.mark
	if stored.ClusterID != clusterID || stored.TermID == 0 {
		return &knownHistory{isLost: state.hasNoMarkFile && state.isRaised && state.identity.ClusterID == clusterID}
	}
	mark := &protocol.Mark{ClusterId: clusterID, TermId: stored.TermID, Index: stored.Index}
	return &knownHistory{mark: mark, signature: stored.Signature}
}

// readMark returns no mark if the file is missing or damaged. The other volumes' marks still reveal a rollback.
func readMark(directory statefile.Directory) (mark storedMark, isMissing bool, err error) {
	mark, err = markFile.Read(directory)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return storedMark{}, true, nil
	}
	return mark, false, err
}

// markTracker holds the volume's knownHistory, and keeps its mark durable.
type markTracker struct {
	directory statefile.Directory
	logger    *slog.Logger
	history   atomic.Pointer[knownHistory]
	changes   async.Signal
	// lock guards durableMark and its file.
	lock        *semaphore.Weighted
	durableMark storedMark
}

func newMarkTracker(config Config, stored StoredState, clusterID protocol.ClusterID) *markTracker {
	tracker := &markTracker{
		directory: config.Directory, logger: config.Logger, changes: async.NewSignal(),
		lock: semaphore.NewWeighted(1), durableMark: stored.mark,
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
	mark, signature := t.history.Load().getLatestMark()
	next := storedMark{
		ClusterID: mark.GetClusterId(), TermID: mark.GetTermId(), Index: mark.GetIndex(), Signature: signature,
	}
	if next == t.durableMark {
		return nil
	}
	err := markFile.Write(t.directory, next)
	if err == nil {
		t.durableMark = next
	}
	return err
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
		history.observeCommits(request)
		if history.compareMark(request.Mark) == loghistory.Contained {
			return t.writeMark(ctx)
		}
		if history.isLost {
			break // It gets no mark until the leader has checked those of all other volumes.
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
