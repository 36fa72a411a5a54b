package protocol

import (
	"slices"
	"strings"
)

// AddBucketUsage adds the usage of buckets in one cell to that of the same buckets in totals, which is sorted by name.
// Removals count as suspended if any cell has suspended them.
func AddBucketUsage(totals, buckets []*Bucket) {
	for _, bucket := range buckets {
		index, isFound := slices.BinarySearchFunc(totals, bucket.Name,
			func(other *Bucket, name string) int { return strings.Compare(other.Name, name) })
		if isFound && totals[index].Lock != nil && bucket.Lock.GetIsSuspended() {
			totals[index].Lock.IsSuspended = true
		}
		if !isFound || totals[index].Usage == nil || bucket.Usage == nil {
			continue
		}
		total, part := totals[index].Usage, bucket.Usage
		total.ObjectCount += part.ObjectCount
		total.Bytes += part.Bytes
		total.HasBytes = total.HasBytes && part.HasBytes
		total.NoncurrentCount += part.NoncurrentCount
		total.NoncurrentBytes += part.NoncurrentBytes
		total.DeleteMarkerCount += part.DeleteMarkerCount
	}
}
