package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// slowCellWait is how long a read of the access keys waits for further cells after the first answer.
const slowCellWait = 50 * time.Millisecond

// revocationWatcher reads the index of the access keys from each of several cells independently, because a revocation
// may have reached only some. It is safe for concurrent use.
type revocationWatcher struct {
	// maxAge is 0 unless the watcher is Client.keyListGuard.
	maxAge time.Duration

	mutex      sync.Mutex
	revokedIDs map[string]bool
	// knownDigest is that of an index whose revocations are in revokedIDs.
	knownDigest []byte
	// latestPolls holds the last poll of each cell that has started.
	latestPolls map[*cellClient]*keyPoll
	// unreportedPolls is not nil while revokedIDs has entries that removeRevoked has not applied. It holds the polls that
	// have succeeded since.
	unreportedPolls []*keyPoll
}

// keyPoll is one read of a cell's index. result and err are set once done is closed.
type keyPoll struct {
	cell      *cellClient
	startTime time.Time
	done      chan struct{}
	result    *protocol.QueryResult
	err       error
}

// pollCells starts a poll of every cell, and returns a successful one of a cell that has all settings. The index omits
// its entries if it has knownDigest. The other polls continue.
func (w *revocationWatcher) pollCells(ctx context.Context, cells *cellMap, knownDigest []byte) (*keyPoll, error) {
	results := make(chan *keyPoll, len(cells.Cells))
	w.mutex.Lock()
	w.knownDigest = knownDigest
	isAwaited, isOwner := map[*cellClient]bool{}, map[*cellClient]bool{}
	for _, cell := range cells.Cells {
		if w.startPoll(cell.State, results); !cell.Router.IsSuspected() {
			isAwaited[cell.State] = true
		}
	}
	w.mutex.Unlock()
	for _, cell := range cells.ListOwners() {
		isOwner[cell.State] = true
	}
	var source *keyPoll
	var failure error
	var slowCellTimer <-chan time.Time
	for range cells.Cells {
		select {
		case poll := <-results:
			delete(isAwaited, poll.cell)
			if failure = cmp.Or(failure, poll.err); poll.err == nil && source == nil && isOwner[poll.cell] {
				source, slowCellTimer = poll, time.After(slowCellWait)
			}
		case <-slowCellTimer:
			return source, nil
		case <-ctx.Done():
			return nil, protocol.WithoutEffect(cmp.Or(failure, async.GetContextError(ctx)))
		}
		if source != nil && len(isAwaited) == 0 {
			return source, nil
		}
	}
	return nil, failure
}

// startPoll sends the finished poll to results, unless that is nil. It requires w.mutex.
func (w *revocationWatcher) startPoll(cell *cellClient, results chan<- *keyPoll) *keyPoll {
	poll := &keyPoll{cell: cell, startTime: time.Now(), done: make(chan struct{})}
	w.latestPolls[cell] = poll
	query := newKeyIndexQuery(w.knownDigest)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), protocol.AccessKeyRefreshTimeout)
		defer cancel()
		if poll.result, poll.err = cell.sendQuery(ctx, query); poll.err == nil {
			w.recordPoll(poll)
		}
		if close(poll.done); results != nil {
			results <- poll
		}
	}()
	return poll
}

func newKeyIndexQuery(knownDigest []byte) *protocol.Query {
	return &protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: &protocol.ListAccessKeys{
		Page: &protocol.Page{}, PrefersIndex: true, KnownIndexDigest: knownDigest,
	}}}
}

// recordPoll takes the revocations of a successful poll. Its cell counts as fresh once the caller has seen them all.
func (w *revocationWatcher) recordPoll(poll *keyPoll) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	knownCount := len(w.revokedIDs)
	for _, id := range poll.result.GetAccessKeyIndex().GetRevokedIds() {
		w.revokedIDs[id] = true
	}
	if len(w.revokedIDs) == knownCount && w.unreportedPolls == nil {
		w.markFresh(poll)
		return
	}
	w.unreportedPolls = append(slices.DeleteFunc(w.unreportedPolls, func(other *keyPoll) bool {
		return other.cell == poll.cell
	}), poll)
}

// markFresh requires w.mutex.
func (w *revocationWatcher) markFresh(poll *keyPoll) {
	if last := poll.cell.keyListTime.Load(); w.maxAge > 0 && (last == nil || last.Before(poll.startTime)) {
		poll.cell.keyListTime.Store(new(poll.startTime))
	}
}

// removeRevoked returns keys without those that any cell has ever reported as revoked. It returns previous, its last
// result, if nothing has changed since.
func (w *revocationWatcher) removeRevoked(keys, previous []AccessKey, haveKeysChanged bool) []AccessKey {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !haveKeysChanged && w.unreportedPolls == nil {
		return previous
	}
	for _, poll := range w.unreportedPolls {
		w.markFresh(poll)
	}
	if w.unreportedPolls = nil; len(w.revokedIDs) == 0 {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key AccessKey) bool { return w.revokedIDs[key.ID] })
}

// waitForFreshList returns nil once the revocations of cell have been read and reported within w.maxAge.
func (w *revocationWatcher) waitForFreshList(ctx context.Context, cell *cellClient) error {
	isFresh := func() bool {
		listTime := cell.keyListTime.Load()
		return listTime != nil && time.Since(*listTime) < w.maxAge
	}
	if isFresh() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.AccessKeyRefreshTimeout)
	defer cancel()
	cause := "they have changed"
	// The poll in progress may be about to time out, so a second one gets the remaining time.
	for range 2 {
		poll := w.joinPoll(cell)
		select {
		case <-poll.done:
		case <-ctx.Done():
			return protocol.Errorf(protocol.Code_UNAVAILABLE, "the key's cell has not answered for over %v", w.maxAge)
		}
		if isFresh() {
			return nil
		} else if poll.err != nil {
			cause = poll.err.Error()
		}
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "the access keys of the key's cell are over %v old: %s",
		w.maxAge, cause)
}

// joinPoll returns a poll of cell that is in progress.
func (w *revocationWatcher) joinPoll(cell *cellClient) *keyPoll {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if poll := w.latestPolls[cell]; poll != nil {
		select {
		case <-poll.done:
		default:
			return poll
		}
	}
	return w.startPoll(cell, nil)
}
