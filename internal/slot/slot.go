// Package slot divides the keys of a cluster into the hash slots that cells own.
package slot

import "github.com/cespare/xxhash/v2"

// Count is the number of slots. It never changes.
const Count = 4096

// Number identifies a slot, and is below Count.
type Number uint16

// Compute returns the slot of a key: the low 12 bits of the XXH64, with seed 0, of bucket, a slash and key. Stored data
// depends on this function, so it never changes.
func Compute(bucket, key string) Number {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.WriteString(bucket)
	_, _ = digest.WriteString("/")
	_, _ = digest.WriteString(key)
	return Number(digest.Sum64() % Count)
}
