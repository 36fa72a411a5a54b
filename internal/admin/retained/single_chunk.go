package retained

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recoverSingleChunks recovers those of writes that are whole objects.
//
// A repair copy of a null version looks like the last replica of a put of the same content. The difference matters only
// if that put followed another write, so these ambiguous writes come last, and count as puts if their key has one.
func (r *recovery) recoverSingleChunks(ctx context.Context, writes []fsck.RetainedWrite) error {
	var mutex sync.Mutex
	var ambiguous []candidate
	err := visitConcurrently(ctx, slices.Values(writes), func(ctx context.Context, write fsck.RetainedWrite) error {
		if write.Owner == nil {
			return r.reportFailure(Entry{Transaction: protocol.FormatTransactionID(write.TransactionID)},
				newUnrecoverableError(StateUnreadable, "the key is unknown: the footer is unreadable on volumes %v",
					write.VolumeIDs))
		}
		if write.Owner.UploadId != 0 || write.Fragment != nil || !write.HasUnreferencedReplica {
			return nil
		}
		c := r.newSingleChunkCandidate(write, newSources(write))
		if err := r.recoverObject(ctx, c); !errors.Is(err, errAmbiguousWrite) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		ambiguous = append(ambiguous, c)
		return nil
	})
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, slices.Values(ambiguous), func(ctx context.Context, c candidate) error {
		name := c.entry.getName()
		page, err := r.Store.List(ctx, r.summary.Bucket, &client.ListOptions{Prefix: formatRecoveredKey(name, ""), Limit: 1})
		if err != nil || len(page.Objects) == 0 && !page.IsTruncated && !r.uploadKeys[name] {
			return err
		}
		c.mayBeRepairCopy = false
		return r.recoverObject(ctx, c)
	})
}

func (r *recovery) newSingleChunkCandidate(write fsck.RetainedWrite, sources *fsck.ChunkSources) candidate {
	// The copy of an old version must not look newer than the versions that followed it.
	id, isCopy := schema.ParseVersionID(write.Owner.VersionId)
	id.TransactionID = cmp.Or(id.TransactionID, write.TransactionID)
	return candidate{
		entry: Entry{
			Bucket: write.Owner.Bucket, Key: write.Owner.Key, Transaction: protocol.FormatTransactionID(id.TransactionID),
		},
		writeID: id.TransactionID, versionID: id.String(), mayBeRepairCopy: !isCopy && len(write.VolumeIDs) == 1,
		keySuffix: fmt.Sprintf("%s-%08x", protocol.FormatTransactionID(write.TransactionID), write.Checksum),
		open: func(ctx context.Context) (layout, io.Reader, error) {
			content, err := r.readChunk(ctx, sources)
			digest := md5.Sum(content)
			part := client.Part{Size: int64(len(content)), ETag: protocol.FormatETag(digest[:], 0)}
			return layout{parts: []client.Part{part}}, bytes.NewReader(content), err
		},
	}
}
