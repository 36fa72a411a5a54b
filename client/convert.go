package client

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// getOptions returns *options, or the zero value for nil.
func getOptions[Options any](options *Options) Options {
	if options == nil {
		var zero Options
		return zero
	}
	return *options
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := slices.Grow([]To(nil), len(values))
	for _, value := range values {
		converted = append(converted, convert(value))
	}
	return converted
}

func validateBucketName(bucket string) error {
	return classifyError(ErrInvalidBucketName, protocol.ValidateBucketName(bucket))
}

func validateObjectName(bucket, key string) error {
	return cmp.Or(validateBucketName(bucket), classifyError(ErrInvalidKey, protocol.ValidateKey(key)))
}

func encodeHeaders(headers map[string]string) ([]*protocol.Header, error) {
	encoded := make([]*protocol.Header, 0, len(headers))
	for name, value := range headers {
		encoded = append(encoded, &protocol.Header{Name: strings.ToLower(name), Value: value})
	}
	slices.SortFunc(encoded, func(left, right *protocol.Header) int { return strings.Compare(left.Name, right.Name) })
	for index := 1; index < len(encoded); index++ {
		if name := encoded[index].Name; name == encoded[index-1].Name {
			return nil, newErrorf(ErrInvalidHeaders, "header %q occurs twice, in different letter case", name)
		}
	}
	return encoded, classifyError(ErrInvalidHeaders, protocol.ValidateHeaders(encoded))
}

// decodeHeadersInto overwrites headers, or allocates a map if that is nil and encoded is not empty.
func decodeHeadersInto(headers map[string]string, encoded []*protocol.Header) map[string]string {
	if headers == nil && len(encoded) > 0 {
		headers = make(map[string]string, len(encoded))
	}
	clear(headers)
	for _, header := range encoded {
		headers[header.Name] = header.Value
	}
	return headers
}

func encodeCondition(condition Condition) *protocol.Condition {
	if condition == (Condition{}) {
		return nil
	}
	// An ETag that consists only of quotes must not become the absence of a condition.
	return &protocol.Condition{
		IfMatch: cmp.Or(unquoteETag(condition.IfMatch), condition.IfMatch), IfAbsent: condition.IfAbsent,
		IfVersion: uint64(condition.IfVersion), IfLatestVersion: uint64(condition.IfLatestVersion),
	}
}

func unquoteETag(etag string) string {
	return strings.Trim(etag, `"`)
}

func encodeDigests(md5 []byte, checksum Checksum) *protocol.Digests {
	return &protocol.Digests{
		Md5: md5, ChecksumAlgorithm: checksum.Algorithm, Checksum: checksum.Value,
		ChecksumIsComposite: checksum.IsComposite,
	}
}

// decodeChecksum copies the value, because digests may belong to a pooled message.
func decodeChecksum(digests *protocol.Digests) Checksum {
	return Checksum{
		Algorithm: digests.GetChecksumAlgorithm(), Value: append([]byte(nil), digests.GetChecksum()...),
		IsComposite: digests.GetChecksumIsComposite(),
	}
}

func decodeObject(key string, object *protocol.Object) ObjectInfo {
	return decodeObjectInto(nil, key, object)
}

func decodeObjectInto(headers map[string]string, key string, object *protocol.Object) ObjectInfo {
	if object.GetIsDeleteMarker() {
		return ObjectInfo{
			Key: key, Modified: time.UnixMilli(object.ModifiedUnixMs), Version: decodeVersion(object.Version),
			VersionID: VersionID(object.VersionId), IsDeleteMarker: true,
		}
	}
	return ObjectInfo{
		Key:       key,
		Size:      int64(object.GetSize()),
		ETag:      protocol.FormatETag(object.GetDigests().GetMd5(), object.GetPartCount()),
		Modified:  time.UnixMilli(object.GetModifiedUnixMs()),
		Version:   decodeVersion(object.GetVersion()),
		VersionID: VersionID(object.GetVersionId()),
		Promoted:  decodeOptionalDate(object.GetPromotedUnixMs()),
		Headers:   decodeHeadersInto(headers, object.GetHeaders()),
		Checksum:  decodeChecksum(object.GetDigests()),
		PartCount: int(object.GetPartCount()),
		IsStriped: object.GetIsStriped(),
		Lock:      decodeLock(object.GetLock()),
	}
}

func decodeVersion(version uint64) Version {
	return cmp.Or(Version(version), unknownVersion)
}

func decodeOptionalDate(unixMillis int64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMillis)
}

// decodeWrittenObject requires an outcome that has an Object.
func decodeWrittenObject(key string, outcome *protocol.Outcome) ObjectInfo {
	info := decodeObject(key, outcome.GetObject())
	info.Version = decodeVersion(cmp.Or(outcome.GetVersion(), outcome.GetObject().GetVersion()))
	info.VersionID = VersionID(outcome.GetVersionId())
	return info
}

func encodeLimit(limit int) uint32 {
	if limit <= 0 || limit > MaxListEntries {
		return MaxListEntries
	}
	return uint32(limit)
}
