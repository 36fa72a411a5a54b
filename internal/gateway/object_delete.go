package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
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
	contexts := r.newDeleteContexts(document.Entries, bucket.Versioning)
	results := make([]client.DeleteResult, len(document.Entries))
	entryErrors, err := runDeletes(r.ctx, len(results), func(index int) error {
		return r.accessKey.share.runBulkDelete(r.ctx, func() (err error) {
			results[index], err = h.deleteEntry(contexts[index], r, document.Entries[index])
			return err
		})
	})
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

// newDeleteContexts returns the context of each entry. Under one token, the deletes of a key and of its null version
// are one mutation, which is right only without versioning.
func (r *request) newDeleteContexts(entries []deleteEntry, versioning client.Versioning) []context.Context {
	hasNullEntry := map[string]bool{}
	for _, entry := range entries {
		if entry.VersionID != nil && client.VersionID(*entry.VersionID) == client.NullVersionID {
			hasNullEntry[entry.Key] = true
		}
	}
	contexts := slices.Repeat([]context.Context{r.ctx}, len(entries))
	for index, entry := range entries {
		if versioning != client.VersioningOff && entry.VersionID == nil && hasNullEntry[entry.Key] {
			contexts[index] = r.withIdempotencyToken("/marker")
		}
	}
	return contexts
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
		// The error of one key, such as an overload, would claim that the request had no effect.
		err = fmt.Errorf("%w for some of the keys: %s", client.ErrOutcomeUnknown, err.Error())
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
