package schema

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Every object row has a version, so that a later layout need not rewrite billions of rows. A row has version 2 only
// if it has a field that version 1 lacks, which needs cluster version 1.
const (
	objectRowVersion1 = 1
	objectRowVersion2 = 2
)

type ObjectKind uint8

const (
	// ObjectAbsent is the kind of the zero ObjectRow. It is never stored.
	ObjectAbsent ObjectKind = iota
	ObjectEmpty
	// ObjectSingleChunk has one chunk, which the object row owns.
	ObjectSingleChunk
	// ObjectUploaded has the chunks of a completed upload.
	ObjectUploaded

	objectKindBits = 2
)

// ObjectRow is the value of a row of TableObject or TableVersion. Its layout is:
//
//	uvarint     objectRowVersion << 2 | kind
//	ChunkRow    if the kind is ObjectSingleChunk
//	3 uvarints  if the kind is ObjectUploaded: upload ID, size, part count
//	uvarint     modification time in Unix milliseconds
//	bytes       MD5
//	string      checksum algorithm
//	bytes       checksum
//	uvarint     1 if the checksum is composite
//	strings     in version 1: the name and value of each header, up to the end of the row
//	fields      in version 2: the optional fields
//
// The slices of a decoded row refer to the encoded value.
type ObjectRow struct {
	Kind                ObjectKind
	Chunk               ChunkRow
	UploadID            uint64
	Size                uint64
	PartCount           uint32
	modifiedUnixMillis  int64
	MD5                 []byte
	checksumAlgorithm   string
	checksum            []byte
	checksumIsComposite bool
	encodedHeaders      []byte
	// IsEncryptedUpload means that the kind is ObjectUploaded and that all chunks are encrypted.
	IsEncryptedUpload bool
	// IsStripedUpload means that the kind is ObjectUploaded and that its chunks have been converted to stripes.
	IsStripedUpload bool
	// EmptyVersion is the version of an ObjectEmpty, or 0 if that was written at cluster version 0.
	EmptyVersion uint64
	// SharesSecond is protocol.Object.SharesSecond. A delete marker passes it on to the next version.
	SharesSecond bool
	Lock         Lock
	versionFields
	historyFields
}

func (o *ObjectRow) SetAttributes(modifiedUnixMillis int64, digests *protocol.Digests, headers []*protocol.Header) {
	o.modifiedUnixMillis = modifiedUnixMillis
	o.MD5, o.checksum = digests.GetMd5(), digests.GetChecksum()
	o.checksumAlgorithm, o.checksumIsComposite = digests.GetChecksumAlgorithm(), digests.GetChecksumIsComposite()
	o.SetHeaders(headers)
}

// SetHeaders does not modify the value from which the row was decoded.
func (o *ObjectRow) SetHeaders(headers []*protocol.Header) {
	o.encodedHeaders = nil
	for _, header := range headers {
		o.encodedHeaders = appendString(appendString(o.encodedHeaders, header.Name), header.Value)
	}
}

// AppendTo appends the encoded row, or nothing for an absent object.
func (o *ObjectRow) AppendTo(buffer []byte) []byte {
	if o.Kind == ObjectAbsent {
		return buffer
	}
	version, encryption := byte(objectRowVersion1), o.Chunk.getEncryption()
	if encryption != nil || o.IsEncryptedUpload || o.EmptyVersion != 0 || o.versionFields != (versionFields{}) ||
		o.hasHistory() || o.SharesSecond || o.IsStriped() || o.Lock != (Lock{}) {
		version = objectRowVersion2
	}
	buffer = append(buffer, version<<objectKindBits|byte(o.Kind))
	switch o.Kind {
	case ObjectSingleChunk:
		buffer = o.Chunk.appendPrefix(buffer)
	case ObjectUploaded:
		for _, field := range [...]uint64{o.UploadID, o.Size, uint64(o.PartCount)} {
			buffer = binary.AppendUvarint(buffer, field)
		}
	}
	buffer = binary.AppendUvarint(buffer, uint64(o.modifiedUnixMillis))
	buffer = AppendBytes(appendString(AppendBytes(buffer, o.MD5), o.checksumAlgorithm), o.checksum)
	var compositeFlag byte
	if o.checksumIsComposite {
		compositeFlag = 1
	}
	if buffer = append(buffer, compositeFlag); version == objectRowVersion1 {
		return append(buffer, o.encodedHeaders...)
	}
	buffer = appendOptionalField(appendOptionalField(buffer, tagHeaders, o.encodedHeaders), tagEncryption, encryption)
	if o.IsEncryptedUpload {
		buffer = append(buffer, tagEncryptedUpload, 0)
	}
	if o.EmptyVersion != 0 {
		buffer = binary.BigEndian.AppendUint64(append(buffer, tagEmptyVersion, 8), o.EmptyVersion)
	}
	if buffer = o.appendHistoryField(o.appendVersionField(buffer)); o.SharesSecond {
		buffer = append(buffer, tagSharesSecond, 0)
	}
	if buffer = o.Chunk.appendStripeField(buffer); o.IsStripedUpload {
		buffer = append(buffer, tagStripedUpload, 0)
	}
	return o.Lock.appendField(buffer)
}

// IsStriped is protocol.Object.IsStriped.
func (o *ObjectRow) IsStriped() bool {
	return o.IsStripedUpload || o.Chunk.IsStripe()
}

func readObjectKind(d *decoder) (kind ObjectKind, version uint64) {
	tag := d.readUvarint()
	if version = tag >> objectKindBits; version != objectRowVersion1 && version != objectRowVersion2 {
		d.err = fmt.Errorf("%w: object row has version %d, expected 1 or 2", ErrUnknownFormat, version)
		return ObjectAbsent, version
	}
	kind = ObjectKind(tag & (1<<objectKindBits - 1))
	if kind == ObjectAbsent {
		d.fail()
	}
	return kind, version
}

// decode fills a zero ObjectRow from value, which is nil for an absent object.
func (o *ObjectRow) Decode(value []byte) error {
	if value == nil {
		return nil
	}
	d := decoder{remaining: value}
	var version uint64
	switch o.Kind, version = readObjectKind(&d); o.Kind {
	case ObjectAbsent:
		return d.err
	case ObjectSingleChunk:
		o.Chunk.readFrom(&d)
		o.Size = uint64(o.Chunk.Size)
	case ObjectUploaded:
		o.UploadID, o.Size, o.PartCount = d.readUvarint(), d.readUvarint(), uint32(d.readUvarint())
	}
	o.modifiedUnixMillis = int64(d.readUvarint())
	o.MD5, o.checksumAlgorithm, o.checksum = d.readBytes(), d.readString(), d.readBytes()
	o.checksumIsComposite = d.readUvarint() != 0
	if version == objectRowVersion1 {
		o.encodedHeaders = d.remaining
	} else {
		d.readOptionalFields(o, &o.Chunk)
	}
	return d.err
}

func (o *ObjectRow) DecodeHeaders() ([]*protocol.Header, error) {
	var headers []*protocol.Header
	d := decoder{remaining: o.encodedHeaders}
	for len(d.remaining) > 0 {
		headers = append(headers, &protocol.Header{Name: d.readString(), Value: d.readString()})
	}
	return headers, d.err
}

// GetSize also works for a row of one chunk that has not been decoded, in which Size is not set.
func (o *ObjectRow) GetSize() int64 {
	if o.Kind == ObjectSingleChunk {
		return int64(o.Chunk.Size)
	}
	return int64(o.Size)
}

// EmptyVersionFlag tells the version of an empty object from a transaction ID and an upload ID.
const EmptyVersionFlag = 1 << 63

// GetVersion returns the Object.version of a lookup, which is 0 only for an absent object.
func (o *ObjectRow) GetVersion() uint64 {
	if o.Kind == ObjectEmpty && o.EmptyVersion == 0 {
		// The row stores no ID. Versions with equal rows differ in nothing that a client can read.
		return xxh3.Hash(o.AppendTo(nil)) | EmptyVersionFlag
	}
	return o.getStoredID()
}

// PinVersion must precede a change of the row, which would change a version that is the row's hash.
func (o *ObjectRow) PinVersion() {
	if o.Kind == ObjectEmpty {
		o.EmptyVersion = o.GetVersion()
	}
}

func (o *ObjectRow) getStoredID() uint64 {
	// At most one of the IDs is set. Read as a transaction ID, an upload ID has term 0, which no leader has.
	return uint64(o.Chunk.WriteID) | o.UploadID | o.EmptyVersion
}

// ToMessage returns the object without key and headers. The result shares no memory with the row, and takes one
// allocation for an MD5 and a CRC.
func (o *ObjectRow) ToMessage() *protocol.Object {
	var storage struct {
		object      protocol.Object
		digests     protocol.Digests
		digestBytes [24]byte
	}
	digestBytes := append(append(storage.digestBytes[:0], o.MD5...), o.checksum...)
	digests, object := &storage.digests, &storage.object
	digests.Md5, digests.Checksum = digestBytes[:len(o.MD5):len(o.MD5)], digestBytes[len(o.MD5):]
	digests.ChecksumAlgorithm, digests.ChecksumIsComposite = o.checksumAlgorithm, o.checksumIsComposite
	object.Version = o.getStoredID()
	object.Size, object.ModifiedUnixMs, object.PartCount = o.Size, o.modifiedUnixMillis, o.PartCount
	object.Digests, object.IsStriped, object.Lock = digests, o.IsStriped(), o.Lock.ToMessage()
	object.IsEncrypted = o.IsEncryptedUpload || o.Chunk.getEncryption() != nil
	object.IsDeleteMarker, object.NoncurrentUnixMs = o.IsDeleteMarker, o.NoncurrentUnixMillis
	if o.Versioning != protocol.Versioning_VERSIONING_UNSET || !o.IsLatest() {
		object.VersionId = o.FormatVersionID()
	}
	return object
}

// DecodeObject decodes a row of TableObject or TableVersion. value is nil for an absent row.
func DecodeObject(r Reader, key, value []byte) (object ObjectRow) {
	if !CheckRow(r, key, object.Decode(value)) {
		return ObjectRow{}
	}
	return object
}
