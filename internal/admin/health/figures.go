package health

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// unknownFigure stands for a figure that the leader does not have.
const unknownFigure = "unknown"

// FormatLag returns LagEntries, or "unknown".
func (c CoordinatorReport) FormatLag() string {
	if c.LagEntries == nil {
		return unknownFigure
	}
	return humanize.Comma(int64(*c.LagEntries))
}

// FormatBytes returns one of the byte counts of the volume's Usage in binary units, or "unknown".
func (v VolumeReport) FormatBytes(count uint64) string {
	if v.IsUsageUnknown {
		return unknownFigure
	}
	return humanize.IBytes(count)
}

// DescribeStorage returns Usage.LiveBytes with the replicas that occupy them, which include the deleted ones.
func (r *Report) DescribeStorage() string {
	text := fmt.Sprintf("%s in %s replicas",
		humanize.IBytes(r.Usage.LiveBytes), humanize.Comma(int64(r.Usage.ReplicaCount)))
	if r.Space != nil && r.Space.PendingDeletionCount > 0 {
		text += " and " + english.Plural(int(r.Space.PendingDeletionCount), "deleted one", "")
	}
	return text
}

// DescribeUnknownUsage returns the clause that qualifies the byte counts of Usage, or "" if they are complete.
func (r *Report) DescribeUnknownUsage() string {
	count := 0
	for _, volume := range r.Volumes {
		if volume.IsUsageUnknown && volume.State != StateLost {
			count++
		}
	}
	if count == 0 {
		return ""
	}
	return ", without " + english.Plural(count, "volume", "") + " of unknown usage"
}
