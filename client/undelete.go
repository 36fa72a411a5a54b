package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/protocol"
)

// UndeleteOptions configures [Client.Undelete].
type UndeleteOptions struct {
	// Recursive selects every key that starts with the given one, which may then be empty.
	Recursive bool
	// At is the time whose versions become current again. If it is zero, each deleted key gets its newest object,
	// however long ago it was deleted, and other keys stay.
	At time.Time
	// Until protects the keys that have changed after it. At and Recursive require it, so that a repetition of the call
	// reverts no later write. It is compared with the cluster's dates, and must not be in the cluster's future. The call
	// waits until it is 2 s old.
	Until time.Time
	// DeleteNewer adds a delete marker to each key that had a marker at the time At, or whose first version is later. Only
	// cluster version 2 records that a version is the first. That proves nothing if a key of the bucket was erased between
	// At and that version.
	DeleteNewer bool
	// KeepMarkers restores deleted keys by a copy too, so that the history stays complete.
	KeepMarkers bool
	// DryRun reports the steps and changes nothing.
	DryRun bool
	// OnStep, if not nil, is called after each step, in any order and never concurrently. Its error ends the call.
	OnStep func(UndeleteStep) error
}

// UndeleteAction is what [Client.Undelete] does with a key that differs from its earlier state.
type UndeleteAction string

// The actions of [Client.Undelete].
const (
	// UndeleteUnmark removes the delete markers that hide the version, which keeps its ID and date.
	UndeleteUnmark UndeleteAction = "unmark"
	// UndeleteCopy stores a copy of the version, with its ETag, headers and tags, as a new version.
	UndeleteCopy UndeleteAction = "copy"
	// UndeleteDelete adds a delete marker, because of UndeleteOptions.DeleteNewer.
	UndeleteDelete UndeleteAction = "delete"
	// UndeleteSkipNewer leaves a key that has no object from UndeleteOptions.At: there was none, or it has expired.
	UndeleteSkipNewer UndeleteAction = "skip-newer"
	// UndeleteSkipUnknown leaves a key that may have had an object at UndeleteOptions.At. That may have been removed
	// since, which matters only with UndeleteOptions.DeleteNewer, or have been promoted over 16 times since.
	UndeleteSkipUnknown UndeleteAction = "skip-unknown"
	// UndeleteSkipChanged leaves a key that has changed after UndeleteOptions.Until, or since it was listed.
	UndeleteSkipChanged UndeleteAction = "skip-changed"
	// UndeleteSkipUnreadable leaves a key whose version could not be read for a copy.
	UndeleteSkipUnreadable UndeleteAction = "skip-unreadable"
)

// UndeleteStep describes the treatment of one key.
type UndeleteStep struct {
	Action UndeleteAction
	// Object is the version to restore. If there is none, only its Key is set.
	Object ObjectInfo
}

// UndeleteResult adds up the steps of [Client.Undelete].
type UndeleteResult struct {
	KeyCounts   map[UndeleteAction]int
	CopiedBytes int64
}

// Undelete makes earlier versions current again, in a bucket whose versioning is enabled. It removes no version that
// has content, and a concurrent write or delete of a key takes precedence. Keys are restored independently, so the
// result is also valid with an error, and repeating the call with the same options does only the remaining work.
func (c *Client) Undelete(ctx context.Context, bucket, key string, options *UndeleteOptions) (UndeleteResult, error) {
	job := &undeletion{
		UndeleteOptions: getOptions(options), client: c, bucket: bucket,
		result: UndeleteResult{KeyCounts: map[UndeleteAction]int{}},
	}
	if err := job.start(ctx); err != nil {
		return job.result, err
	}
	// Under the caller's token, a repetition would get stored outcomes and aborted uploads.
	err := job.restoreKeys(WithIdempotencyToken(ctx, ""), key)
	if count := job.result.KeyCounts[UndeleteSkipUnreadable]; err == nil && count > 0 && !job.DryRun {
		err = fmt.Errorf("%d keys were not restored: %w", count, ErrUnreadable)
	}
	return job.result, err
}

// undeletion is one call of Undelete.
type undeletion struct {
	UndeleteOptions
	client *Client
	bucket string
	result UndeleteResult
	// precedesBucket means that an earlier bucket of the same name may have had any key at the time At.
	precedesBucket bool
}

func (o *UndeleteOptions) validate() error {
	switch {
	case o.Until.IsZero() && (o.Recursive || !o.At.IsZero()):
		return newErrorf(ErrInvalidArgument,
			"UndeleteOptions.At and Recursive require Until, a time after the last change to revert")
	case o.At.After(o.Until):
		return newErrorf(ErrInvalidArgument, "the time to restore is %s, expected one before %s",
			o.At.UTC().Format(time.RFC3339Nano), o.Until.UTC().Format(time.RFC3339Nano))
	default:
		return nil
	}
}

// start checks the options and the bucket, and returns once no further write can precede u.Until.
func (u *undeletion) start(ctx context.Context) error {
	if err := cmp.Or(u.validate(), validateBucketName(u.bucket)); err != nil {
		return err
	}
	if !u.Until.IsZero() {
		if err := u.client.waitUntilDatesExceed(ctx, u.Until); err != nil {
			return err
		}
	}
	result, err := u.client.querySetting(ctx, &protocol.Query{
		Operation: &protocol.Query_GetBucket{GetBucket: &protocol.GetBucket{Bucket: u.bucket}},
	})
	if err != nil {
		return exportError(err)
	}
	// While versioning is suspended, a copy or a delete marker would destroy the key's null version.
	if versioning := Versioning(result.Buckets[0].Versioning); versioning != VersioningEnabled {
		return newErrorf(ErrVersioningNotEnabled, "versioning of bucket %q is %s", u.bucket, versioning)
	}
	u.precedesBucket = u.At.Before(time.UnixMilli(result.Buckets[0].CreatedUnixMs))
	return nil
}

// restoreKeys records the steps on the caller's goroutine.
func (u *undeletion) restoreKeys(ctx context.Context, key string) error {
	listingContext, stopListing := context.WithCancel(ctx)
	defer stopListing()
	var producer sync.WaitGroup
	var stepErr, callbackErr error
	steps := make(chan UndeleteStep, bulkConcurrency)
	producer.Go(func() {
		defer close(steps)
		stepErr = u.runSteps(ctx, listingContext, key, steps)
	})
	for step := range steps {
		if u.result.KeyCounts[step.Action]++; step.Action == UndeleteCopy {
			u.result.CopiedBytes += step.Object.Size
		}
		if u.OnStep != nil && callbackErr == nil {
			if callbackErr = u.OnStep(step); callbackErr != nil {
				stopListing()
			}
		}
	}
	producer.Wait()
	return cmp.Or(callbackErr, stepErr)
}

// runSteps ends only the listing after a failure. Cancelling the steps in progress would make their outcomes unknown.
func (u *undeletion) runSteps(ctx, listingContext context.Context, key string, steps chan<- UndeleteStep) error {
	group, listingContext := errgroup.WithContext(listingContext)
	group.SetLimit(bulkConcurrency)
	for history, err := range u.listHistories(listingContext, key) {
		if err := cmp.Or(err, listingContext.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			return retryOverloaded(ctx, func() error {
				action, err := u.restoreKey(ctx, history)
				if err == nil && action != "" {
					steps <- UndeleteStep{Action: action, Object: history.getTargetObject()}
				}
				return err
			})
		})
	}
	return group.Wait()
}
