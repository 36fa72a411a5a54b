package operator

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

// maxHealthyLagEntries is a few seconds of log at full load.
const maxHealthyLagEntries = 10_000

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
	// StateUnreachable is a volume that sends heartbeats but does not answer at its address.
	StateUnreachable State = "unreachable"
)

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

// isInService reports whether the leader expects the volume to serve reads.
func (v VolumeReport) isInService() bool {
	return v.State == StateWritable || v.State == StateReadOnly || v.State == StateDraining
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

func (r *Report) assessHealth() {
	r.Problems, r.Warnings = r.findProblems(), r.findWarnings()
	r.IsHealthy = len(r.Problems) == 0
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
	if index := slices.IndexFunc(r.Volumes, func(volume VolumeReport) bool { return volume.State == StateUnreachable }); index >= 0 {
		problems = append(problems, fmt.Sprintf("%s unreachable despite heartbeats: %s",
			english.Plural(counts[StateUnreachable], "volume is", "volumes are"), r.Volumes[index].ProbeError))
	}
	if count := int(r.Repair.UnderReplicatedCount); count > 0 {
		problems = append(problems, english.Plural(count, "chunk has", "chunks have")+" an unavailable or damaged replica")
	}
	return problems
}

func (r *Report) findWarnings() []string {
	writableDomains := make(map[string]bool)
	for _, volume := range r.Volumes {
		if volume.State == StateWritable {
			writableDomains[volume.FailureDomain] = true
		}
	}
	if !r.AcceptsPuts || len(writableDomains) == 0 || len(writableDomains) >= protocol.ReplicaCount {
		return []string{}
	}
	return []string{fmt.Sprintf("writable volumes are in only %s, so replicas of a new object share one",
		english.Plural(len(writableDomains), "failure domain", ""))}
}
