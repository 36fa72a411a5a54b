package retained

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
)

// receiptKey names the object in the recovery bucket that holds, as JSON, the fsck.RetentionBounds of the last recovery
// that searched every volume and recovered every write. A retained replica that has become dead since belongs to a
// version that a client of this cluster has deleted or replaced.
const receiptKey = "_recovered"

func (r *recovery) writeReceipt(ctx context.Context) error {
	content, err := json.Marshal(r.reader.GetRetentionBounds())
	if err == nil {
		_, err = r.Store.Put(ctx, r.summary.Bucket, receiptKey, bytes.NewReader(content), nil)
	}
	return err
}

func (c Cluster) readReceipt(ctx context.Context) (bounds fsck.RetentionBounds, err error) {
	bucket, err := c.getRecoveryBucket(ctx)
	if err != nil {
		return nil, err
	}
	object, err := c.Store.Get(ctx, bucket, receiptKey, nil)
	if err != nil {
		return nil, err
	}
	defer object.Close()
	err = json.NewDecoder(object).Decode(&bounds)
	return bounds, err
}

// PreviewRelease returns the argument of fsck.ReleaseRetained.
func (c Cluster) PreviewRelease(ctx context.Context) (*fsck.RetainedSummary, error) {
	preview, err := fsck.ListRetained(ctx, c.Admin, c.OnProgress, func(fsck.RetainedReplica) error { return nil })
	if err != nil || len(preview.VolumeIDs) == 0 {
		return preview, err
	}
	preview.RecoveredBounds, err = c.readReceipt(ctx)
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnreadable) {
		return nil, fmt.Errorf("read the object %q of the recovery bucket: %w", receiptKey, err)
	}
	return preview, nil
}
