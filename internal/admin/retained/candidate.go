package retained

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// candidate is a retained object, which the metadata may or may not have.
type candidate struct {
	// entry has headers only if they come from a completion record and the metadata lacks the upload.
	entry Entry
	// writeID is the last transaction of the write.
	writeID protocol.TransactionID
	// versionID, if not empty, is the version that the object may be a copy of.
	versionID string
	// isCurrentUpload means that the key's current version is this upload.
	isCurrentUpload bool
	// mayBeRepairCopy means that writeID may be that of a repair copy of a null version.
	mayBeRepairCopy bool
	keySuffix       string
	open            func(context.Context) (layout, io.Reader, error)
}

// errAmbiguousWrite means that a candidate needs no line unless its mayBeRepairCopy is wrong.
var errAmbiguousWrite = errors.New("the write is a repair copy or a put of the current content")

// formatRecoveredKey returns "BUCKET/KEY/SUFFIX". suffix is unique, so a long key can be shortened.
func formatRecoveredKey(name objectName, suffix string) string {
	const maxSuffixBytes = 64
	prefix := name.bucket + "/" + name.key
	return strings.ToValidUTF8(prefix[:min(len(prefix), protocol.MaxKeyBytes-1-maxSuffixBytes)], "") + "/" + suffix
}

// recoverObject copies and reports c, unless the metadata has that version with readable replicas. It calls c.open only
// if no earlier run has made the copy.
func (r *recovery) recoverObject(ctx context.Context, c candidate) error {
	destination := objectName{r.summary.Bucket, formatRecoveredKey(c.entry.getName(), c.keySuffix)}
	current, err := r.findObject(ctx, c.entry.getName(), "")
	if err != nil {
		return err
	}
	if current != nil {
		c.entry.CurrentETag, c.entry.CurrentModified = current.ETag, current.Modified.UTC().Format(time.RFC3339)
	}
	recovered, err := r.findObject(ctx, destination, "")
	if err != nil {
		return err
	}
	if recovered != nil {
		if _, err := r.matchNoncurrentVersion(ctx, &c, recovered.ETag); err != nil {
			return err
		}
		return r.reportCopy(c.entry, destination, getLayout(recovered), false)
	}
	l, content, err := c.open(ctx)
	if err != nil {
		return r.reportFailure(c.entry, err)
	}
	l.headers = c.entry.Headers
	switch version, err := r.matchNoncurrentVersion(ctx, &c, l.getETag()); {
	case err != nil || version != nil && version.Availability == fsck.AvailabilityReadable:
		return err
	case version != nil:
		l.headers = version.Headers
	case current != nil && current.ETag == l.getETag():
		if isCovered, err := r.isCoveredByCurrentVersion(ctx, c); isCovered || err != nil {
			return err
		}
		if l.headers == nil {
			l.headers = current.Headers
		}
	}
	switch err := r.writeObject(ctx, destination, l, content, client.Condition{}, func() error { return nil }); {
	case errors.Is(err, client.ErrBadDigest):
		return r.reportFailure(c.entry, unrecoverableError{StateIncomplete, err})
	case errors.Is(err, client.ErrInvalidArgument):
		// A client writes the record before the cluster checks the sizes of the parts.
		return r.reportFailure(c.entry, newUnrecoverableError(StateUnproven, "the cluster refuses such an object: %w", err))
	case err != nil:
		return r.reportFailure(c.entry, err)
	default:
		return r.reportCopy(c.entry, destination, l, true)
	}
}

// isCoveredByCurrentVersion reports whether the key's current version, which had the content of c, is readable, and is
// either c itself or a later write.
func (r *recovery) isCoveredByCurrentVersion(ctx context.Context, c candidate) (bool, error) {
	switch current, err := r.inspectVersion(ctx, c.entry.getName(), ""); {
	case current == nil || current.ETag != c.entry.CurrentETag || !current.IsFullyReadable():
		return false, err
	// The transaction IDs of different cells have no order.
	case c.isCurrentUpload || c.writeID == current.FindWriteID() || len(r.Cells) <= 1 && c.writeID < current.FindWriteID():
		return true, nil
	case c.mayBeRepairCopy && !protocol.IsNumericVersionID(current.VersionID):
		return false, errAmbiguousWrite
	default:
		return false, nil
	}
}

// matchNoncurrentVersion returns the version with c.versionID, and describes it in c.entry, if it is noncurrent and has
// etag.
func (r *recovery) matchNoncurrentVersion(ctx context.Context, c *candidate, etag string) (*fsck.ObjectReport, error) {
	if c.versionID == "" {
		return nil, nil
	}
	version, err := r.inspectVersion(ctx, c.entry.getName(), c.versionID)
	if version == nil && err == nil && c.mayBeRepairCopy && len(r.Cells) <= 1 {
		version, err = r.findSupersededNullVersion(ctx, c)
	}
	if version == nil || !version.IsNoncurrent || version.ETag != etag {
		return nil, err
	}
	c.entry.NoncurrentVersionID, c.entry.Headers = version.VersionID, version.Headers
	return version, nil
}

// findSupersededNullVersion returns the null version of the key if its latest version is newer than c. A repair copy
// of a null version that was current names no version.
func (r *recovery) findSupersededNullVersion(ctx context.Context, c *candidate) (*fsck.ObjectReport, error) {
	null, err := r.inspectVersion(ctx, c.entry.getName(), protocol.NullVersionID)
	if null == nil || !null.IsNoncurrent {
		return nil, err
	}
	page, err := r.Store.ListVersions(ctx, c.entry.Bucket,
		&client.ListVersionsOptions{ListOptions: client.ListOptions{Prefix: c.entry.Key, Limit: 1}})
	if len(page.Versions) == 0 || page.Versions[0].Key != c.entry.Key {
		return nil, err
	}
	if latest, _ := schema.ParseVersionID(string(page.Versions[0].VersionID)); latest.TransactionID <= c.writeID {
		return nil, nil
	}
	return null, nil
}
