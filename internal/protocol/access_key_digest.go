package protocol

import "github.com/zeebo/xxh3"

// ComputeAccessKeyDigest returns a digest of an AccessKeyIndex, given an encoded AccessKey or the concatenated digests
// of all entries.
func ComputeAccessKeyDigest(encoded []byte) []byte {
	digest := xxh3.Hash128(encoded).Bytes()
	return digest[:]
}
