package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// DeleteAllVersionsOptions configures [Client.DeleteAllVersions].
type DeleteAllVersionsOptions struct {
	// Recursive selects every key that starts with the given one, which may then be empty.
	Recursive bool
	// DryRun counts the versions and changes nothing.
	DryRun bool
	// OnProgress, if not nil, receives the number of versions and delete markers that have been listed.
	OnProgress func(count int)
	// BypassGovernance is as in DeleteOptions.
	BypassGovernance bool
	// OnLocked, if not nil, receives each version that Object Lock has kept, one call at a time. With DryRun, that is
	// decided from the listed lock and this machine's clock.
	OnLocked func(ObjectInfo)
}

// VersionCounts describes a set of versions.
type VersionCounts struct {
	ObjectCount, DeleteMarkerCount int
	Bytes                          int64
}

// DeleteAllVersions permanently deletes every version and delete marker of key, in any bucket. Versions that are
// written during the call may remain. No earlier version becomes current meanwhile, also if the call fails. The result
// counts the acknowledged deletes, and repeating the call does the remaining ones.
//
// A version that Object Lock protects remains, and so does the latest version of its key, whose removal could expose
// it. The call deletes all others, and then fails with [ErrLocked] unless it is a DryRun.
func (c *Client) DeleteAllVersions(
	ctx context.Context, bucket, key string, options *DeleteAllVersionsOptions,
) (VersionCounts, error) {
	if !getOptions(options).DryRun {
		if err := c.WaitForPendingPuts(ctx, bucket, key); err != nil {
			return VersionCounts{}, err
		}
	}
	// A failure ends only the listing. Cancelling the deletes in progress would make their outcomes unknown.
	group, listingContext := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	job := versionDeletion{DeleteAllVersionsOptions: getOptions(options), client: c, bucket: bucket, group: group}
	listingErr := job.startDeletes(WithIdempotencyToken(ctx, ""), listingContext, key)
	err := cmp.Or(group.Wait(), listingErr)
	if err == nil && job.lockedCount > 0 && !job.DryRun {
		err = fmt.Errorf("%d protected versions and the latest versions of their keys remain: %w",
			job.lockedCount, job.firstLockErr)
	}
	return job.counts, err
}

// versionDeletion is one call of DeleteAllVersions.
type versionDeletion struct {
	DeleteAllVersionsOptions
	client *Client
	bucket string
	group  *errgroup.Group

	mutex        sync.Mutex
	counts       VersionCounts
	lockedCount  int
	firstLockErr error
}

// keyDeletion delays the delete of a key's latest version until its other versions are gone.
type keyDeletion struct {
	latest            ObjectInfo
	noncurrentDeletes sync.WaitGroup
	hasFailed         atomic.Bool
	listedCount       int
	// postponed holds, by their index in the listing, the versions that may have become current since. It is guarded
	// by versionDeletion.mutex.
	postponed map[int]ObjectInfo
}

func (d *versionDeletion) startDeletes(ctx, listingContext context.Context, key string) error {
	var current *keyDeletion
	listedCount := 0
	for version, err := range d.client.listSelectedVersions(listingContext, d.bucket, key, d.Recursive) {
		if err := cmp.Or(err, listingContext.Err()); err != nil {
			return err
		}
		if current != nil && version.Key == current.latest.Key {
			d.startNoncurrentDelete(ctx, current, version.ObjectInfo)
		} else {
			d.startLatestDelete(ctx, current)
			current = &keyDeletion{latest: version.ObjectInfo, postponed: map[int]ObjectInfo{}}
		}
		if listedCount++; d.OnProgress != nil {
			d.OnProgress(listedCount)
		}
	}
	d.startLatestDelete(ctx, current)
	return nil
}

func (d *versionDeletion) startNoncurrentDelete(ctx context.Context, key *keyDeletion, version ObjectInfo) {
	index := key.listedCount
	key.listedCount++
	key.noncurrentDeletes.Add(1)
	d.group.Go(func() error {
		defer key.noncurrentDeletes.Done()
		err := d.deleteVersion(ctx, version, Condition{IfLatestVersion: key.latest.Version})
		if errors.Is(err, ErrPreconditionFailed) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			key.postponed[index] = version
			return nil
		} else if err != nil {
			key.hasFailed.Store(true)
		}
		return ignoreLocked(err)
	})
}

// startLatestDelete accepts a nil key.
func (d *versionDeletion) startLatestDelete(ctx context.Context, key *keyDeletion) {
	if key == nil {
		return
	}
	d.group.Go(func() error {
		if key.noncurrentDeletes.Wait(); key.hasFailed.Load() {
			return nil // The failed delete returns its error to the group, or has recorded its lock.
		}
		// One at a time and oldest first, a delete has no earlier version to expose.
		key.postponed[-1] = key.latest
		for _, index := range slices.Backward(slices.Sorted(maps.Keys(key.postponed))) {
			err := d.deleteVersion(ctx, key.postponed[index], Condition{})
			if err != nil && !errors.Is(err, ErrPreconditionFailed) {
				return ignoreLocked(err)
			}
		}
		return nil
	})
}

// sendDelete also fails with ErrPreconditionFailed for a null version that is gone. Its ID may name a later write.
func (d *versionDeletion) sendDelete(ctx context.Context, version ObjectInfo, condition Condition) error {
	options := &DeleteOptions{VersionID: version.VersionID, Condition: condition, BypassGovernance: d.BypassGovernance}
	if version.VersionID == NullVersionID {
		if version.Version != unknownVersion {
			options.Condition.IfVersion = version.Version
		} else {
			options.IfUnversioned = true
		}
	}
	err := retryOverloaded(ctx, func() error { return d.client.Delete(ctx, d.bucket, version.Key, options) })
	if errors.Is(err, ErrBucketVersioned) { // It matches ErrPreconditionFailed, but the version may still exist.
		return newErrorf(ErrUnavailable, "versioning began after key %q was listed: repeat the deletion", version.Key)
	}
	return err
}

func (d *versionDeletion) deleteVersion(ctx context.Context, version ObjectInfo, condition Condition) error {
	var err error
	if d.DryRun {
		err = d.predictRefusal(version.Lock)
	} else {
		err = d.sendDelete(ctx, version, condition)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if errors.Is(err, ErrLocked) {
		d.lockedCount, d.firstLockErr = d.lockedCount+1, cmp.Or(d.firstLockErr, err)
		if d.OnLocked != nil {
			d.OnLocked(version)
		}
	}
	if err != nil {
		return err
	}
	if d.counts.Bytes += version.Size; version.IsDeleteMarker {
		d.counts.DeleteMarkerCount++
	} else {
		d.counts.ObjectCount++
	}
	return nil
}

func (d *versionDeletion) predictRefusal(lock ObjectLock) error {
	if d.BypassGovernance && lock.Retention.Mode == RetentionGovernance {
		lock.Retention = Retention{}
	}
	if lock.IsProtected(time.Now()) {
		return ErrLocked
	}
	return nil
}

// ignoreLocked lets the deletes of other versions continue.
func ignoreLocked(err error) error {
	if errors.Is(err, ErrLocked) {
		return nil
	}
	return err
}
