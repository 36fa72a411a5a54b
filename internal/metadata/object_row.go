package metadata

import (
	"encoding/binary"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// objectRowVersion is stored in every object row, so that a later layout need not rewrite billions of rows.
const objectRowVersion = 1

type objectKind uint8

const (
	// objectAbsent is the kind of the zero objectRow. It is never stored.
	objectAbsent objectKind = iota
	objectEmpty
	// objectInline has one chunk, which the object row owns.
	objectInline
	// objectUploaded has the chunks of a completed upload.
	objectUploaded

	objectKindBits = 2
)

// objectRow is the value of a row of tableObject. Its layout is:
//
//	uvarint     objectRowVersion << 2 | kind
//	chunkRow    if the kind is objectInline; it comes first because repair scans read nothing else
//	3 uvarints  if the kind is objectUploaded: upload ID, size, part count
//	uvarint     modification time in Unix milliseconds
//	bytes       MD5
//	string      checksum algorithm
//	bytes       checksum
//	uvarint     1 if the checksum is composite
//	strings     the name and value of each header, up to the end of the row
//
// The slices of a decoded row refer to the encoded value.
type objectRow struct {
	kind                objectKind
	chunk               chunkRow
	uploadID            uint64
	size                uint64
	partCount           uint32
	modifiedUnixMillis  int64
	md5                 []byte
	checksumAlgorithm   string
	checksum            []byte
	checksumIsComposite bool
	encodedHeaders      []byte
}

func (o *objectRow) setAttributes(modifiedUnixMillis int64, digests *protocol.Digests, headers []*protocol.Header) {
	o.modifiedUnixMillis = modifiedUnixMillis
	o.md5, o.checksum = digests.GetMd5(), digests.GetChecksum()
	o.checksumAlgorithm, o.checksumIsComposite = digests.GetChecksumAlgorithm(), digests.GetChecksumIsComposite()
	for _, header := range headers {
		o.encodedHeaders = appendString(appendString(o.encodedHeaders, header.Name), header.Value)
	}
}

// appendTo appends the encoded row, or nothing for an absent object.
func (o *objectRow) appendTo(buffer []byte) []byte {
	if o.kind == objectAbsent {
		return buffer
	}
	buffer = append(buffer, objectRowVersion<<objectKindBits|byte(o.kind))
	switch o.kind {
	case objectInline:
		buffer = o.chunk.appendTo(buffer)
	case objectUploaded:
		for _, field := range [...]uint64{o.uploadID, o.size, uint64(o.partCount)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	buffer = binary.AppendUvarint(buffer, uint64(o.modifiedUnixMillis))
	buffer = appendBytes(appendString(appendBytes(buffer, o.md5), o.checksumAlgorithm), o.checksum)
	var compositeFlag byte
	if o.checksumIsComposite {
		compositeFlag = 1
	}
	return append(append(buffer, compositeFlag), o.encodedHeaders...)
}

func readObjectKind(d *decoder) objectKind {
	tag := d.readUvarint()
	if version := tag >> objectKindBits; version != objectRowVersion {
		d.err = fmt.Errorf("object row has version %d, expected %d", version, objectRowVersion)
		return objectAbsent
	}
	kind := objectKind(tag & (1<<objectKindBits - 1))
	if kind == objectAbsent {
		d.fail()
	}
	return kind
}

// decode fills a zero objectRow from value, which is nil for an absent object.
func (o *objectRow) decode(value []byte) error {
	if value == nil {
		return nil
	}
	d := decoder{remaining: value}
	switch o.kind = readObjectKind(&d); o.kind {
	case objectAbsent:
		return d.err
	case objectInline:
		o.chunk.readFrom(&d)
		o.size = uint64(o.chunk.size)
	case objectUploaded:
		o.uploadID, o.size, o.partCount = d.readUvarint(), d.readUvarint(), uint32(d.readUvarint())
	}
	o.modifiedUnixMillis = int64(d.readUvarint())
	o.md5, o.checksumAlgorithm, o.checksum = d.readBytes(), d.readString(), d.readBytes()
	o.checksumIsComposite = d.readUvarint() != 0
	o.encodedHeaders = d.remaining
	return d.err
}

func (o *objectRow) decodeHeaders() ([]*protocol.Header, error) {
	var headers []*protocol.Header
	d := decoder{remaining: o.encodedHeaders}
	for len(d.remaining) > 0 {
		headers = append(headers, &protocol.Header{Name: d.readString(), Value: d.readString()})
	}
	return headers, d.err
}

// toMessage returns the object without key and headers. The result shares no memory with the row, and takes one
// allocation for an MD5 and a CRC.
func (o *objectRow) toMessage() *protocol.Object {
	var storage struct {
		object      protocol.Object
		digests     protocol.Digests
		digestBytes [24]byte
	}
	digestBytes := append(append(storage.digestBytes[:0], o.md5...), o.checksum...)
	digests, object := &storage.digests, &storage.object
	digests.Md5, digests.Checksum = digestBytes[:len(o.md5):len(o.md5)], digestBytes[len(o.md5):]
	digests.ChecksumAlgorithm, digests.ChecksumIsComposite = o.checksumAlgorithm, o.checksumIsComposite
	// At most one of the two IDs is set. Read as a transaction ID, an upload ID has term 0, which no leader has.
	object.Version = uint64(o.chunk.writeID) | o.uploadID
	object.Size, object.ModifiedUnixMs, object.PartCount, object.Digests = o.size, o.modifiedUnixMillis, o.partCount, digests
	return object
}

// decodeObject decodes a row of tableObject. value is nil for an absent row.
func (r *reader) decodeObject(key, value []byte) (object objectRow) {
	if !r.checkRow(key, object.decode(value)) {
		return objectRow{}
	}
	return object
}
