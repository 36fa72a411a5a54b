package volume

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
)

// handleSyncMark waits for a heartbeat's reply for markPollCount times markPollInterval.
const (
	markPollInterval = 10 * time.Millisecond
	markPollCount    = 20
)

var markFile = stateFile[storedMark]{name: "mark", formatVersion: 1, optionalBytes: 8}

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

// observeCommits takes the mark of request, which may be nil, if that implies the present one.
func (h *knownHistory) observeCommits(request *protocol.DecisionsRequest) {
	mark, _ := h.getLatestMark()
	if next := request.GetMark(); mark != nil && next.GetTermId() == mark.TermId && next.GetIndex() > mark.Index {
		h.published.Store(request)
	}
}

func newKnownHistory(state storedState, clusterID protocol.ClusterID) *knownHistory {
	stored := state.mark
	if stored.ClusterID != clusterID || stored.TermID == 0 {
		return &knownHistory{isLost: state.hasNoMarkFile && state.isRaised && state.identity.ClusterID == clusterID}
	}
	mark := &protocol.Mark{ClusterId: clusterID, TermId: stored.TermID, Index: stored.Index}
	return &knownHistory{mark: mark, signature: stored.Signature}
}

// readMark returns no mark if the file is missing or damaged. The other volumes' marks still reveal a rollback.
func readMark(fs vfs.FS, directory string) (mark storedMark, isMissing bool, err error) {
	mark, err = markFile.read(fs, directory)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return storedMark{}, true, nil
	}
	return mark, false, err
}

// advanceHistory takes the mark and the voters from the response to a heartbeat that carried the mark of sent. The
// leader has checked only that mark, so the response is ignored if another has replaced it since.
func (v *volume) advanceHistory(sent *knownHistory, response *protocol.HeartbeatResponse) {
	if len(response.VoterAddresses) == 0 {
		return
	}
	next := &knownHistory{mark: sent.mark, signature: sent.signature, voters: response.VoterAddresses}
	next.rootKeyHash = response.RootKeyHash
	if response.Mark != nil {
		next.mark, next.signature = response.Mark, response.MarkSignature
	}
	if v.history.CompareAndSwap(sent, next) && response.Mark != nil {
		next.observeCommits(sent.published.Load())
		v.markChanges.Notify()
	}
}

// runMarkWriter keeps the mark durable. It is apart from the heartbeats, which a slow disk must not delay.
func (v *volume) runMarkWriter(ctx context.Context) {
	for isFailing := false; ; {
		select {
		case <-v.markChanges:
		case <-ctx.Done():
			return
		}
		err := v.writeMark(ctx)
		if err != nil && !isFailing && ctx.Err() == nil {
			v.logger.Warn("mark was not recorded", "error", err)
		}
		isFailing = err != nil
	}
}

// writeMark makes the current mark durable.
func (v *volume) writeMark(ctx context.Context) error {
	if err := v.markLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.markLock.Release(1)
	mark, signature := v.history.Load().getLatestMark()
	next := storedMark{
		ClusterID: mark.GetClusterId(), TermID: mark.GetTermId(), Index: mark.GetIndex(), Signature: signature,
	}
	if next == v.durableMark {
		return nil
	}
	err := markFile.write(v.config.FS, v.config.DataDirectory, next)
	if err == nil {
		v.durableMark = next
	}
	return err
}

// handleSyncMark returns once the mark of request, or a later one of its term, is durable. It requests a heartbeat for
// the first mark of a term, because the leader must check the previous one.
func (v *volume) handleSyncMark(ctx context.Context, request *protocol.DecisionsRequest) (*protocol.Empty, error) {
	if _, err := v.admitRequest(request, accessMaintain); err != nil {
		return nil, err
	}
	for pollCount := range markPollCount {
		history := v.history.Load()
		history.observeCommits(request)
		if mark, _ := history.getLatestMark(); mark.GetTermId() == request.Mark.GetTermId() &&
			mark.GetIndex() >= request.Mark.GetIndex() {
			return &protocol.Empty{}, v.writeMark(ctx)
		}
		if history.isLost {
			break // It gets no mark until the leader has checked those of all other volumes.
		}
		if pollCount == 0 {
			v.heartbeatRequests.Notify()
		}
		if !async.Sleep(ctx, markPollInterval) {
			break
		}
	}
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "the volume has no mark of term ID %016x",
		request.Mark.GetTermId())
}

// forgetHistory lets a dismissed volume follow metadata that lacks what the volume has seen. That metadata calls the
// newer replicas dead, so all replicas are retained first, as in a move to a restored cluster.
func (v *volume) forgetHistory(ctx context.Context, lastID protocol.TransactionID) error {
	if err := v.retainReplicas(lastID); err != nil {
		return err
	}
	if err := v.resetDeletions(ctx); err != nil {
		return err
	}
	if err := v.replaceMembership(ctx, &protocol.Membership{}); err != nil {
		return err
	}
	v.history.Store(&knownHistory{})
	return v.writeMark(ctx)
}
