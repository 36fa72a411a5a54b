package chunkstore

import (
	"bytes"
	"fmt"
	"io"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// scanWindowBytes bounds the memory of a scan.
const scanWindowBytes = 32 << 20

// scanRecords calls visit for each record with a valid footer within target, in the order of their offsets. It skips
// holes, padding and damage alike. The footer is valid only during the call.
func scanRecords(
	file io.ReaderAt, codec footerCodec, target extent, visit func(entry index.Entry, f *footer, isIntact bool),
) error {
	storage := make([]byte, min(max(target.end-target.start, 0), protocol.MaxChunkBytes+scanWindowBytes+maxFooterBytes))
	for windowStart := target.start; windowStart < target.end; windowStart += scanWindowBytes {
		// The content includes the whole record of every footer that starts in the window.
		contentOffset := max(target.start, windowStart-protocol.MaxChunkBytes)
		content := storage[:min(target.end, windowStart+scanWindowBytes+maxFooterBytes)-contentOffset]
		if _, err := file.ReadAt(content, contentOffset); err != nil {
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
				isIntact := f.verifyPayload(content[footerIndex-f.payloadBytes:footerIndex]) == nil
				visit(f.newEntry(codec.segmentID, offset-int64(f.payloadBytes)), &f, isIntact)
			}
		}
	}
	return nil
}
