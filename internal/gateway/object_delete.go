package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/s3error"
)

const maxDeleteKeyCount = 1000

func (h *handler) deleteObject(r *request) error {
	condition, err := parseWriteCondition(r.Header)
	if err != nil {
		return err
	}
	result, err := h.deleteIfGranted(r.ctx, r, r.key, client.DeleteOptions{Condition: condition, VersionID: r.versionID})
	if r.setVersionHeader(result.VersionID); result.IsDeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
	return r.sendNoContent(err)
}

// deleteIfGranted is the only path of a delete. Without versioning, a delete of the null version is an ordinary one,
// and the state machine decides whether that is so. It may be called concurrently.
func (h *handler) deleteIfGranted(
	ctx context.Context, r *request, key string, options client.DeleteOptions,
) (client.DeleteResult, error) {
	options.IfUnversioned = options.VersionID == client.NullVersionID &&
		!r.accessKey.hasAccess(r.bucket, accessDeleteVersion)
	required := accessDeleteVersion
	if options.VersionID == "" || options.IfUnversioned {
		required = accessDelete
	}
	if err := r.accessKey.checkAccess(r.bucket, required); err != nil {
		return client.DeleteResult{}, err
	}
	if err := h.requestLog.logDeleteAhead(r, loggedObject{key: key, requestedVersionID: options.VersionID}); err != nil {
		return client.DeleteResult{}, err
	}
	result, err := h.client.DeleteObject(ctx, r.bucket, key, &options)
	if errors.Is(err, client.ErrBucketVersioned) {
		err = r.accessKey.checkAccess(r.bucket, accessDeleteVersion)
	}
	return result, err
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Entries []deleteEntry `xml:"Object"`
}

type deleteEntry struct {
	Key         string
	VersionID   *string `xml:"VersionId"`
	ETag        *string
	Unsupported []xmlElement `xml:",any"`
}

type deleteResult struct {
	Deleted []deleteOutcome
	Errors  []deleteOutcome `xml:"Error"`
}

type deleteOutcome struct {
	Key                   exactText
	VersionID             *string          `xml:"VersionId"`
	DeleteMarker          bool             `xml:",omitempty"`
	DeleteMarkerVersionID client.VersionID `xml:"DeleteMarkerVersionId,omitempty"`
	Code                  string           `xml:",omitempty"`
	Message               string           `xml:",omitempty"`
}

// deleteObjects deletes each key independently of the others.
func (h *handler) deleteObjects(r *request) error {
	var document deleteRequest
	if err := r.readXML(maxListDocumentBytes, &document); err != nil {
		return err
	}
	if keyCount := len(document.Entries); keyCount == 0 || keyCount > maxDeleteKeyCount {
		return s3error.MalformedXML.Errorf("the request lists %d keys, expected 1 to %d", keyCount, maxDeleteKeyCount)
	}
	bucket, err := h.client.GetBucket(r.ctx, r.bucket)
	if err != nil {
		return err
	}
	results, entryErrors, err := h.deleteEntries(r, document.Entries, bucket.Versioning)
	if err != nil {
		return err
	}
	var result deleteResult
	for index, entry := range document.Entries {
		outcome := deleteOutcome{Key: exactText(entry.Key), VersionID: entry.VersionID}
		if err := entryErrors[index]; err != nil {
			s3Err := translateError(err)
			outcome.Code, outcome.Message = s3Err.Code.Name, s3Err.Message
			result.Errors = append(result.Errors, outcome)
		} else if !document.Quiet {
			if results[index].IsDeleteMarker {
				outcome.DeleteMarker, outcome.DeleteMarkerVersionID = true, results[index].VersionID
			}
			result.Deleted = append(result.Deleted, outcome)
		}
	}
	return r.sendResult("DeleteResult", result)
}

// deleteEntries returns a result and an error for each entry. Under one token, the deletes of a key and of its null
// version are one mutation, which is right only without versioning. The one that runs first stores that mutation's
// result, from which a retry learns whether the first attempt has used a second token.
func (h *handler) deleteEntries(
	r *request, entries []deleteEntry, versioning client.Versioning,
) ([]client.DeleteResult, []error, error) {
	results, entryErrors := make([]client.DeleteResult, len(entries)), make([]error, len(entries))
	isVersioned := versioning != client.VersioningOff
	predecessors := findDeletePredecessors(entries, isVersioned)
	var phases [2][]int
	for index := range entries {
		if _, hasPredecessor := predecessors[index]; hasPredecessor {
			phases[1] = append(phases[1], index)
		} else {
			phases[0] = append(phases[0], index)
		}
	}
	for phase, indexes := range phases {
		phaseErrors, err := runDeletes(r.ctx, len(indexes), func(position int) error {
			ctx, index := r.ctx, indexes[position]
			if predecessor := predecessors[index]; phase == 1 && isVersioned &&
				(entryErrors[predecessor] != nil || results[predecessor].VersionID == client.NullVersionID) {
				ctx = r.withIdempotencyToken("/marker")
			}
			return r.accessKey.share.runBulkDelete(r.ctx, func() (err error) {
				results[index], err = h.deleteEntry(ctx, r, entries[index])
				return err
			})
		})
		if err != nil && phase == 1 {
			return nil, nil, newPartialDeleteError(err)
		} else if err != nil {
			return nil, nil, err
		}
		for position, index := range indexes {
			entryErrors[index] = phaseErrors[position]
		}
	}
	return results, entryErrors, nil
}

// findDeletePredecessors maps an entry's index to that of the entry that must precede it. Of a key and its null version
// with equal conditions, the null version comes first only if isVersioned.
func findDeletePredecessors(entries []deleteEntry, isVersioned bool) map[int]int {
	type target struct {
		key, etag     string
		isNullVersion bool
	}
	targets, indexByTarget := map[int]target{}, map[target]int{}
	for index, entry := range entries {
		if entry.VersionID == nil || client.VersionID(*entry.VersionID) == client.NullVersionID {
			current := target{key: entry.Key, isNullVersion: entry.VersionID != nil}
			if entry.ETag != nil {
				current.etag, _ = parseExpectedETag(*entry.ETag) // deleteEntry reports the error.
			}
			targets[index], indexByTarget[current] = current, index
		}
	}
	predecessors := map[int]int{}
	for index, current := range targets {
		predecessor, exists := indexByTarget[target{current.key, current.etag, isVersioned}]
		if exists && current.isNullVersion != isVersioned {
			predecessors[index] = predecessor
		}
	}
	return predecessors
}

// newPartialDeleteError hides the code of cause, such as an overload, which would claim that the request had no effect.
func newPartialDeleteError(cause error) error {
	return fmt.Errorf("%w for some of the keys: %s", client.ErrOutcomeUnknown, cause.Error())
}

// runDeletes returns one error or nil for each entry. A server error fails the whole request instead, because
// clients retry a failed request but not a failed entry.
func runDeletes(ctx context.Context, entryCount int, runDelete func(index int) error) ([]error, error) {
	entryErrors := make([]error, entryCount)
	var mayHaveDeleted atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxBulkDeletesPerKey)
	for index := range entryCount {
		group.Go(func() error {
			// A failure prevents further deletes. Cancelling those in progress would make their outcomes unknown.
			if err := groupContext.Err(); err != nil {
				return err
			}
			err := runDelete(index)
			if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
				mayHaveDeleted.Store(true)
			}
			if err != nil && translateError(err).Code.IsServerError() {
				return err
			}
			entryErrors[index] = err
			return nil
		})
	}
	err := group.Wait()
	if err != nil && mayHaveDeleted.Load() {
		err = newPartialDeleteError(err)
	}
	return entryErrors, err
}

func (h *handler) deleteEntry(
	ctx context.Context, r *request, entry deleteEntry,
) (result client.DeleteResult, err error) {
	var options client.DeleteOptions
	var conditionErr, versionErr error
	if entry.ETag != nil {
		options.Condition.IfMatch, conditionErr = parseExpectedETag(*entry.ETag)
	}
	if entry.VersionID != nil {
		options.VersionID, versionErr = parseVersionID(*entry.VersionID)
	}
	if err = cmp.Or(conditionErr, versionErr, rejectElements(entry.Unsupported)); err == nil {
		result, err = h.deleteIfGranted(ctx, r, entry.Key, options)
	}
	h.requestLog.logBulkDelete(r, loggedObject{entry.Key, options.VersionID, result.VersionID}, err)
	return result, err
}
