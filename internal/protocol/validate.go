package protocol

import (
	"net/netip"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
)

const (
	minBucketNameBytes = 3
	maxBucketNameBytes = 63
)

// ValidateBucketName returns a Code_INVALID_ARGUMENT error unless name follows S3's rules for bucket names.
func ValidateBucketName(name string) error {
	if len(name) < minBucketNameBytes || len(name) > maxBucketNameBytes {
		return Errorf(Code_INVALID_ARGUMENT, "bucket name has %d bytes, expected %d to %d",
			len(name), minBucketNameBytes, maxBucketNameBytes)
	}
	for index, character := range []byte(name) {
		isAlphanumeric := 'a' <= character && character <= 'z' || '0' <= character && character <= '9'
		isInnerSeparator := (character == '-' || character == '.') && index > 0 && index < len(name)-1
		if !isAlphanumeric && !isInnerSeparator {
			return Errorf(Code_INVALID_ARGUMENT, "bucket name %q must consist of lower-case letters, digits, "+
				"hyphens and periods, and must start and end with a letter or digit", name)
		}
	}
	if strings.Contains(name, "..") {
		return Errorf(Code_INVALID_ARGUMENT, "bucket name %q has adjacent periods", name)
	}
	if strings.Contains(name, ".") {
		if _, err := netip.ParseAddr(name); err == nil {
			return Errorf(Code_INVALID_ARGUMENT, "bucket name %q is an IP address", name)
		}
	}
	return nil
}

// ValidateKey returns a Code_INVALID_ARGUMENT error unless key is 1 to MaxKeyBytes bytes of UTF-8.
func ValidateKey(key string) error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return Errorf(Code_INVALID_ARGUMENT, "key has %d bytes, expected 1 to %d", len(key), MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return Errorf(Code_INVALID_ARGUMENT, "key %q is not valid UTF-8", key)
	}
	return nil
}

// ValidateHeaders returns a Code_INVALID_ARGUMENT error unless headers can be written to an HTTP response unchanged,
// have lower-case names and are within MaxHeaderBytes and MaxTagBytes.
func ValidateHeaders(headers []*Header) error {
	return ValidateHeadersAtVersion(headers, ClusterVersion2)
}

// ValidateHeadersAtVersion is ValidateHeaders with the limits of version.
func ValidateHeadersAtVersion(headers []*Header, version ClusterVersion) error {
	totalBytes, tagBytes := 0, 0
	for _, header := range headers {
		name, value := header.GetName(), header.GetValue()
		if name == TagsHeader && version >= ClusterVersion2 {
			if tagBytes += len(name) + len(value); tagBytes > MaxTagBytes {
				return Errorf(Code_INVALID_ARGUMENT, "tags exceed the limit of %d bytes", MaxTagBytes)
			}
		} else if totalBytes += len(name) + len(value); totalBytes > MaxHeaderBytes {
			return Errorf(Code_INVALID_ARGUMENT, "headers exceed the limit of %d bytes", MaxHeaderBytes)
		}
		if !httpguts.ValidHeaderFieldName(name) || name != strings.ToLower(name) {
			return Errorf(Code_INVALID_ARGUMENT, "header name %q is not a lower-case HTTP token", name)
		}
		if !httpguts.ValidHeaderFieldValue(value) || !utf8.ValidString(value) {
			return Errorf(Code_INVALID_ARGUMENT, "value of header %q has a control character or is not UTF-8", name)
		}
	}
	return nil
}

// ValidateChecksum returns a Code_INVALID_ARGUMENT error unless the application's checksum in digests is within
// MaxChecksumBytes and MaxChecksumAlgorithmBytes.
func ValidateChecksum(digests *Digests) error {
	valueBytes, algorithmBytes := len(digests.GetChecksum()), len(digests.GetChecksumAlgorithm())
	if valueBytes > MaxChecksumBytes || algorithmBytes > MaxChecksumAlgorithmBytes {
		return Errorf(Code_INVALID_ARGUMENT,
			"checksum value and algorithm have %d and %d bytes, expected at most %d and %d",
			valueBytes, algorithmBytes, MaxChecksumBytes, MaxChecksumAlgorithmBytes)
	}
	return nil
}
