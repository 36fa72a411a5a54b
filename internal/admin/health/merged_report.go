package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// MergeReports adds up the reports of several cells. reports has an element for each of cells, which is nil if that is
// down. At least one is not. The fields that identify a leader or a log are those of the first cell that is not down.
func MergeReports(cells []CellReport, reports []*Report) *Report {
	first := cmp.Or(reports...)
	total := &Report{
		ClusterID: first.ClusterID, RawClusterID: first.RawClusterID, ClusterVersion: first.ClusterVersion,
		Leader: first.Leader, Term: first.Term, AppliedIndex: first.AppliedIndex, Encryption: first.Encryption,
		AcceptsPuts: !slices.Contains(reports, nil), HasBackup: true, Space: &SpaceReport{}, Cells: slices.Clone(cells),
		Gateways: []GatewayReport{}, Repair: RepairReport{Chunks: ChunkCounts{IsComplete: true}}, isMerged: true,
	}
	var buckets []*protocol.Bucket
	hasAllBuckets := true
	for index, report := range reports {
		if hasAllBuckets = hasAllBuckets && report != nil && report.Buckets != nil; report == nil {
			continue
		}
		total.addCell(&total.Cells[index], report)
		if hasAllBuckets && buckets == nil {
			buckets = report.Buckets.all
		} else if hasAllBuckets {
			protocol.AddBucketUsage(buckets, report.Buckets.all)
		}
	}
	if hasAllBuckets {
		total.Buckets = NewBucketsReport(buckets)
	}
	total.AssessHealth()
	return total
}

// addCell completes cell, which is an element of r.Cells, and adds its report to r.
func (r *Report) addCell(cell *CellReport, report *Report) {
	if cell.State = StateHealthy; !report.IsHealthy {
		cell.State = StateDegraded
	}
	cell.VolumeCount, cell.Usage = len(report.Volumes), report.Usage
	cell.BackupAgeSeconds, cell.HasBackup = report.BackupAgeSeconds, report.HasBackup
	addPrefix := func(destination *[]string, lines ...string) {
		for _, line := range lines {
			*destination = append(*destination, fmt.Sprintf("cell %d: %s", cell.Number, line))
		}
	}
	addPrefix(&r.cellProblems, report.Problems...)
	addPrefix(&r.cellWarnings, slices.DeleteFunc(slices.Clone(report.Warnings), func(line string) bool {
		return slices.ContainsFunc(gatewayChecks, func(check Check) bool { return check.Describe(report) == line })
	})...)
	addPrefix(&r.RefusedRegistrations, report.RefusedRegistrations...)
	for _, coordinator := range report.Coordinators {
		coordinator.Cell = &cell.Number
		r.Coordinators = append(r.Coordinators, coordinator)
	}
	for _, volume := range report.Volumes {
		volume.Cell = &cell.Number
		r.Volumes = append(r.Volumes, volume)
	}
	for _, cursor := range report.Notifications {
		cursor.Cell = &cell.Number
		r.Notifications = append(r.Notifications, cursor)
	}
	r.addGateways(report.Gateways)
	r.SuspendedLifecycles = slices.Compact(slices.Sorted(slices.Values(
		append(r.SuspendedLifecycles, report.SuspendedLifecycles...))))
	r.SuspendedRemovals = slices.Compact(slices.Sorted(slices.Values(
		append(r.SuspendedRemovals, report.SuspendedRemovals...))))
	r.UncheckedVolumes = append(r.UncheckedVolumes, report.UncheckedVolumes...)
	r.AcceptsPuts, r.PutRefusal = r.AcceptsPuts && report.AcceptsPuts, cmp.Or(r.PutRefusal, report.PutRefusal)
	r.LookupError = cmp.Or(r.LookupError, report.LookupError)
	r.HasBackup, r.BackupAgeSeconds = r.HasBackup && report.HasBackup, max(r.BackupAgeSeconds, report.BackupAgeSeconds)
	r.InDoubtCount += report.InDoubtCount
	r.Usage.Add(report.Usage)
	r.Repair.add(report.Repair)
	r.Stripes.add(report.Stripes)
	if space := report.Space; space != nil {
		r.Space.UsableBytes += space.UsableBytes
		r.Space.PendingDeletionCount += space.PendingDeletionCount
		r.Space.PendingDeletionSeconds = max(r.Space.PendingDeletionSeconds, space.PendingDeletionSeconds)
	}
}

func (r *RepairReport) add(other RepairReport) {
	r.UnderReplicatedCount += other.UnderReplicatedCount
	r.BacklogCount += other.BacklogCount
	r.DamagedCount += other.DamagedCount
	r.CopiedCount += other.CopiedCount
	r.CopiedBytes += other.CopiedBytes
	r.FailedCopyCount += other.FailedCopyCount
	r.RebalanceSourceCount += other.RebalanceSourceCount
	r.NoDestinationCount += other.NoDestinationCount
	r.SharedDomainCount += other.SharedDomainCount
	r.DeferredCount += other.DeferredCount
	r.MaintenanceOnlyCount += other.MaintenanceOnlyCount
	r.Chunks.TwoReadableCount += other.Chunks.TwoReadableCount
	r.Chunks.OneReadableCount += other.Chunks.OneReadableCount
	r.Chunks.UnreadableCount += other.Chunks.UnreadableCount
	r.Chunks.IsComplete = r.Chunks.IsComplete && other.Chunks.IsComplete
	r.VolumeBytesPerSecond = max(r.VolumeBytesPerSecond, other.VolumeBytesPerSecond)
	r.IsRebalancing = r.IsRebalancing || other.IsRebalancing
	r.IsRecountingSharedChunks = r.IsRecountingSharedChunks || other.IsRecountingSharedChunks
	r.IsMassOutage = r.IsMassOutage || other.IsMassOutage
}
