package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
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
	subject := resource{bucket: r.bucket, key: key}
	options.IfUnversioned = options.VersionID == client.NullVersionID &&
		!r.accessKey.hasAccess(subject, accessDeleteVersion)
	required := accessDeleteVersion
	if options.VersionID == "" || options.IfUnversioned {
		required = accessDelete
	}
	if err := r.accessKey.checkAccess(subject, required); err != nil {
		return client.DeleteResult{}, err
	}
	if err := h.requestLog.logDeleteAhead(r, loggedObject{key: key, requestedVersionID: options.VersionID}); err != nil {
		return client.DeleteResult{}, err
	}
	options.BypassGovernance = options.VersionID != "" && r.bypassesGovernance(key)
	result, err := h.client.DeleteObject(ctx, r.bucket, key, &options)
	if errors.Is(err, client.ErrBucketVersioned) {
		err = r.accessKey.checkAccess(subject, accessDeleteVersion)
	}
	return result, r.explainLockRefusal(key, err)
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
	if _, err := h.getBucket(r.ctx, r.bucket); err != nil {
		return err
	}
	results, entryErrors, err := h.deleteEntries(r, document.Entries)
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

// deleteEntries returns a result and an error for each entry. The delete of a key runs after those of its null version,
// which would otherwise remove the marker that it adds while versioning is suspended.
func (h *handler) deleteEntries(r *request, entries []deleteEntry) ([]client.DeleteResult, []error, error) {
	results, entryErrors := make([]client.DeleteResult, len(entries)), make([]error, len(entries))
	nullIndexesByKey := map[string][]int{}
	for index, entry := range entries {
		if entry.VersionID != nil && client.VersionID(*entry.VersionID) == client.NullVersionID {
			nullIndexesByKey[entry.Key] = append(nullIndexesByKey[entry.Key], index)
		}
	}
	var phases [2][]int
	for index, entry := range entries {
		if entry.VersionID == nil && nullIndexesByKey[entry.Key] != nil {
			phases[1] = append(phases[1], index)
		} else {
			phases[0] = append(phases[0], index)
		}
	}
	isAmbiguousRetry := make([]bool, len(entries))
	if r.getInvocationID() != "" {
		_, err := r.accessKey.share.runDeletes(r.ctx, listKeys(entries, phases[1]), func(position int) (err error) {
			index := phases[1][position]
			related := []deleteEntry{entries[index]}
			for _, nullIndex := range nullIndexesByKey[entries[index].Key] {
				related = append(related, entries[nullIndex])
			}
			isAmbiguousRetry[index], err = h.detectUnversionedAttempt(r, related)
			return err
		})
		if err != nil {
			return nil, nil, err
		}
	}
	// Such a result is from before versioning began. An earlier release stored it without a versioning probe.
	hasUnversionedResult := func(index int) bool { return entryErrors[index] == nil && results[index].VersionID == "" }
	for phase, indexes := range phases {
		phaseErrors, err := r.accessKey.share.runDeletes(r.ctx, listKeys(entries, indexes), func(position int) (err error) {
			index := indexes[position]
			needsProbe := phase == 1 && r.getInvocationID() != "" &&
				!slices.ContainsFunc(nullIndexesByKey[entries[index].Key], hasUnversionedResult)
			results[index], err = h.deleteEntry(r, entries[index], needsProbe, isAmbiguousRetry[index])
			return err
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

func listKeys(entries []deleteEntry, indexes []int) []string {
	keys := make([]string, len(indexes))
	for position, index := range indexes {
		keys[position] = entries[index].Key
	}
	return keys
}

// newProbeOptions describes the versioning probe, a delete whose condition never holds.
func newProbeOptions() *client.DeleteOptions {
	return &client.DeleteOptions{
		VersionID: client.NullVersionID, IfUnversioned: true, Condition: client.Condition{IfMatch: "*", IfAbsent: true},
	}
}

// probeVersioning reports whether the bucket had versioning at the first call under the token of ctx.
func (h *handler) probeVersioning(ctx context.Context, bucket, key string) (isVersioned bool, _ error) {
	switch err := h.client.Delete(ctx, bucket, key, newProbeOptions()); {
	case errors.Is(err, client.ErrBucketVersioned):
		return true, nil
	case errors.Is(err, client.ErrPreconditionFailed), errors.Is(err, client.ErrVersionNotFound),
		errors.Is(err, client.ErrKeyNotFound):
		return false, nil
	default:
		return false, err
	}
}

// detectUnversionedAttempt reports whether one of entries, which name one key, has a stored result that may be from
// before versioning began. It must precede their deletes, because it stores a probe that precedes all those results.
func (h *handler) detectUnversionedAttempt(r *request, entries []deleteEntry) (bool, error) {
	key, probeContext := entries[0].Key, r.withIdempotencyToken("/begin")
	for _, entry := range entries {
		options, err := entry.parseOptions()
		if err != nil {
			continue
		}
		if hasResult, err := h.client.HasDeleteResult(r.ctx, r.bucket, key, &options); err != nil {
			return false, err
		} else if hasResult {
			if hasProbe, err := h.client.HasDeleteResult(probeContext, r.bucket, key, newProbeOptions()); !hasProbe {
				return true, err
			}
			wasVersioned, err := h.probeVersioning(probeContext, r.bucket, key)
			return !wasVersioned, err
		}
	}
	_, err := h.probeVersioning(probeContext, r.bucket, key)
	return false, err
}

// selectKeyDeleteContext returns the context for a delete of key that follows one of its null version. Under one token
// the two can be one mutation, which is right only without versioning. The versioning probe is ordered after the null
// version's delete, and every retry gets its stored result. An earlier release stores no probe, so its attempt may have
// deleted key before versioning began.
func (h *handler) selectKeyDeleteContext(
	r *request, key string, options client.DeleteOptions, isAmbiguousRetry bool,
) (context.Context, error) {
	isVersioned, err := h.probeVersioning(r.ctx, r.bucket, key)
	if !isVersioned {
		return r.ctx, err
	}
	ctx := r.withIdempotencyToken("/marker")
	if !isAmbiguousRetry {
		return ctx, nil
	}
	if hasResult, err := h.client.HasDeleteResult(ctx, r.bucket, key, &options); hasResult || err != nil {
		return ctx, err
	}
	return ctx, s3error.InvalidBucketState.Errorf(
		"an earlier attempt of this request may have deleted the key before versioning began, " +
			"so this retry adds no delete marker: send a new request if the key is still to be deleted")
}

func (e deleteEntry) parseOptions() (options client.DeleteOptions, _ error) {
	var conditionErr, versionErr error
	if e.ETag != nil {
		options.Condition.IfMatch, conditionErr = parseExpectedETag(*e.ETag)
	}
	if e.VersionID != nil {
		options.VersionID, versionErr = parseVersionID(*e.VersionID)
	}
	return options, cmp.Or(conditionErr, versionErr, rejectElements(e.Unsupported))
}

func (h *handler) deleteEntry(
	r *request, entry deleteEntry, needsProbe, isAmbiguousRetry bool,
) (result client.DeleteResult, _ error) {
	ctx := r.ctx
	options, err := entry.parseOptions()
	if err == nil && needsProbe {
		ctx, err = h.selectKeyDeleteContext(r, entry.Key, options, isAmbiguousRetry)
	}
	if err == nil {
		result, err = h.deleteIfGranted(ctx, r, entry.Key, options)
	}
	h.requestLog.logBulkDelete(r, loggedObject{entry.Key, options.VersionID, result.VersionID}, err)
	return result, err
}
