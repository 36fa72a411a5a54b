package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errNoRecords = errors.New("the segments have no record")

// deriveMarker returns the marker that all footers in the segments of directory have. A plaintext payload can imitate
// a footer, but the real ones then add a second marker, so every segment is searched, and two markers are an error.
func deriveMarker(fs vfs.FS, directory string) (marker, error) {
	segmentIDs, err := listSegmentIDs(fs, directory)
	if err != nil {
		return marker{}, err
	}
	var found marker
	for _, segmentID := range segmentIDs {
		if err := searchSegment(fs, directory, segmentID, &found); err != nil {
			return marker{}, fmt.Errorf("the search for the marker failed in segment %d: %w", segmentID, err)
		}
	}
	if found == (marker{}) {
		return marker{}, errNoRecords
	}
	return found, nil
}

// searchSegment sets found to the marker of the segment's footers. It fails at a read error, which may hide another.
func searchSegment(fs vfs.FS, directory string, segmentID uint32, found *marker) error {
	file, err := fs.Open(getSegmentPath(fs, directory, segmentID))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	storage := make([]byte, min(info.Size(), scanWindowBytes+maxFooterBytes))
	for start := int64(0); start < info.Size(); start += scanWindowBytes {
		content := storage[:min(int64(len(storage)), info.Size()-start)]
		if _, err := file.ReadAt(content, start); err != nil {
			return err
		}
		for index := range min(scanWindowBytes, len(content)-fixedFooterBytes) {
			if !hasPlausibleLengths(content[index:]) {
				continue
			}
			codec := footerCodec{marker: marker(content[index:]), segmentID: segmentID}
			if _, err := codec.decodeFooter(content[index:], start+int64(index)); err != nil {
				continue
			}
			if *found != (marker{}) && *found != codec.marker {
				return errors.New("its footers have different markers")
			}
			*found = codec.marker
		}
	}
	return nil
}

// hasPlausibleLengths excludes nearly every offset at a fraction of the cost of decodeFooter.
func hasPlausibleLengths(encoded []byte) bool {
	footerBytes := binary.LittleEndian.Uint16(encoded[8:])
	return binary.LittleEndian.Uint32(encoded[10:]) < 2*ciphertextVariant &&
		footerBytes > fixedFooterBytes && footerBytes <= maxFooterBytes
}
