// Package health interprets the status of a cluster: the report, its text form and the checks that find problems and
// risks in it. It makes no calls.
package health

import (
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Report is the status of a cluster. Its JSON form is the output of 'zalstore status --json'.
type Report struct {
	ClusterID      string                  `json:"cluster_id"`
	ClusterVersion protocol.ClusterVersion `json:"cluster_version"`
	// IsHealthy means that Problems is empty, so any one node may be stopped.
	IsHealthy bool     `json:"healthy"`
	Problems  []string `json:"problems"`
	// Warnings name risks that do not make it unsafe to stop a node.
	Warnings     []string            `json:"warnings"`
	AcceptsPuts  bool                `json:"accepts_puts"`
	Leader       string              `json:"leader"`
	Term         uint64              `json:"term"`
	AppliedIndex uint64              `json:"applied_index"`
	InDoubtCount uint64              `json:"in_doubt_count"`
	Usage        Usage               `json:"usage"`
	Repair       RepairReport        `json:"repair"`
	Stripes      StripesReport       `json:"stripes"`
	Coordinators []CoordinatorReport `json:"coordinators"`
	Volumes      []VolumeReport      `json:"volumes"`
	Gateways     []GatewayReport     `json:"gateways"`
	// RefusedRegistrations says why the leader does not let some processes join as volumes.
	RefusedRegistrations []string `json:"refused_registrations,omitempty"`
	// BackupAgeSeconds counts from the formation of the cluster unless HasBackup. It is 0 at cluster version 0.
	BackupAgeSeconds int64 `json:"backup_age_seconds"`
	HasBackup        bool  `json:"has_backup"`
	// Notifications has an element for each cell, bucket and target.
	Notifications []NotificationReport `json:"notifications,omitempty"`
	// SuspendedLifecycles names the buckets whose lifecycle rules are suspended.
	SuspendedLifecycles []string `json:"suspended_lifecycles,omitempty"`
	// SuspendedRemovals names the buckets with Object Lock in which no version can be removed.
	SuspendedRemovals []string `json:"suspended_removals,omitempty"`
	// UncheckedVolumes names the volumes for which the lifecycle rules wait after a start of all coordinators.
	UncheckedVolumes []string `json:"unchecked_volumes,omitempty"`
	// PutRefusal is set if AcceptsPuts is false for lack of space or of a raise, a maintenance, or the clocks.
	PutRefusal string       `json:"put_refusal,omitempty"`
	Space      *SpaceReport `json:"space,omitempty"`

	Encryption EncryptionReport `json:"encryption"`
	// LookupError is set by ProbeCluster if a linearizable lookup failed.
	LookupError string `json:"lookup_error,omitempty"`
	// Buckets is set by ProbeCluster if the cluster answers queries.
	Buckets *BucketsReport `json:"buckets,omitempty"`
	// Cells is empty for a cluster of one cell, and for a report that describes only one of several.
	Cells []CellReport `json:"cells,omitempty"`

	// RawClusterID is ClusterID as a number.
	RawClusterID protocol.ClusterID `json:"-"`
	// isMerged means that the report adds up Cells, whose own checks have found cellProblems and cellWarnings.
	isMerged                   bool
	cellProblems, cellWarnings []string
}

// CoordinatorReport is the status of one coordinator.
type CoordinatorReport struct {
	// Cell is set only in a report of several cells.
	Cell *uint32 `json:"cell,omitempty"`
	// BrokenLinks names the running nodes that the coordinator cannot call.
	BrokenLinks string `json:"broken_links,omitempty"`
	// SlowReason is the symptom of a slow coordinator, and UnreadyReason the answer of one that is not ready.
	SlowReason    string `json:"slow_reason,omitempty"`
	UnreadyReason string `json:"unready_reason,omitempty"`
	Address       string `json:"address"`
	Release       string `json:"release"`
	State         State  `json:"state"`
	IsVoter       bool   `json:"voter"`
	IsNonVoting   bool   `json:"non_voting,omitempty"`
	// FailureDomain is empty if the coordinator is down, or has no --failure-domain.
	FailureDomain string `json:"failure_domain,omitempty"`
	// LagEntries is nil if the coordinator has acknowledged nothing to this leader.
	LagEntries *uint64 `json:"lag_entries"`
	// StateCheck is nil if the leader has not compared its metadata with this coordinator's.
	StateCheck *protocol.StateCheck `json:"state_check,omitempty"`
	// Activity is nil if the coordinator is down.
	Activity *protocol.Activity `json:"-"`
}

// VolumeReport is the status of one volume.
type VolumeReport struct {
	// Cell is set only in a report of several cells, each of which numbers its own volumes.
	Cell          *uint32           `json:"cell,omitempty"`
	ID            protocol.VolumeID `json:"id"`
	Name          string            `json:"name"`
	Address       string            `json:"address"`
	FailureDomain string            `json:"failure_domain"`
	Release       string            `json:"release"`
	State         State             `json:"state"`
	IsWitness     bool              `json:"witness"`
	// IsRetaining means that the volume frees none of the replicas that it held before a restore.
	IsRetaining bool `json:"retaining"`
	// IsLive means that the volume sends heartbeats.
	IsLive bool `json:"live"`
	// IsFlapping means that the volume is live, but has failed repeatedly at short intervals.
	IsFlapping bool `json:"flapping"`
	// RestartCount is the number of its latest restarts that each followed the previous start within 10 minutes.
	RestartCount uint32 `json:"restart_count,omitempty"`
	// SlowReason is the symptom of a slow volume, and UnreadyReason the answer of one that is not ready.
	SlowReason    string `json:"slow_reason,omitempty"`
	UnreadyReason string `json:"unready_reason,omitempty"`
	// DowntimeSeconds adds up the volume's outages. It is lost when they reach --volume-lost-timeout.
	DowntimeSeconds int64 `json:"downtime_seconds"`
	// IsAhead means that the volume has seen changes that the metadata lacks.
	IsAhead bool `json:"ahead"`
	// IsDismissed means that the volume will retain its replicas at its next registration.
	IsDismissed bool `json:"-"`
	// isRemovable is set only in a Report.
	isRemovable bool
	// MaintenanceSeconds is the time until the end of the volume's maintenance, or 0.
	MaintenanceSeconds int64      `json:"maintenance_seconds"`
	Disk               DiskReport `json:"disk"`
	// ProbeError is the cause of StateUnreachable.
	ProbeError string `json:"probe_error,omitempty"`
	// Directory is the data directory at the volume's last registration, or empty on a system without a mount table.
	Directory string `json:"directory"`
	// IsUsageUnknown means that the byte counts of Usage are 0, because the volume is lost or the leader has no heartbeat
	// from it.
	IsUsageUnknown bool `json:"usage_unknown"`
	Usage
}

// Usage describes the disk space of one or more volumes. Every replica counts, so an object counts 3 times.
type Usage struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
	StoredBytes   uint64 `json:"stored_bytes"`
	LiveBytes     uint64 `json:"live_bytes"`
	StagedBytes   uint64 `json:"staged_bytes"`
	ReplicaCount  uint64 `json:"replica_count"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.CapacityBytes += other.CapacityBytes
	u.FreeBytes += other.FreeBytes
	u.StoredBytes += other.StoredBytes
	u.LiveBytes += other.LiveBytes
	u.StagedBytes += other.StagedBytes
	u.ReplicaCount += other.ReplicaCount
}

// GetUsedPercent returns the share of the capacity that is not free, from 0 to 100.
func (u Usage) GetUsedPercent() int {
	if u.FreeBytes >= u.CapacityBytes {
		return 0
	}
	return int(100 * float64(u.CapacityBytes-u.FreeBytes) / float64(u.CapacityBytes))
}

// RepairReport holds the fields of protocol.RepairStatus, whose own JSON form would omit zeros.
type RepairReport struct {
	UnderReplicatedCount uint64 `json:"under_replicated_count"`
	BacklogCount         uint64 `json:"backlog_count"`
	DamagedCount         uint64 `json:"damaged_count"`
	CopiedCount          uint64 `json:"copied_count"`
	CopiedBytes          uint64 `json:"copied_bytes"`
	FailedCopyCount      uint64 `json:"failed_copy_count"`
	VolumeBytesPerSecond uint64 `json:"volume_bytes_per_second"`
	IsRebalancing        bool   `json:"rebalancing"`
	RebalanceSourceCount uint64 `json:"rebalance_source_count"`
	NoDestinationCount   uint64 `json:"no_destination_count"`
	// Chunks divides UnderReplicatedCount.
	Chunks                   ChunkCounts `json:"chunks"`
	SharedDomainCount        uint64      `json:"shared_domain_count"`
	IsRecountingSharedChunks bool        `json:"recounting_shared_domains"`
	IsMassOutage             bool        `json:"mass_outage"`
	DeferredCount            uint64      `json:"deferred_count"`
	MaintenanceOnlyCount     uint64      `json:"maintenance_only_count"`
}

// ChunkCounts holds the fields of protocol.ChunkCounts.
type ChunkCounts struct {
	TwoReadableCount uint64 `json:"two_readable_count"`
	OneReadableCount uint64 `json:"one_readable_count"`
	UnreadableCount  uint64 `json:"unreadable_count"`
	IsComplete       bool   `json:"complete"`
}

// NewChunkCounts copies counts, which may be nil.
func NewChunkCounts(counts *protocol.ChunkCounts) ChunkCounts {
	return ChunkCounts{
		TwoReadableCount: counts.GetTwoReadableCount(), OneReadableCount: counts.GetOneReadableCount(),
		UnreadableCount: counts.GetUnreadableCount(), IsComplete: counts.GetIsComplete(),
	}
}

// NewReport interprets status. activities has one element per coordinator of status, nil for one that is down.
func NewReport(status *protocol.ClusterStatus, activities []*protocol.Activity) *Report {
	repair := status.Repair
	report := &Report{
		RefusedRegistrations: status.RefusedRegistrations,
		RawClusterID:         status.ClusterId,
		ClusterVersion:       status.ClusterVersion,
		ClusterID:            protocol.FormatClusterID(status.ClusterId),
		AcceptsPuts:          status.AcceptsPuts,
		Leader:               status.LeaderAddress,
		Term:                 status.Term,
		AppliedIndex:         status.AppliedIndex,
		InDoubtCount:         status.InDoubtCount,
		Volumes:              []VolumeReport{},
		BackupAgeSeconds:     status.BackupAgeMillis / 1000,
		HasBackup:            status.HasBackup,
		PutRefusal:           status.PutRefusal,
		Space:                newSpaceReport(status.Space),
		Encryption:           NewEncryptionReport(status.Encryption),
		Stripes:              newStripesReport(status.Stripes),
		SuspendedLifecycles:  status.SuspendedLifecycles,
		SuspendedRemovals:    status.SuspendedRemovals,
		UncheckedVolumes:     status.UncheckedVolumes,
		Repair: RepairReport{
			UnderReplicatedCount:     repair.GetUnderReplicatedCount(),
			BacklogCount:             repair.GetBacklogCount(),
			DamagedCount:             repair.GetDamagedCount(),
			CopiedCount:              repair.GetCopiedCount(),
			CopiedBytes:              repair.GetCopiedBytes(),
			FailedCopyCount:          repair.GetFailedCopyCount(),
			VolumeBytesPerSecond:     repair.GetVolumeBytesPerSecond(),
			IsRebalancing:            repair.GetRebalanceSourceCount() > 0,
			RebalanceSourceCount:     repair.GetRebalanceSourceCount(),
			NoDestinationCount:       repair.GetNoDestinationCount(),
			Chunks:                   NewChunkCounts(repair.GetChunks()),
			SharedDomainCount:        repair.GetSharedDomainCount(),
			IsRecountingSharedChunks: repair.GetIsRecountingSharedChunks(),
			IsMassOutage:             repair.GetIsMassOutage(),
			DeferredCount:            repair.GetDeferredCount(),
			MaintenanceOnlyCount:     repair.GetMaintenanceOnlyCount(),
		},
	}
	for index, coordinator := range status.Coordinators {
		report.Coordinators = append(report.Coordinators, CoordinatorReport{
			Address:       coordinator.Address,
			State:         getCoordinatorState(coordinator, activities[index]),
			BrokenLinks:   coordinator.BrokenLinks,
			SlowReason:    coordinator.SlowReason,
			UnreadyReason: quoteLineBreaks(activities[index].GetUnreadyReason()),
			IsNonVoting:   coordinator.IsNonVoting,
			Release:       quoteLineBreaks(activities[index].GetRelease()),
			FailureDomain: formatFailureDomain(activities[index].GetFailureDomain()),
			IsVoter:       !coordinator.IsLearner,
			LagEntries:    getLagEntries(coordinator),
			StateCheck:    coordinator.StateCheck,
			Activity:      activities[index],
		})
	}
	for _, volumeStatus := range status.Volumes {
		volume := NewVolumeReport(volumeStatus)
		volume.isRemovable = CheckRemoval(volumeStatus, status.Volumes) == nil
		report.Volumes = append(report.Volumes, volume)
		if volume.State != StateLost {
			report.Usage.Add(volume.Usage)
		}
	}
	for _, cursor := range status.Notifications {
		report.Notifications = append(report.Notifications, newNotificationReport(cursor))
	}
	report.Gateways = []GatewayReport{}
	for _, gateway := range status.Gateways {
		report.Gateways = append(report.Gateways, newGatewayReport(gateway))
	}
	report.AssessHealth()
	return report
}

func getLagEntries(status *protocol.CoordinatorStatus) *uint64 {
	if status.IsLagUnknown {
		return nil
	}
	return new(status.LagEntries)
}

// quoteLineBreaks keeps a name that an earlier release has accepted from forging a line or a column of a report.
func quoteLineBreaks(name string) string {
	if strings.ContainsAny(name, "\n\t") {
		return strconv.Quote(name)
	}
	return name
}

func formatFailureDomain(name string) string {
	return quoteLineBreaks(protocol.NormalizeFailureDomain(name))
}

// NewVolumeReport interprets status.
func NewVolumeReport(status *protocol.VolumeStatus) VolumeReport {
	volume := status.Volume
	return VolumeReport{
		ID:                 volume.VolumeId,
		Name:               quoteLineBreaks(volume.Name),
		Address:            volume.Address,
		FailureDomain:      formatFailureDomain(volume.FailureDomain),
		State:              getVolumeState(status),
		IsWitness:          status.IsWitness,
		IsRetaining:        status.IsRetaining,
		IsLive:             status.IsLive,
		IsAhead:            status.IsAhead,
		IsDismissed:        volume.MarkState == protocol.MarkState_MARK_DISMISSED,
		MaintenanceSeconds: (status.MaintenanceMillis + 999) / 1000,
		RestartCount:       status.RestartCount,
		IsFlapping:         status.IsFlapping,
		Directory:          quoteLineBreaks(volume.Location.GetPath()),
		IsUsageUnknown:     !status.IsLive && status.CapacityBytes == 0 || volume.State == protocol.VolumeState_VOLUME_LOST,
		Disk:               newDiskReport(status.Heartbeat),
		SlowReason:         status.SlowReason,
		UnreadyReason:      quoteLineBreaks(status.Heartbeat.GetUnreadyReason()),
		DowntimeSeconds:    status.DowntimeMillis / 1000,
		Release:            quoteLineBreaks(status.Heartbeat.GetRelease()),
		Usage: Usage{
			CapacityBytes: status.CapacityBytes,
			FreeBytes:     status.FreeBytes,
			LiveBytes:     status.LiveBytes,
			StagedBytes:   status.StagedBytes,
			ReplicaCount:  status.ReplicaCount,
			StoredBytes:   status.StoredBytes,
		},
	}
}
