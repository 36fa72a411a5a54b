package schema

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

var errMalformedValue = errors.New("value is truncated or malformed")

// commonStrings are stored as their index. The list is part of the format: it may only grow, up to literalTagBase
// entries, and only together with the format version.
var commonStrings = []string{
	"", "content-type", "image/jpeg", "CRC32", "CRC64NVME", "CRC32C", "SHA1", "SHA256",
	"application/octet-stream", "binary/octet-stream", "image/png", "image/webp", "image/heic", "image/avif",
	"image/gif", "video/mp4", "video/quicktime", "cache-control", "content-disposition", "content-encoding",
	"content-language", "expires",
}

const literalTagBase = 32

// appendString appends a uvarint that is either an index into commonStrings, or literalTagBase plus the number of
// bytes that follow.
func appendString(buffer []byte, value string) []byte {
	if index := slices.Index(commonStrings, value); index >= 0 {
		return append(buffer, byte(index))
	}
	return append(binary.AppendUvarint(buffer, literalTagBase+uint64(len(value))), value...)
}

// AppendBytes appends a uvarint length and value.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// appendTransactionID appends the term and the sequence number of id as uvarints.
func appendTransactionID(buffer []byte, id protocol.TransactionID) []byte {
	term, sequence := protocol.SplitTransactionID(id)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, term), sequence)
}

// decoder consumes the fields of a value. After the first malformed field, err is set and every field reads as zero.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) fail() {
	d.remaining, d.err = nil, errMalformedValue
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

// readFixed returns the next length bytes without copying them.
func (d *decoder) readFixed(length uint64) []byte {
	if length > uint64(len(d.remaining)) {
		d.fail()
		return nil
	}
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readUint32() uint32 {
	if value := d.readFixed(4); d.err == nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

func (d *decoder) readBytes() []byte {
	return d.readFixed(d.readUvarint())
}

func (d *decoder) readString() string {
	tag := d.readUvarint()
	switch {
	case tag >= literalTagBase:
		return string(d.readFixed(tag - literalTagBase))
	case tag < uint64(len(commonStrings)):
		return commonStrings[tag]
	default:
		d.fail()
		return ""
	}
}

func (d *decoder) readTransactionID() protocol.TransactionID {
	term, sequence := d.readUvarint(), d.readUvarint()
	if term > protocol.MaxTerm || sequence > protocol.MaxSequence {
		d.fail()
		return 0
	}
	return protocol.NewTransactionID(term, sequence)
}
