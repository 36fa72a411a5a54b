package consensus

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// copyBatchBytes is the size of one read of the log.
	copyBatchBytes = 2 << 20
	// copyBytesPerSecond keeps a member that catches up from saturating the disk and network of its source.
	copyBytesPerSecond = 128 << 20
	copyCallTimeout    = 5 * time.Second
)

var (
	errSourceCompacted = errors.New("the source no longer holds the requested entries")
	errSourceBehind    = errors.New("the log of the source is behind the local one")
)

// entryBatch is a part of a source's log, with the state of that log.
type entryBatch struct {
	*consensuspb.FetchEntriesResponse
	entries []*raftpb.Entry
}

func (b entryBatch) getEndPosition() *consensuspb.LogPosition {
	last := b.entries[len(b.entries)-1]
	return &consensuspb.LogPosition{Term: last.GetTerm(), Index: last.GetIndex()}
}

func newCopyLimiter() *rate.Limiter {
	return rate.NewLimiter(copyBytesPerSecond, rpc.MaxPayloadBytes)
}

// fetchPayload makes one rate-limited call to source. The caller releases the payload. Errors are retryable.
func fetchPayload[Request, Response rpc.Message](
	ctx context.Context, j *joiner, method rpc.Method[Request, Response], source string, request Request,
) (Response, *buffer.Buffer, error) {
	callContext, cancel := context.WithTimeout(ctx, copyCallTimeout)
	defer cancel()
	response, payload, err := method.CallWithPayload(callContext,
		j.config.Client.GetPeer(source).WithReplySize(copyBatchBytes), request, nil)
	if err == nil {
		j.metrics.copiedBytes.Add(float64(payload.Len()))
		err = j.limiter.WaitN(ctx, payload.Len())
	}
	if err != nil {
		payload.Release()
		return response, nil, retryableError{err}
	}
	return response, payload, nil
}

// listSources returns the members whose log is not behind the local one, longest log first.
func (j *joiner) listSources(received reports) []string {
	last := getLastPosition(j.log.GetState())
	sources := slices.DeleteFunc(slices.Collect(maps.Keys(received)), func(address string) bool {
		return received[address].GetLast().GetIndex() == 0 || received[address].Last.IsBehind(last)
	})
	slices.SortFunc(sources, func(first, second string) int {
		return cmp.Or(received[second].Last.Compare(received[first].Last), cmp.Compare(first, second))
	})
	return sources
}

// preferFollowers orders sources so as to spare the leader. The order of the followers is fixed, so that an interrupted
// checkpoint resumes from the same source.
func preferFollowers(sources []string, received reports) []string {
	var followers, others []string
	for _, source := range sources {
		if received[source].IsFollowing {
			followers = append(followers, source)
		} else {
			others = append(others, source)
		}
	}
	slices.Sort(followers)
	return append(followers, others...)
}

// copyFromAnyMember copies the bulk of what is missing.
func (j *joiner) copyFromAnyMember(ctx context.Context, received reports) (err error) {
	for _, source := range preferFollowers(j.listSources(received), received) {
		if err = j.checkCopyError(received, source, j.copyLog(ctx, source)); !isRetryable(err) {
			break
		}
	}
	return err
}

// copyThrough copies until the log has reached target, which its sources may still be syncing.
func (j *joiner) copyThrough(ctx context.Context, received reports, target *consensuspb.LogPosition) error {
	isReached := func() bool { return !getLastPosition(j.log.GetState()).IsBehind(target) }
	deadline := time.Now().Add(quorum.SyncTimeout)
	return pollUntil(ctx, func() (bool, error) {
		for _, source := range j.listSources(received) {
			if isReached() {
				break
			}
			if err := j.copyLog(ctx, source); err != nil && !isRetryable(err) {
				return false, err
			}
		}
		if !isReached() && time.Now().After(deadline) {
			return false, newRetryableError("no reachable coordinator provides %s, which may be committed",
				target.Describe())
		}
		return isReached(), nil
	})
}

// copyLog makes the local log equal to that of source, uncommitted entries included, and applies what is committed.
func (j *joiner) copyLog(ctx context.Context, source string) error {
	for {
		if err := j.copyEntries(ctx, source); !errors.Is(err, errSourceCompacted) {
			return err
		}
		if err := j.checkStateIsReplaceable(ctx); err != nil {
			return err
		}
		if err := j.copyCheckpoint(ctx, source); err != nil {
			return err
		}
	}
}

// copyEntries is copyLog without checkpoints. It fetches one batch, syncs another and applies a third at the same time,
// because a member under load gains on its source only by the rate at which it exceeds the leader's.
func (j *joiner) copyEntries(ctx context.Context, source string) error {
	stageContext, stopStages := context.WithCancel(ctx)
	fetched, stored := make(chan entryBatch), make(chan struct{})
	var fetchError, storeError, applyError error
	var stages sync.WaitGroup
	stages.Go(func() {
		defer close(fetched)
		fetchError = j.fetchBatches(stageContext, source, fetched)
	})
	stages.Go(func() {
		defer close(stored)
		storeError = j.storeBatches(stageContext, fetched, stored)
	})
	for range stored {
		if applyError = j.replayLog(ctx); applyError != nil {
			break
		}
	}
	stopStages()
	stages.Wait()
	// A stage that ends early cancels its predecessors, so the error of the last stage is the cause.
	if err := cmp.Or(applyError, storeError, fetchError); !errors.Is(err, errSourceBehind) {
		return err
	}
	return nil
}

// fetchBatches sends the entries that follow the applied one to fetched, until it reaches the end of the log of source.
func (j *joiner) fetchBatches(ctx context.Context, source string, fetched chan<- entryBatch) error {
	previous := j.applier.getState().getPosition()
	for previousEntry := j.readEntry(previous.Index); ; {
		batch, err := j.fetchBatch(ctx, source, previous, previousEntry)
		if err != nil {
			return err
		}
		if err := send(ctx, fetched, batch); err != nil || len(batch.entries) == 0 {
			return err
		}
		if previous = batch.getEndPosition(); previous.Index >= batch.Last.GetIndex() {
			return nil
		}
		previousEntry = batch.entries[len(batch.entries)-1]
	}
}

func (j *joiner) storeBatches(ctx context.Context, fetched <-chan entryBatch, stored chan<- struct{}) error {
	for batch := range fetched {
		switch {
		case batch.Last.IsBehind(getLastPosition(j.log.GetState())):
			// Only a log that would win an election against the local one may overwrite it.
			return errSourceBehind
		case batch.HasDiverged:
			return errSourceDiverged
		case batch.IsCompacted:
			return errSourceCompacted
		case len(batch.entries) == 0:
			return nil
		}
		err := j.storeEntries(ctx, batch.entries, batch.Last.GetTerm(), min(batch.CommitIndex, batch.getEndPosition().Index))
		if err != nil {
			return err
		}
		if err := send(ctx, stored, struct{}{}); err != nil {
			return err
		}
	}
	return nil
}

func (j *joiner) fetchBatch(
	ctx context.Context, source string, previous *consensuspb.LogPosition, previousEntry *raftpb.Entry,
) (entryBatch, error) {
	request := &consensuspb.FetchEntriesRequest{
		ClusterId: j.getClusterID(), Previous: previous, CheckpointId: j.checkpointID,
		PreviousEntry: newEntryDigest(previousEntry),
	}
	response, payload, err := fetchPayload(ctx, j, consensuspb.MethodFetchEntries, source, request)
	if err != nil {
		return entryBatch{}, err
	}
	defer payload.Release()
	var message raftpb.Message
	if err := proto.Unmarshal(payload.Bytes(), &message); err != nil {
		return entryBatch{}, newRetryableError("decode entries from %s: %w", source, err)
	}
	return entryBatch{response, message.Entries}, nil
}

// storeEntries has the effect of an append message from the leader of term.
func (j *joiner) storeEntries(ctx context.Context, entries []*raftpb.Entry, term, commitIndex uint64) error {
	var duplicate *raftpb.Entry
	for len(entries) > 0 && j.log.HasEntry(entries[0].GetIndex(), entries[0].GetTerm()) {
		duplicate, entries = entries[0], entries[1:]
	}
	if duplicate != nil && contradictsDigest(j.readEntry(duplicate.GetIndex()), newEntryDigest(duplicate)) {
		return errSourceDiverged
	}
	j.applier.prefetchEntries(entries)
	return j.logLock.run(ctx, func() error {
		stored := j.log.GetState().HardState
		state := withMinTerm(stored, term)
		state.Commit = max(state.Commit, commitIndex)
		if len(entries) == 0 && state == stored {
			return nil
		}
		return j.log.Append(state, entries)
	})
}
