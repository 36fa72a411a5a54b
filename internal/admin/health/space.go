package health

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

// lowUsableRatio is the share of the volumes' space below which the usable space is a warning.
const lowUsableRatio = 0.15

// SpaceReport holds the fields of protocol.SpaceStatus.
type SpaceReport struct {
	UsableBytes            uint64 `json:"usable_bytes"`
	HeadroomBytes          int64  `json:"headroom_bytes"`
	HeadroomDomain         string `json:"headroom_domain"`
	PendingDeletionCount   uint64 `json:"pending_deletion_count"`
	PendingDeletionSeconds int64  `json:"pending_deletion_seconds"`
}

// newSpaceReport returns nil for a leader of the first release, which sends no status.
func newSpaceReport(status *protocol.SpaceStatus) *SpaceReport {
	if status == nil {
		return nil
	}
	return &SpaceReport{
		UsableBytes: status.UsableBytes, HeadroomBytes: status.HeadroomBytes,
		HeadroomDomain: quoteLineBreaks(status.HeadroomDomain), PendingDeletionCount: status.PendingDeletionCount,
		PendingDeletionSeconds: (status.PendingDeletionMillis + 999) / 1000,
	}
}

func (r *Report) writeSpace(table io.Writer) {
	space := r.Space
	if space == nil {
		return
	}
	fmt.Fprintf(table, "Space\tabout %s usable for new objects", humanize.IBytes(space.UsableBytes))
	if space.HeadroomDomain != "" && space.HeadroomBytes >= 0 {
		fmt.Fprintf(table, "; about %s of headroom if %s is lost",
			humanize.IBytes(uint64(space.HeadroomBytes)), space.HeadroomDomain)
	}
	fmt.Fprintln(table)
	if count := space.PendingDeletionCount; count > 0 {
		// The queues hold no sizes, and the mean size of the other replicas can be wrong by any factor.
		fmt.Fprintf(table, "Deletions\t%d replicas are not freed yet; the last one's grace ends in %v\n",
			count, time.Duration(space.PendingDeletionSeconds)*time.Second)
	}
}

// IsFull reports whether the volume is read-only for lack of space.
func (v VolumeReport) IsFull() bool {
	space := protocol.Space{StoredBytes: int64(v.StoredBytes), FreeBytes: int64(v.FreeBytes)}
	return v.State == StateReadOnly && v.CapacityBytes > 0 && space.GetFullness() >= protocol.PutFullnessLimit
}

func (r *Report) countFullVolumes() (count int) {
	for _, volume := range r.Volumes {
		if volume.IsFull() {
			count++
		}
	}
	return count
}

func describeFullVolumes(r *Report) string {
	if count := r.countFullVolumes(); count > 0 {
		return english.Plural(count, "volume is full", "volumes are full")
	}
	return ""
}

// describeReadOnlyVolumes omits the full ones, which serve their replicas and can stay so for months.
func describeReadOnlyVolumes(r *Report) string {
	if count := r.CountVolumes()[StateReadOnly] - r.countFullVolumes(); count > 0 {
		return english.Plural(count, "volume is ", "volumes are ") + string(StateReadOnly)
	}
	return ""
}

func describeLowUsableSpace(r *Report) string {
	objectBytes := float64(r.Usage.StoredBytes+r.Usage.FreeBytes) / protocol.PutLayout.ComputeStorageFactor()
	if r.Space == nil || float64(r.Space.UsableBytes) >= lowUsableRatio*objectBytes {
		return ""
	}
	return fmt.Sprintf("only %s, or %.0f%% of the volumes' space, is usable for new objects",
		humanize.IBytes(r.Space.UsableBytes), 100*float64(r.Space.UsableBytes)/objectBytes)
}

func describeNegativeHeadroom(r *Report) string {
	if r.Space == nil || r.Space.HeadroomBytes >= 0 {
		return ""
	}
	return fmt.Sprintf("no headroom: if failure domain %s is lost, its repair will lack about %s",
		r.Space.HeadroomDomain, humanize.IBytes(uint64(-r.Space.HeadroomBytes)))
}

func describeCopiesWithoutDestination(r *Report) string {
	if r.Repair.NoDestinationCount == 0 {
		return ""
	}
	return r.addStripeCondition(fmt.Sprintf("no volume has space for the copies of about %s",
		english.Plural(int(r.Repair.NoDestinationCount), "replica", "")),
		"the remaining volumes and failure domains are too few for a stripe")
}

func describeFullCoordinators(r *Report) string {
	return describeNodes("coordinators whose disk is full", r.selectCoordinators((*protocol.Activity).GetIsDiskFull))
}

func describeLowCoordinatorSpace(r *Report) string {
	isLow := func(activity *protocol.Activity) bool { return activity.GetFileSystem().IsLowOnBytes() }
	return describeNodes("coordinators whose disk is over 80% used", r.selectCoordinators(isLow))
}

func describeLowInodes(r *Report) string {
	names := r.selectCoordinators(func(activity *protocol.Activity) bool {
		return activity.GetFileSystem().IsLowOnInodes()
	})
	for _, volume := range r.Volumes {
		if volume.Disk.IsLowOnInodes {
			names = append(names, volume.Name)
		}
	}
	return describeNodes("nodes whose file system has used over 80% of its inodes", names)
}

func (r *Report) selectCoordinators(isSelected func(*protocol.Activity) bool) (addresses []string) {
	for _, coordinator := range r.Coordinators {
		if isSelected(coordinator.Activity) {
			addresses = append(addresses, coordinator.Address)
		}
	}
	return addresses
}

func describeNodes(condition string, names []string) string {
	if len(names) == 0 {
		return ""
	}
	return condition + ": " + strings.Join(names, ", ")
}
