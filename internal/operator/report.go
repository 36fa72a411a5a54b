package operator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	probeTimeout = time.Second
	// maxHealthyLagEntries is a few seconds of log at full load.
	maxHealthyLagEntries = 10_000
)

// State is the condition of a node in one word.
type State string

// States of coordinators and volumes.
const (
	StateLeader   State = "leader"
	StateFollower State = "follower"
	StateLearner  State = "learner"
	StateLagging  State = "lagging"
	StateDown     State = "down"

	StateWritable State = "writable"
	// StateReadOnly is a live volume that is full, stalled, shutting down or only just back.
	StateReadOnly State = "read-only"
	StateAuditing State = "auditing"
	StateDraining State = "draining"
	StateDrained  State = "drained"
	StateLost     State = "lost"
)

// Report is the status of a cluster. Its JSON form is the output of 'zalstore status --json'.
type Report struct {
	ClusterID string `json:"cluster_id"`
	// IsHealthy means that Problems is empty, so any one node may be stopped.
	IsHealthy    bool                `json:"healthy"`
	Problems     []string            `json:"problems"`
	AcceptsPuts  bool                `json:"accepts_puts"`
	Leader       string              `json:"leader"`
	Term         uint64              `json:"term"`
	AppliedIndex uint64              `json:"applied_index"`
	InDoubtCount uint64              `json:"in_doubt_count"`
	Usage        Usage               `json:"usage"`
	Repair       RepairReport        `json:"repair"`
	Coordinators []CoordinatorReport `json:"coordinators"`
	Volumes      []VolumeReport      `json:"volumes"`
}

// CoordinatorReport is the status of one coordinator.
type CoordinatorReport struct {
	Address    string `json:"address"`
	State      State  `json:"state"`
	IsVoter    bool   `json:"voter"`
	LagEntries uint64 `json:"lag_entries"`
	// Activity is nil if the coordinator is down.
	Activity *protocol.Activity `json:"-"`
}

// VolumeReport is the status of one volume.
type VolumeReport struct {
	ID            protocol.VolumeID `json:"id"`
	Name          string            `json:"name"`
	Address       string            `json:"address"`
	FailureDomain string            `json:"failure_domain"`
	Weight        float64           `json:"weight"`
	State         State             `json:"state"`
	IsWitness     bool              `json:"witness"`
	// IsRetaining means that the volume frees none of the replicas that it held before a restore.
	IsRetaining bool `json:"retaining"`
	Usage
}

// Usage describes the disk space of one or more volumes. Every replica counts, so an object counts 3 times.
type Usage struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
	LiveBytes     uint64 `json:"live_bytes"`
	StagedBytes   uint64 `json:"staged_bytes"`
	ReplicaCount  uint64 `json:"replica_count"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.CapacityBytes += other.CapacityBytes
	u.FreeBytes += other.FreeBytes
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
	UnderReplicatedCount    uint64 `json:"under_replicated_count"`
	BacklogCount            uint64 `json:"backlog_count"`
	DamagedCount            uint64 `json:"damaged_count"`
	CopiedCount             uint64 `json:"copied_count"`
	CopiedBytes             uint64 `json:"copied_bytes"`
	FailedCopyCount         uint64 `json:"failed_copy_count"`
	VolumeBytesPerSecond    uint64 `json:"volume_bytes_per_second"`
	IsRebalancing           bool   `json:"rebalancing"`
	RebalanceRemainingCount uint64 `json:"rebalance_remaining_count"`
}

// GetReport combines the leader's status with a probe of every coordinator.
func (c *Client) GetReport(ctx context.Context) (*Report, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, coordinator := range status.Coordinators {
		addresses = append(addresses, coordinator.Address)
	}
	activities, _ := c.probeCoordinators(ctx, addresses)
	return NewReport(status, activities), nil
}

// probeCoordinators returns either an activity or an error for each address.
func (c *Client) probeCoordinators(ctx context.Context, addresses []string) ([]*protocol.Activity, []error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	activities, errs := make([]*protocol.Activity, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			activities[index], errs[index] = protocol.MethodGetActivity.Call(ctx, c.RPC.GetPeer(address), &protocol.Empty{})
		})
	}
	group.Wait()
	return activities, errs
}

// NewReport interprets status. activities has one element per coordinator of status, nil for one that is down.
func NewReport(status *protocol.ClusterStatus, activities []*protocol.Activity) *Report {
	repair := status.Repair
	report := &Report{
		ClusterID: fmt.Sprintf("%016x", status.ClusterId), AcceptsPuts: status.AcceptsPuts, Leader: status.LeaderAddress,
		Term: status.Term, AppliedIndex: status.AppliedIndex, InDoubtCount: status.InDoubtCount, Volumes: []VolumeReport{},
		Repair: RepairReport{
			UnderReplicatedCount: repair.GetUnderReplicatedCount(), BacklogCount: repair.GetBacklogCount(),
			DamagedCount: repair.GetDamagedCount(), CopiedCount: repair.GetCopiedCount(), CopiedBytes: repair.GetCopiedBytes(),
			FailedCopyCount: repair.GetFailedCopyCount(), VolumeBytesPerSecond: repair.GetVolumeBytesPerSecond(),
			IsRebalancing: repair.GetIsRebalancing(), RebalanceRemainingCount: repair.GetRebalanceRemainingCount(),
		},
	}
	for index, coordinator := range status.Coordinators {
		report.Coordinators = append(report.Coordinators, CoordinatorReport{
			Address: coordinator.Address, State: getCoordinatorState(coordinator, activities[index]),
			IsVoter: !coordinator.IsLearner, LagEntries: coordinator.LagEntries, Activity: activities[index],
		})
	}
	for _, volumeStatus := range status.Volumes {
		volume := NewVolumeReport(volumeStatus)
		report.Volumes = append(report.Volumes, volume)
		if volume.State != StateLost {
			report.Usage.Add(volume.Usage)
		}
	}
	report.Problems = report.findProblems()
	report.IsHealthy = len(report.Problems) == 0
	return report
}

// NewVolumeReport interprets status.
func NewVolumeReport(status *protocol.VolumeStatus) VolumeReport {
	volume := status.Volume
	return VolumeReport{
		ID: volume.VolumeId, Name: volume.Name, Address: volume.Address, FailureDomain: volume.FailureDomain, Weight: volume.Weight,
		State: getVolumeState(status), IsWitness: status.IsWitness, IsRetaining: status.IsRetaining,
		Usage: Usage{
			CapacityBytes: status.CapacityBytes, FreeBytes: status.FreeBytes, LiveBytes: status.LiveBytes,
			StagedBytes: status.StagedBytes, ReplicaCount: status.ReplicaCount,
		},
	}
}

func getCoordinatorState(status *protocol.CoordinatorStatus, activity *protocol.Activity) State {
	switch {
	case status.IsLeader:
		return StateLeader
	case activity == nil:
		return StateDown
	case status.IsLearner:
		return StateLearner
	case !activity.IsReady || status.LagEntries > maxHealthyLagEntries:
		return StateLagging
	default:
		return StateFollower
	}
}

func getVolumeState(status *protocol.VolumeStatus) State {
	isDraining := status.Volume.State == protocol.VolumeState_VOLUME_DRAINING
	switch {
	case status.Volume.State == protocol.VolumeState_VOLUME_LOST:
		return StateLost
	case isDraining && status.ReplicaCount == 0:
		return StateDrained
	case !status.IsLive:
		return StateDown
	case status.Volume.NeedsAudit:
		return StateAuditing
	case isDraining:
		return StateDraining
	case !status.IsWritable:
		return StateReadOnly
	default:
		return StateWritable
	}
}

// IsRetired reports whether the volume holds no replica and receives none, so that only its removal is left to do.
func (v VolumeReport) IsRetired() bool {
	return v.State == StateDrained || v.State == StateLost && v.ReplicaCount == 0
}

// CountVolumes returns the number of volumes in each state, without the retired ones.
func (r *Report) CountVolumes() map[State]int {
	counts := make(map[State]int)
	for _, volume := range r.Volumes {
		if !volume.IsRetired() {
			counts[volume.State]++
		}
	}
	return counts
}

func (r *Report) findProblems() []string {
	problems := []string{}
	if !r.AcceptsPuts {
		problems = append(problems, fmt.Sprintf("puts are refused: fewer than %d volumes are writable", protocol.ReplicaCount))
	}
	for _, coordinator := range r.Coordinators {
		if coordinator.State == StateDown || coordinator.State == StateLagging {
			problems = append(problems, fmt.Sprintf("coordinator %s is %s", coordinator.Address, coordinator.State))
		}
	}
	counts := r.CountVolumes()
	for _, state := range []State{StateLost, StateDown, StateAuditing, StateReadOnly} {
		if counts[state] > 0 {
			problems = append(problems, english.Plural(counts[state], "volume is ", "volumes are ")+string(state))
		}
	}
	if count := int(r.Repair.UnderReplicatedCount); count > 0 {
		problems = append(problems, english.Plural(count, "chunk has", "chunks have")+" an unavailable or damaged replica")
	}
	return problems
}
