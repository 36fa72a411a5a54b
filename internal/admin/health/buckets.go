package health

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/protocol"
)

// maxListedBuckets bounds BucketsReport.Largest, because a cluster may have 10,000 buckets.
const maxListedBuckets = 5

// BucketsReport summarizes the buckets of a cluster.
type BucketsReport struct {
	Count int `json:"count"`
	// Largest is sorted by the size of all versions.
	Largest []BucketReport `json:"largest"`

	all []*protocol.Bucket
}

// BucketReport is the usage of one bucket, without replication.
type BucketReport struct {
	Name        string `json:"name"`
	ObjectCount uint64 `json:"object_count"`
	// Bytes is nil until the objects of cluster version 0 have been added up.
	Bytes *uint64 `json:"bytes"`
	// NoncurrentBytes is the size of the noncurrent versions, which the other fields omit.
	NoncurrentBytes uint64 `json:"noncurrent_bytes"`
}

// FormatBytes returns Bytes in binary units, or "unknown".
func (b BucketReport) FormatBytes() string {
	if b.Bytes == nil {
		return "unknown"
	}
	return humanize.IBytes(*b.Bytes)
}

// NewBucketsReport counts buckets and describes the largest.
func NewBucketsReport(buckets []*protocol.Bucket) *BucketsReport {
	report := &BucketsReport{Count: len(buckets), Largest: []BucketReport{}}
	report.all = buckets
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(bucket *protocol.Bucket) bool { return bucket.Usage == nil })
	// The largest buckets are the last whose bytes become known, so all are ranked by object count until then.
	lacksBytes := slices.ContainsFunc(buckets, func(bucket *protocol.Bucket) bool { return !bucket.Usage.HasBytes })
	slices.SortStableFunc(buckets, func(left, right *protocol.Bucket) int {
		if lacksBytes {
			return cmp.Compare(right.Usage.ObjectCount, left.Usage.ObjectCount)
		}
		return cmp.Compare(right.Usage.Bytes+right.Usage.NoncurrentBytes, left.Usage.Bytes+left.Usage.NoncurrentBytes)
	})
	for _, bucket := range buckets[:min(len(buckets), maxListedBuckets)] {
		listed := BucketReport{
			Name: bucket.Name, ObjectCount: bucket.Usage.ObjectCount, NoncurrentBytes: bucket.Usage.NoncurrentBytes,
		}
		if bucket.Usage.HasBytes {
			listed.Bytes = &bucket.Usage.Bytes
		}
		report.Largest = append(report.Largest, listed)
	}
	return report
}

// CountOmitted returns the number of buckets that Largest lacks.
func (r *BucketsReport) CountOmitted() int {
	return r.Count - len(r.Largest)
}

func (r *Report) writeBuckets(table io.Writer) {
	if r.Buckets == nil || len(r.Buckets.Largest) == 0 {
		return
	}
	fmt.Fprintln(table, "\nBUCKET\tOBJECTS\tSIZE\tNONCURRENT")
	for _, bucket := range r.Buckets.Largest {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", bucket.Name, humanize.Comma(int64(bucket.ObjectCount)),
			bucket.FormatBytes(), humanize.IBytes(bucket.NoncurrentBytes))
	}
	if count := r.Buckets.CountOmitted(); count > 0 {
		fmt.Fprintf(table, "%d more; 'zalstore bucket usage' lists all of them.\n", count)
	}
}
