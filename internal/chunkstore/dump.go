package chunkstore

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Dump writes one line for each record in the segments of directory, including dead records that are not yet freed. It
// only reads, so the store may be running.
func Dump(fs vfs.FS, directory string, output io.Writer) error {
	storeMarker, err := readMarker(fs, directory)
	if err != nil {
		return err
	}
	segmentIDs, err := listSegmentIDs(fs, directory)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(output)
	for _, segmentID := range segmentIDs {
		err := dumpSegment(fs, directory, footerCodec{marker: storeMarker, segmentID: segmentID}, buffered)
		if err = errors.Join(err, buffered.Flush()); err != nil {
			return err
		}
	}
	return nil
}

func dumpSegment(fs vfs.FS, directory string, codec footerCodec, output *bufio.Writer) error {
	file, err := fs.Open(getSegmentPath(fs, directory, codec.segmentID))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return scanRecords(file, codec, extent{start: 0, end: info.Size()}, func(entry index.Entry, f *footer, isIntact bool) {
		description, err := f.describe()
		owner := description.Owner
		fmt.Fprintf(output, "segment=%d offset=%d sequence=%d transaction=%s size=%d checksum=%08x intact=%t bucket=%q key=%q upload=%d part=%d chunk=%d\n",
			entry.SegmentID, entry.Offset, f.sequence, protocol.FormatTransactionID(f.transactionID), f.payloadBytes, description.Checksum,
			isIntact && err == nil, owner.Bucket, owner.Key, owner.UploadId, owner.PartId, owner.ChunkIndex)
	})
}
