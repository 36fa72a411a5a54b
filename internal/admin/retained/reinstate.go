package retained

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Reinstatement is a checked list of recovered objects that return to their keys.
type Reinstatement struct {
	ObjectCount int `json:"object_count"`
	// ReplacedCount is the number of them whose key has a version, which they replace.
	ReplacedCount int `json:"replaced_count"`
	// IsForced, which the caller sets, permits replacing a current null version whose content still exists.
	IsForced bool `json:"-"`

	entries []Entry
}

// NewReinstatement refuses a list that does not name exactly one content per key.
func NewReinstatement(entries []Entry) (*Reinstatement, error) {
	plan, listed := &Reinstatement{}, map[objectName]Entry{}
	for _, entry := range entries {
		name := entry.getName()
		if entry.RecoveredKey == "" {
			return nil, fmt.Errorf("%v has no recovered_key", name)
		}
		if entry.NoncurrentVersionID != "" {
			return nil, fmt.Errorf("%v is listed with its noncurrent version %s; "+
				"to make that content current, remove noncurrent_version_id", name, entry.NoncurrentVersionID)
		}
		switch other, isListed := listed[name]; {
		case !isListed:
		case other.ETag != entry.ETag:
			return nil, fmt.Errorf("%v is listed with the ETags %s and %s; keep the version that it should have",
				name, other.ETag, entry.ETag)
		case !maps.Equal(other.Headers, entry.Headers) || other.Lock != entry.Lock:
			return nil, fmt.Errorf("%v is listed with different headers or locks; keep the version that it should have", name)
		default:
			continue
		}
		listed[name], plan.entries = entry, append(plan.entries, entry)
		if plan.ObjectCount++; entry.CurrentETag != "" {
			plan.ReplacedCount++
		}
	}
	return plan, nil
}

// FormatPreview explains the plan to the operator who must confirm it.
func (p *Reinstatement) FormatPreview() string {
	return fmt.Sprintf("This moves %s to the listed keys, and replaces the present version of %d of them.\n"+
		"An object that its owner has deleted becomes readable again if it is listed.",
		english.Plural(p.ObjectCount, "recovered object", ""), p.ReplacedCount)
}

// Reinstate moves each object of plan from the recovery bucket to its key, provided that the key still has the version
// of Entry.CurrentETag. It calls onRefusal, never concurrently, for each of the others. It can be repeated: each
// entry takes effect at most once, so a later delete of its key stays in effect.
func (c Cluster) Reinstate(
	ctx context.Context, plan *Reinstatement, onRefusal func(error),
) (movedCount int, err error) {
	bucket, err := c.getRecoveryBucket(ctx)
	if err != nil {
		return 0, err
	}
	// onRefusal may do I/O, and a goroutine that waits for a sync.Mutex meanwhile stops the clock of testing/synctest.
	reportSemaphore := make(chan struct{}, 1)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(objectConcurrency)
	for _, entry := range plan.entries {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			refusal, err := c.moveObject(groupContext, objectName{bucket, entry.RecoveredKey}, entry, plan.IsForced)
			if err != nil {
				return fmt.Errorf("reinstate %v: %w; repeat the command to continue", entry.getName(), err)
			}
			reportSemaphore <- struct{}{}
			defer func() { <-reportSemaphore }()
			if refusal != nil {
				onRefusal(fmt.Errorf("%v is unchanged: %w", entry.getName(), refusal))
			} else {
				movedCount++
			}
			c.OnProgress(fmt.Sprintf("%d of %d objects reinstated", movedCount, plan.ObjectCount))
			return nil
		})
	}
	err = cmp.Or(group.Wait(), context.Cause(ctx))
	return movedCount, err
}

// moveObject returns a refusal for a failure that concerns only entry.
func (c Cluster) moveObject(ctx context.Context, source objectName, entry Entry, isForced bool) (refusal, err error) {
	marker := getMarkerName(source.bucket, entry)
	switch err := c.copyObject(ctx, source, marker, entry, isForced); {
	case errors.Is(err, errHeadersChanged), errors.Is(err, errReplacesNullVersion), errors.Is(err, errDestroysContent):
		return err, nil
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPreconditionFailed), errors.Is(err, errMarked),
		errors.Is(err, client.ErrUnreadable), errors.Is(err, client.ErrInvalidArgument), errors.Is(err, errWrongETag):
		// An earlier run may have made the copy.
		isMoved, checkErr := c.isReinstated(ctx, entry)
		if isMoved && !errors.Is(err, errWrongETag) {
			if lockErr := c.checkHasLock(ctx, entry); errors.Is(lockErr, errLockMissing) {
				// If the key had this content before, the line may not have taken effect, and can be corrected.
				isMoved, err = entry.ETag != entry.CurrentETag, fmt.Errorf("%w: %w", lockErr, err)
			} else if lockErr != nil {
				return nil, lockErr
			}
		}
		// The key has been written since the recovery, so a delete could make the entry's condition hold again.
		if isMoved && !errors.Is(err, errWrongETag) || errors.Is(err, client.ErrPreconditionFailed) {
			if markErr := c.createMarker(ctx, marker); markErr != nil && !errors.Is(markErr, errMarked) {
				return nil, markErr
			}
		}
		if !isMoved || errors.Is(err, errWrongETag) || errors.Is(err, errLockMissing) {
			return err, checkErr
		}
	case err != nil:
		return nil, err
	}
	return nil, c.Store.Delete(ctx, source.bucket, source.key, nil)
}

// isReinstated reports whether the key's current version is readable and is the one that entry describes. If the key
// had that ETag before, only the headers tell.
func (c Cluster) isReinstated(ctx context.Context, entry Entry) (bool, error) {
	report, err := c.inspectVersion(ctx, entry.getName(), "")
	return report != nil && report.ETag == entry.ETag && report.IsFullyReadable() &&
		(entry.ETag != entry.CurrentETag || entry.Headers == nil || maps.Equal(report.Headers, entry.Headers)), err
}

// selectHeaders returns the headers with which entry is reinstated, and a check that they still apply. An entry that
// only puts the content of the current version back must not revert that version's tags.
func (c Cluster) selectHeaders(
	ctx context.Context, entry Entry, recoveredHeaders map[string]string,
) (headers map[string]string, checkUnchanged func() error, err error) {
	if checkUnchanged = func() error { return nil }; entry.Headers != nil {
		return entry.Headers, checkUnchanged, nil
	}
	current, err := c.findObject(ctx, entry.getName(), "")
	if current == nil || current.ETag != entry.ETag {
		return recoveredHeaders, checkUnchanged, err
	}
	return current.Headers, func() error {
		later, err := c.findObject(ctx, entry.getName(), "")
		if later != nil && later.ETag == current.ETag && !maps.Equal(later.Headers, current.Headers) {
			return errHeadersChanged
		}
		return err
	}, err
}

// selectCondition returns the condition of the put of entry, and whether its bucket has versioning enabled. If so, the
// condition also fails after a suspension, under which the put would replace the null version.
func (c Cluster) selectCondition(
	ctx context.Context, entry Entry,
) (condition client.Condition, isVersioned bool, err error) {
	condition = client.Condition{IfMatch: entry.CurrentETag, IfAbsent: entry.CurrentETag == ""}
	bucket, err := c.Store.GetBucket(ctx, entry.Bucket)
	if err != nil || bucket.Versioning != client.VersioningEnabled {
		return condition, false, err
	}
	page, err := c.Store.ListVersions(ctx, entry.Bucket,
		&client.ListVersionsOptions{ListOptions: client.ListOptions{Prefix: entry.Key, Limit: 1}})
	if len(page.Versions) > 0 && page.Versions[0].Key == entry.Key {
		condition.IfLatestVersion = page.Versions[0].Version
	}
	return condition, true, err
}

// checkNullVersion refuses a put that, without versioning, would destroy a version that the recovered write may have
// kept. Replicas do not record whether their bucket had versioning, and the restored setting may be outdated.
func (c Cluster) checkNullVersion(ctx context.Context, recoveryBucket string, entry Entry, isForced bool) error {
	switch null, err := c.inspectVersion(ctx, entry.getName(), protocol.NullVersionID); {
	case null == nil:
		return err
	case null.IsNoncurrent:
		return errReplacesNullVersion
	case isForced, null.ETag == entry.ETag, null.ETag != entry.CurrentETag: // The last case fails the put's condition.
		return nil
	case null.Availability == fsck.AvailabilityReadable, null.Availability == fsck.AvailabilityUnreachable:
		return errDestroysContent
	}
	// The content has a recovered copy if its replicas were moved after the backup.
	page, err := c.Store.List(ctx, recoveryBucket, &client.ListOptions{Prefix: formatRecoveredKey(entry.getName(), "")})
	isCopy := func(object client.ObjectInfo) bool { return object.ETag == entry.CurrentETag }
	if page.IsTruncated || slices.ContainsFunc(page.Objects, isCopy) {
		return errDestroysContent
	}
	return err
}

var (
	errReplacesNullVersion = errors.New("versioning is suspended, so a put would destroy the noncurrent null version; " +
		"enable versioning, repeat the command, and suspend it again")
	errDestroysContent = errors.New("a put would destroy its present content, and the bucket may have had versioning " +
		"after the backup; enable versioning and repeat the command, or pass --force if the key was overwritten")
	errHeadersChanged = errors.New("its headers, tags or lock changed during the copy; repeat the command")
	errWrongETag      = errors.New("etag is not that of the recovered object")
	errMarked         = errors.New("an earlier run has tried this line, and the key may have been deleted since")
)

// getMarkerName names the empty object that says that entry may have taken effect. It is no recovered key, because no
// bucket name starts with an underscore.
func getMarkerName(recoveryBucket string, entry Entry) objectName {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", []string{entry.Bucket, entry.Key, entry.ETag, entry.CurrentETag}))
	return objectName{recoveryBucket, fmt.Sprintf("_reinstated/%x", digest)}
}

// createMarker returns errMarked if marker exists.
func (c Cluster) createMarker(ctx context.Context, marker objectName) error {
	options := &client.PutOptions{Condition: client.Condition{IfAbsent: true}}
	_, err := c.Store.Put(ctx, marker.bucket, marker.key, nil, options)
	if errors.Is(err, client.ErrPreconditionFailed) {
		return fmt.Errorf("%w; to reinstate it nevertheless, delete %v and repeat the command", errMarked, marker)
	}
	return err
}

// copyObject creates marker just before the write commits, so that an interrupted transfer can be repeated.
func (c Cluster) copyObject(ctx context.Context, source, marker objectName, entry Entry, isForced bool) error {
	object, err := c.Store.Get(ctx, source.bucket, source.key, &client.GetOptions{IncludeParts: true})
	if err != nil {
		return fmt.Errorf("read %v: %w", source, err)
	}
	defer object.Close()
	if object.ETag != entry.ETag {
		return fmt.Errorf("%w: %v has %s, expected %s", errWrongETag, source, object.ETag, entry.ETag)
	}
	l := getLayout(object)
	if l.lock, err = c.selectLock(ctx, entry); err != nil {
		return err
	}
	var checkHeaders func() error
	if l.headers, checkHeaders, err = c.selectHeaders(ctx, entry, l.headers); err != nil {
		return err
	}
	condition, isVersioned, err := c.selectCondition(ctx, entry)
	if err != nil {
		return err
	}
	isMarked := false
	err = c.writeObject(ctx, entry.getName(), l, object, condition, func() error {
		if !isVersioned {
			if err := c.checkNullVersion(ctx, source.bucket, entry, isForced); err != nil {
				return err
			}
		}
		if err := cmp.Or(checkHeaders(), c.checkLockUnchanged(ctx, entry, l.lock)); err != nil {
			return err
		}
		err := c.createMarker(ctx, marker)
		isMarked = err == nil
		return err
	})
	hasNoEffect := errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotFound) ||
		errors.Is(err, client.ErrInvalidArgument)
	if isMarked && hasNoEffect {
		_ = c.Store.Delete(ctx, marker.bucket, marker.key, nil) // Otherwise the next run names the marker.
	}
	return err
}
