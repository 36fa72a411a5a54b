package health

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

// StripesReport describes the chunks that are stored as stripes, and their conversion. Sizes omit parity and replicas.
type StripesReport struct {
	// Shape is that of new stripes, such as "8+3", or empty if the volumes allow none.
	Shape string `json:"shape"`
	// ChunkCount and Bytes describe the stripes, and CountByShape divides ChunkCount.
	ChunkCount   uint64            `json:"chunk_count"`
	Bytes        uint64            `json:"bytes"`
	CountByShape map[string]uint64 `json:"count_by_shape"`
	// UnseparableCount is the number of stripes that are too wide to survive the loss of a failure domain.
	UnseparableCount uint64 `json:"unseparable_count"`
	// FormerReplicaBytes is the disk space of the replicas that converted chunks keep until a backup.
	FormerReplicaBytes uint64 `json:"former_replica_bytes"`
	// The remaining fields are those of protocol.StripeStatus.
	BacklogBytes   uint64 `json:"backlog_bytes"`
	PauseReason    string `json:"pause_reason,omitempty"`
	AwaitsBackup   bool   `json:"awaits_backup"`
	ConvertedCount uint64 `json:"converted_count"`
	FailedCount    uint64 `json:"failed_count"`
	LastFailure    string `json:"last_failure,omitempty"`
}

func newStripesReport(status *protocol.StripeStatus) StripesReport {
	counts := status.GetCounts()
	report := StripesReport{
		Shape: status.GetShape(), ChunkCount: counts.CountChunks(), Bytes: counts.SumChunkBytes(),
		CountByShape: map[string]uint64{}, FormerReplicaBytes: counts.GetFormerReplicaBytes(),
		UnseparableCount: counts.CountUnseparable(),
		BacklogBytes:     status.GetBacklogBytes(), PauseReason: quoteLineBreaks(status.GetPauseReason()),
		AwaitsBackup: status.GetAwaitsBackup(), ConvertedCount: status.GetConvertedCount(),
		FailedCount: status.GetFailedCount(), LastFailure: quoteLineBreaks(status.GetLastFailure()),
	}
	for _, shape := range counts.GetShapes() {
		report.CountByShape[protocol.GetStripeLayout(shape).String()] = shape.ChunkCount
	}
	return report
}

// add includes the stripes of another cell. Its shape and messages apply to that cell alone, and are omitted.
func (s *StripesReport) add(other StripesReport) {
	if s.CountByShape == nil {
		s.CountByShape = map[string]uint64{}
	}
	for shape, count := range other.CountByShape {
		s.CountByShape[shape] += count
	}
	s.ChunkCount += other.ChunkCount
	s.Bytes += other.Bytes
	s.UnseparableCount += other.UnseparableCount
	s.FormerReplicaBytes += other.FormerReplicaBytes
	s.BacklogBytes += other.BacklogBytes
	s.ConvertedCount += other.ConvertedCount
	s.FailedCount += other.FailedCount
	s.AwaitsBackup = s.AwaitsBackup || other.AwaitsBackup
}

// IsInUse reports whether some chunk is a stripe, or is due to become one.
func (s StripesReport) IsInUse() bool {
	return s.ChunkCount > 0 || s.BacklogBytes > 0 || s.PauseReason != "" || s.LastFailure != ""
}

// DescribeStorageClasses returns the size of the content of each class. Only the buckets give that of STANDARD.
func (r *Report) DescribeStorageClasses() string {
	text := fmt.Sprintf("%s STANDARD_IA in %s", humanize.IBytes(r.Stripes.Bytes),
		english.Plural(int(r.Stripes.ChunkCount), "stripe", ""))
	if shapes := slices.Sorted(maps.Keys(r.Stripes.CountByShape)); len(shapes) > 0 {
		text += " of " + strings.Join(shapes, " and ")
	}
	if r.Buckets == nil {
		return text
	}
	var totalBytes uint64
	for _, bucket := range r.Buckets.all {
		if !bucket.Usage.GetHasBytes() {
			return text
		}
		totalBytes += bucket.Usage.Bytes + bucket.Usage.NoncurrentBytes
	}
	return fmt.Sprintf("%s STANDARD, %s", humanize.IBytes(totalBytes-min(totalBytes, r.Stripes.Bytes)), text)
}

// DescribeConversion returns the backlog, and the space that the next backup frees.
func (s StripesReport) DescribeConversion() string {
	text := fmt.Sprintf("%s to convert, %s converted by this leader", humanize.IBytes(s.BacklogBytes),
		english.Plural(int(s.ConvertedCount), "chunk", ""))
	switch {
	case s.FormerReplicaBytes == 0:
		return text
	case s.AwaitsBackup:
		return fmt.Sprintf("%s; %s of former replicas wait for a backup", text, humanize.IBytes(s.FormerReplicaBytes))
	default:
		return fmt.Sprintf("%s; %s of former replicas are being checked against the last backup",
			text, humanize.IBytes(s.FormerReplicaBytes))
	}
}

func (r *Report) writeStripes(table io.Writer) {
	if r.Stripes.IsInUse() {
		fmt.Fprintf(table, "Classes\t%s\nConversion\t%s\n", r.DescribeStorageClasses(), r.Stripes.DescribeConversion())
	}
}

func describeUnseparableStripes(r *Report) string {
	return describeChunks(r.Stripes.UnseparableCount, "a stripe that is too wide for the failure domains, so the loss "+
		"of one domain can lose content: add volumes in further domains, or see the procedure")
}

func describePausedConversion(r *Report) string {
	if r.Stripes.PauseReason == "" {
		return ""
	}
	return "nothing is converted to stripes: " + r.Stripes.PauseReason
}

func describeFailedConversion(r *Report) string {
	if r.Stripes.LastFailure == "" {
		return ""
	}
	return "some chunks stay replicated until a later scan converts them; the last failure was: " + r.Stripes.LastFailure
}

// addStripeCondition extends a condition of replicated chunks by the corresponding one of stripes, if there are any.
func (r *Report) addStripeCondition(replicaCondition, stripeCondition string) string {
	if r.Stripes.ChunkCount == 0 {
		return replicaCondition
	}
	return replicaCondition + ", or " + stripeCondition
}
