package client

import (
	"io"
	"math"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Limits of the store.
const (
	// MaxKeyBytes bounds the UTF-8 encoding of a key.
	MaxKeyBytes = protocol.MaxKeyBytes
	// MinPartBytes applies to every part of a multipart upload except the last.
	MinPartBytes = protocol.MinPartBytes
	// MaxPartBytes bounds a part and a single put.
	MaxPartBytes = protocol.MaxPartBytes
	// MaxPartCount is the highest part number.
	MaxPartCount = protocol.MaxPartCount
	// MaxListEntries bounds a page of any listing.
	MaxListEntries = protocol.MaxListEntries
)

// ObjectInfo describes one version of a key.
type ObjectInfo struct {
	Key  string
	Size int64
	// ETag is the hexadecimal MD5 of the content, without quotes. For a multipart object it is the MD5 of the parts'
	// MD5s, followed by "-" and PartCount.
	ETag     string
	Modified time.Time
	Version  Version
	// VersionID is empty if the bucket's versioning is off, unless the request was for versions.
	VersionID VersionID
	// SourceVersionID is the version that Copy has read. It is empty if the source's bucket has no versioning.
	SourceVersionID VersionID
	// IsDeleteMarker means that the version records a delete, and has no content and no ETag.
	IsDeleteMarker bool
	// Promoted, if not zero, is when the removal of a newer version made this one current again. Only Get and Head of the
	// current version set it.
	Promoted time.Time
	// SharesSecond means that the key has had another version with the same second of Modified, so that an HTTP date does
	// not identify this one. It is set only for the [GetOptions] Check of a current version.
	SharesSecond bool
	// Headers has lower-case names. Only Get and Head set it.
	Headers  map[string]string
	Checksum Checksum
	// PartCount is 0 unless a multipart upload wrote the object.
	PartCount int
	// IsStriped means that a [Transition] has converted the content. S3 calls that the storage class STANDARD_IA.
	IsStriped bool
	// Lock is set by Get, Head and listings, but not by a write.
	Lock ObjectLock
}

// Version identifies one write of a key. Unlike an ETag it never repeats, even if the same content is put again. It
// has no order, and is never 0. Where it is unknown, which needs data of the first release, it has a value
// that no condition matches; Head then returns the true one.
type Version uint64

const unknownVersion Version = math.MaxUint64

// Checksum is an application's own checksum, which is stored with an object or part without verification. The zero
// value means none.
type Checksum struct {
	// Algorithm is a name such as "CRC32".
	Algorithm string
	// Value has at most 64 bytes.
	Value []byte
	// IsComposite means that Value covers the parts' checksums instead of the content.
	IsComposite bool
}

// Condition is evaluated atomically with the mutation that carries it, which fails with [ErrPreconditionFailed]
// unless it holds. The zero value always holds.
type Condition struct {
	// IfMatch is the ETag that the key must have, or "*" for any. An absent key gives ErrKeyNotFound.
	IfMatch string
	// IfAbsent requires that the key does not exist.
	IfAbsent bool
	// IfVersion, if not 0, is the version that the key must have.
	IfVersion Version
	// IfLatestVersion is IfVersion that also matches a delete marker. A write or delete that adds a version under it
	// also requires that versioning is enabled, so that it replaces none.
	IfLatestVersion Version
}

func (c Condition) comparesVersion() bool {
	return c.IfVersion != 0 || c.IfLatestVersion != 0
}

// PutOptions configures a write of an object or a part.
type PutOptions struct {
	// Size is the length of the body, or 0 or -1 if it is unknown. A known size saves copying.
	Size int64
	// Headers holds content headers and user metadata. Names are stored in lower case. A part has none. S3 clients see
	// only the content headers and the names that begin with x-amz-meta-.
	Headers map[string]string
	// Tags, if not nil, are the object's tags. A part has none.
	Tags map[string]string
	// Lock needs a bucket with Object Lock, whose default applies if it has no retention. A part has none, and a copy
	// never inherits that of its source.
	Lock ObjectLock
	// Condition does not apply to a part.
	Condition Condition
	// ExpectedMD5, if not nil, is the MD5 that the body must have.
	ExpectedMD5 []byte
	// Tee, if not nil, receives the whole body, in order, before Verify runs. It is meant for hashes, and may be
	// called on another goroutine while the body is being read.
	Tee io.Writer
	// Verify, if not nil, runs after the body has returned io.EOF and before anything becomes visible. Its checksum
	// is stored. Its error aborts the write and is returned wrapped.
	Verify func() (Checksum, error)
}

// GetOptions selects what a get reads.
type GetOptions struct {
	// VersionID, if not empty, selects a version instead of the current one.
	VersionID VersionID
	// Offset is the first byte to read. A negative value selects the last -Offset bytes.
	Offset int64
	// Length is clamped to the end of the object. 0 selects everything from Offset on.
	Length int64
	// PartNumber, if not 0, selects a part, counted from 1, instead of Offset and Length. An object that is not
	// multipart has one part.
	PartNumber int
	// OmitContent resolves the range without reading it. The returned Object is then at its end.
	OmitContent bool
	// PublicOnly makes the get fail with ErrNotPublic unless the bucket's policy makes the key public.
	PublicOnly bool
	// IncludeParts sets Object.Parts.
	IncludeParts bool
	// Check, if not nil, sees the current version before the range is validated and content is read. Its error ends
	// the get and is returned wrapped. It runs again if the get has to switch to a newer version.
	Check func(ObjectInfo) error
	// Reuse, if not nil, is a zero or closed Object that the get overwrites and returns instead of allocating one. Its
	// Headers map is overwritten too, also by a get that fails.
	Reuse *Object
}

// CopySource selects the content that [Client.Copy] and [Client.CopyPart] read.
type CopySource struct {
	Bucket string
	Key    string
	GetOptions
}

// ListOptions selects a page of keys.
type ListOptions struct {
	Prefix string
	// Delimiter, if not empty, folds the keys that contain it after Prefix into common prefixes.
	Delimiter string
	// StartAfter excludes the keys and common prefixes up to and including it.
	StartAfter string
	// Limit bounds keys and common prefixes together. 0, or a value above MaxListEntries, selects MaxListEntries.
	Limit int
}

// ListPage is one linearizable page of keys, in byte order.
type ListPage struct {
	Objects        []ObjectInfo
	CommonPrefixes []string
	IsTruncated    bool
	// NextStartAfter is the StartAfter of the next page, if IsTruncated.
	NextStartAfter string
}
