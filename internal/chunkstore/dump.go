package chunkstore

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

type dumpedRecord struct {
	SegmentID   uint32               `json:"segment"`
	Offset      uint32               `json:"offset"`
	Sequence    uint64               `json:"sequence"`
	Transaction string               `json:"transaction"`
	Size        int                  `json:"size"`
	Checksum    uint32               `json:"checksum"`
	IsIntact    bool                 `json:"intact"`
	Owner       protocol.JSONMessage `json:"owner"`
}

// Dump writes one line of JSON for each record in the segments of directory, including dead records that are not yet
// freed. It only reads, so the store may be running.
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
	reader := tolerantReader{file: file}
	return reader.scanRecords(codec, extent{start: 0, end: info.Size()},
		func(entry index.Entry, f *footer, isIntact bool) {
			description, err := f.describe()
			_ = json.NewEncoder(output).Encode(dumpedRecord{ // Flush reports a write error.
				SegmentID: entry.SegmentID, Offset: entry.Offset, Sequence: f.sequence,
				Transaction: protocol.FormatTransactionID(f.transactionID),
				Size:        f.payloadBytes, Checksum: description.Checksum, IsIntact: isIntact && err == nil,
				Owner: protocol.JSONMessage{Message: description.Owner},
			})
		})
}

// DumpIndex writes the header and the entries of each checkpoint file of the index, as one JSON object per line.
func DumpIndex(fs vfs.FS, directory string, output io.Writer) error {
	return index.Dump(fs, fs.PathJoin(directory, indexDirectoryName), output, func(metadata []byte) (any, error) {
		var state logState
		_, err := binary.Decode(metadata, binary.LittleEndian, &state)
		return map[string]any{
			"epoch": state.Epoch, "sequence": state.Sequence, "unaudited_loss_count": state.UnauditedLossCount,
			"tail_segment": state.TailSegmentID,
			"tail_offset":  state.TailOffset,
		}, err
	})
}
