package history

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

const contentBlockBytes = 4096

// Content identifies pseudorandom bytes, so that a history need not store them.
type Content struct {
	Seed uint64 `json:"seed"`
	Size int64  `json:"size"`
}

// Generate returns the part of the content that lies within selection.
func (c Content) Generate(selection Range) []byte {
	start, end := min(selection.Offset, c.Size), c.Size
	if selection.Length > 0 {
		end = min(end, start+selection.Length)
	}
	alignedStart := start - start%contentBlockBytes
	data := make([]byte, 0, end-alignedStart+8)
	var source rand.PCG
	for offset := alignedStart; offset < end; offset += 8 {
		if offset%contentBlockBytes == 0 {
			source.Seed(c.Seed, uint64(offset))
		}
		data = binary.LittleEndian.AppendUint64(data, source.Uint64())
	}
	return data[start-alignedStart : end-alignedStart]
}

func computeETag(data []byte) string {
	return fmt.Sprintf("%x", md5.Sum(data))
}

func computeMultipartETag(parts [][]byte) string {
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf("%s-%d", computeETag(digests), len(parts))
}
