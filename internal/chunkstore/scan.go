package chunkstore

import (
	"bytes"
	"fmt"
	"io"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// scanWindowBytes bounds the memory of a scan.
	scanWindowBytes = 32 << 20
	// maxFailedReads bounds the search for the bad pages of one segment, because a disk takes long to fail a read.
	maxFailedReads = 512
)

// tolerantReader reads the pages of a segment that the disk can read, and zeros in place of the others.
type tolerantReader struct {
	file            io.ReaderAt
	failedReadCount int
	unreadablePages pageSet
}

// readAt bisects a range that fails. offset is page-aligned.
func (r *tolerantReader) readAt(content []byte, offset int64) error {
	_, err := r.file.ReadAt(content, offset)
	if !disk.IsDamaged(err) {
		return err
	}
	if r.failedReadCount++; len(content) <= disk.PageBytes || r.failedReadCount > maxFailedReads {
		clear(content)
		r.unreadablePages.addExtent(extent{start: offset, end: offset + int64(len(content))})
		return nil
	}
	middle := roundUpToPage(int64(len(content) / 2))
	if err := r.readAt(content[:middle], offset); err != nil {
		return err
	}
	return r.readAt(content[middle:], offset+middle)
}

// scanRecords calls visit for each record with a valid footer within target, in the order of their offsets. It skips
// holes, padding and damage alike. The footer is valid only during the call.
func (r *tolerantReader) scanRecords(
	codec footerCodec, target extent, visit func(entry index.Entry, f *footer, isIntact bool),
) error {
	storage := make([]byte, min(max(target.end-target.start, 0), protocol.MaxChunkBytes+scanWindowBytes+maxFooterBytes))
	for windowStart := target.start; windowStart < target.end; windowStart += scanWindowBytes {
		// The content includes the whole record of every footer that starts in the window.
		contentOffset := max(target.start, windowStart-protocol.MaxChunkBytes)
		content := storage[:min(target.end, windowStart+scanWindowBytes+maxFooterBytes)-contentOffset]
		if err := r.readAt(content, contentOffset); err != nil {
			return fmt.Errorf("scan segment %d at offset %d: %w", codec.segmentID, contentOffset, err)
		}
		for footerIndex := int(windowStart - contentOffset); ; footerIndex++ {
			distance := bytes.Index(content[footerIndex:], codec.marker[:])
			footerIndex += distance
			offset := contentOffset + int64(footerIndex)
			if distance < 0 || offset >= windowStart+scanWindowBytes {
				break
			}
			if f, err := codec.decodeFooter(content[footerIndex:], offset); err == nil &&
				f.payloadBytes <= footerIndex {
				entry := f.newEntry(codec.segmentID, offset-int64(f.payloadBytes))
				isIntact := !r.unreadablePages.intersects(getExtent(entry)) &&
					f.verifyPayload(content[footerIndex-f.payloadBytes:footerIndex]) == nil
				visit(entry, &f, isIntact)
			}
		}
	}
	return nil
}
