package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A delete takes several round trips and two syncs, which concurrent deletes share, so their concurrency determines the
// rate of DeleteObjects (journal/bulk-deletes.md).
const (
	// maxBulkDeletesPerKey bounds the total weight of the running deletes of an access key's DeleteObjects requests.
	maxBulkDeletesPerKey = 1024
	// maxBulkDeleteWeight is the weight of every delete while other access keys are active (R24).
	maxBulkDeleteWeight = 16
)

var errEarlierDeleteFailed = fmt.Errorf(
	"%w: an earlier delete of the same access key has failed", client.ErrUnavailable)

// runDeletes calls runDelete concurrently with each index of keys, and returns one error or nil for each. A server
// error fails the whole request instead, because clients retry a failed request but not a failed entry.
func (s *keyShare) runDeletes(ctx context.Context, keys []string, runDelete func(index int) error) ([]error, error) {
	entryCounts := make(map[string]int64, len(keys))
	for _, key := range keys {
		entryCounts[key]++
	}
	// A failure prevents further deletes. Cancelling those in progress would make their outcomes unknown.
	startContext, stop := context.WithCancel(ctx)
	defer stop()
	var failure error
	var failureOnce sync.Once
	fail := func(err error) { failureOnce.Do(func() { failure = err; stop() }) }

	entryErrors := make([]error, len(keys))
	var mayHaveDeleted atomic.Bool
	var deletes sync.WaitGroup
	for index, key := range keys {
		weight := s.computeDeleteWeight(entryCounts[key])
		if err := s.acquireDeleteWeight(startContext, weight); err != nil {
			fail(err)
			break
		}
		deletes.Go(func() {
			defer s.bulkDeletes.Release(weight)
			startTime := time.Now()
			err := runDelete(index)
			if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
				mayHaveDeleted.Store(true)
			}
			if err == nil || !translateError(err).Code.IsServerError() {
				entryErrors[index] = err
			} else if fail(err); time.Since(startTime) >= protocol.PendingCallTimeout {
				s.failedBulkDeleteCount.Add(1)
			}
		})
	}
	if deletes.Wait(); failure != nil && mayHaveDeleted.Load() {
		failure = newPartialDeleteError(failure)
	}
	return entryErrors, failure
}

// computeDeleteWeight returns the weight of a delete whose request has entryCount entries for its key. At most 128
// deletes of one key then run at a time, which is half of what the client admits.
func (s *keyShare) computeDeleteWeight(entryCount int64) int64 {
	if s.caller.HasRivals() {
		return maxBulkDeleteWeight
	}
	return min(entryCount, maxBulkDeleteWeight)
}

// acquireDeleteWeight fails if the cluster fails another delete during the wait, so that the queued deletes do not each
// wait for their own timeout in turn.
func (s *keyShare) acquireDeleteWeight(ctx context.Context, weight int64) error {
	failedCount := s.failedBulkDeleteCount.Load()
	if err := s.bulkDeletes.Acquire(ctx, weight); err != nil {
		return err
	}
	if s.failedBulkDeleteCount.Load() != failedCount {
		s.bulkDeletes.Release(weight)
		return errEarlierDeleteFailed
	}
	return nil
}

// newPartialDeleteError hides the code of cause, such as an overload, which would claim that the request had no effect.
func newPartialDeleteError(cause error) error {
	return fmt.Errorf("%w for some of the keys: %s", client.ErrOutcomeUnknown, cause.Error())
}
