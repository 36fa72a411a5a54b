package schema

import (
	"fmt"
	"iter"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
)

// A part ID holds the part number above a unique sequence number, so an upload's part rows sort by number.
const partSequenceBits = 48

func MakePartID(number uint32, sequence uint64) uint64 {
	return uint64(number)<<partSequenceBits | sequence
}

func GetPartNumber(partID uint64) uint32 {
	return uint32(partID >> partSequenceBits)
}

// GetUpload returns nil if the upload has no row.
func GetUpload(r Reader, uploadID uint64) *metadatapb.Upload {
	if upload := new(metadatapb.Upload); GetRecord(r, MakeUploadKey(uploadID), upload) {
		return upload
	}
	return nil
}

// GetCompletedUpload returns an upload to which an object row refers. It returns nil only with an error in r.
func GetCompletedUpload(r Reader, uploadID uint64) *metadatapb.Upload {
	upload := GetUpload(r, uploadID)
	if upload == nil {
		r.RecordError(fmt.Errorf("upload %d has an object but no row", uploadID))
	}
	return upload
}

// GetPart returns nil if the part has no row.
func GetPart(r Reader, uploadID, partID uint64) *metadatapb.Part {
	if part := new(metadatapb.Part); GetRecord(r, MakePartKey(uploadID, partID), part) {
		return part
	}
	return nil
}

// ScanParts yields every attempt, finished or not, of the parts firstNumber to lastNumber.
func ScanParts(r Reader, uploadID uint64, firstNumber, lastNumber uint32) iter.Seq[*metadatapb.Part] {
	start, end := MakePartKey(uploadID, MakePartID(firstNumber, 0)), MakePartKey(uploadID, MakePartID(lastNumber+1, 0))
	return DecodeRecords[metadatapb.Part](r, r.ScanRange(start, end))
}

// FindCompletionRecord returns the chunk row of the upload's protocol.CompletionRecord, or nil.
func FindCompletionRecord(r Reader, uploadID uint64) (key, value []byte) {
	prefix := MakeChunkPrefix(uploadID, 0)
	return FindFirstRow(r, prefix, MakePrefixEnd(prefix))
}
