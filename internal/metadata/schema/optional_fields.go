package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
)

// The optional fields of row version 2 extend to the end of the row, in ascending tag. Each is a uvarint tag and bytes.
const (
	// tagHeaders has the name and value of each header, as strings.
	tagHeaders = 1
	// tagEncryption has a chunkcipher.Header.
	tagEncryption = 2
	// tagEncryptedUpload is empty, and stands for ObjectRow.IsEncryptedUpload.
	tagEncryptedUpload = 3
	// tagEmptyVersion has ObjectRow.EmptyVersion as 8 big-endian bytes.
	tagEmptyVersion = 4
	// tagVersion has the versionFields.
	tagVersion = 5
	// tagHistory has the historyFields.
	tagHistory = 6
	// tagSharesSecond is empty, and stands for ObjectRow.SharesSecond.
	tagSharesSecond = 7
	// tagStripe has the stripeField.
	tagStripe = 8
	// tagStripedUpload is empty, and stands for ObjectRow.IsStripedUpload.
	tagStripedUpload = 9
	// tagLock has ObjectRow.Lock.
	tagLock = 10
)

// appendOptionalField omits an empty value.
func appendOptionalField(buffer []byte, tag byte, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return AppendBytes(append(buffer, tag), value)
}

// readOptionalFields consumes the rest of a row. object is nil for a row of TableChunk.
func (d *decoder) readOptionalFields(object *ObjectRow, chunk *ChunkRow) {
	for previousTag := uint64(0); len(d.remaining) > 0; {
		tag, value := d.readUvarint(), d.readBytes()
		switch {
		case d.err != nil || tag <= previousTag:
			d.fail()
		case tag == tagHeaders && object != nil:
			object.encodedHeaders = value
		case tag == tagEncryption && len(value) == chunkcipher.HeaderBytes && value[0] != 0:
			copy(chunk.encryption[:], value)
		case tag == tagEncryptedUpload && object != nil && len(value) == 0:
			object.IsEncryptedUpload = true
		case tag == tagEmptyVersion && object != nil && len(value) == 8:
			object.EmptyVersion = binary.BigEndian.Uint64(value)
		case tag == tagVersion && object != nil && object.decodeVersionField(value):
		case tag == tagHistory && object != nil && object.decodeHistoryField(value):
		case tag == tagSharesSecond && object != nil && len(value) == 0:
			object.SharesSecond = true
		case tag == tagStripe && (object == nil || object.Kind == ObjectSingleChunk) && chunk.decodeStripeField(value):
		case tag == tagStripedUpload && object != nil && len(value) == 0:
			object.IsStripedUpload = true
		case tag == tagLock && object != nil && object.Lock.decodeField(value):
		default:
			d.remaining = nil
			d.err = fmt.Errorf("%w: row has a field with tag %d and %d bytes", ErrUnknownFormat, tag, len(value))
		}
		previousTag = tag
	}
}
