package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// A sole voter without witnesses has nobody to ask whether its disk is an old copy (R16), so it can fork the log. Such
// a fork registers no volume, is no source for the later voters, and is replaced by their checkpoint.

// ErrForkedLog is the error of Run for such a fork. The caller rebuilds the node as it does for ErrDamagedDirectory,
// although the log names no other voter.
var ErrForkedLog = errors.New("the log has forked from an old copy")

// getUnwitnessedConfiguration returns the value of Report.UnwitnessedConfiguration.
func (n *Node) getUnwitnessedConfiguration() (latest *consensuspb.Configuration) {
	for _, latest = range n.membership.Load().configurations {
		if len(latest.GetVoters()) != 1 || len(latest.GetWitnesses()) > 0 {
			return nil
		}
	}
	return latest
}

// MayHaveForked reports whether the node is the only voter, and has no witnesses.
func (n *Node) MayHaveForked() bool {
	configuration := n.getUnwitnessedConfiguration()
	return configuration != nil && configuration.Voters[0] == n.config.Address
}

// CheckVolumeRecord fails unless the volume at address confirms that it knows no voters that were added after an
// unwitnessed log. If it knows some, the node leaves Raft until it has their log.
func (n *Node) CheckVolumeRecord(ctx context.Context, address string) error {
	report := quorum.GatherMemberships(ctx, n.config.Client, quorum.SyncTimeout, []string{address})[address]
	if report == nil {
		return fmt.Errorf("volume %s is unreachable, and may know later voters", address)
	}
	recorded, configuration := report.Membership, n.getUnwitnessedConfiguration()
	if configuration == nil || recorded.GetClusterId() != n.getClusterID() || !hasLaterVoters(recorded, configuration) {
		return nil
	}
	n.laterMembership.Store(recorded)
	err := newRetryableError("the log is outdated: volume %s knows later voters", address)
	ctx, cancel := context.WithTimeout(ctx, quorum.SyncTimeout)
	defer cancel()
	_ = send(ctx, n.actions, func(r *raftLoop) { r.stop(err) }) // It fails only if no Raft loop runs.
	return err
}

// clearForkedReports treats a member as one with an empty disk if its unwitnessed log precedes the applied
// configuration of active. Its term still counts, so that the next leader's log is ahead of the fork.
func clearForkedReports(active configurations, received reports) {
	for _, report := range received {
		if old := report.UnwitnessedConfiguration; old != nil && len(active) > 0 &&
			len(active.getApplied().Voters) > 1 && old.Index < active.getApplied().Index {
			report.Last, report.IsLeader, report.HasJoined = &consensuspb.LogPosition{}, false, false
			report.Mark, report.LastEntry, report.HasDiverged = nil, nil, false
		}
	}
}

// removeForkedSources applies to a node without state, which has no configuration for clearForkedReports. It treats a
// member as unreachable if its unwitnessed log does not list the node.
func (j *joiner) removeForkedSources(received reports) {
	if j.applier.getState().index == 0 {
		maps.DeleteFunc(received, func(_ string, report *consensuspb.Report) bool {
			return report.UnwitnessedConfiguration != nil && !isMember(report.UnwitnessedConfiguration, j.config.Address)
		})
	}
}

// checkOwnFork returns ErrForkedLog if the local log contradicts that of a leader with more voters or with witnesses.
func (j *joiner) checkOwnFork(received reports) error {
	if !j.MayHaveForked() {
		return nil
	}
	for address, report := range received {
		// This needs no marks: a leader whose term is not outdated has every applied entry of its own history.
		lacksAppliedEntry := report.Term >= j.log.GetState().Term &&
			report.GetLast().GetIndex() < j.applier.getState().index
		isOwnLeader := report.IsLeader && report.GetCluster().GetClusterId() == j.getClusterID() &&
			report.UnwitnessedConfiguration == nil && slices.Contains(report.Members, j.config.Address)
		if isOwnLeader && (lacksAppliedEntry || j.isFromOtherHistory(report)) {
			return fmt.Errorf("%w: the leader %s has another history", ErrForkedLog, address)
		}
	}
	return nil
}

// replaceForkedLog installs the checkpoint of another leader if the local log may have forked, because applied entries
// cannot be overwritten. It fails while the log lacks the voters of laterMembership.
func (j *joiner) replaceForkedLog(ctx context.Context, received reports) error {
	if !j.MayHaveForked() {
		return nil
	}
	for _, source := range j.listSources(received) {
		if received[source].IsLeader {
			return j.copyCheckpoint(ctx, source)
		}
	}
	if recorded := j.laterMembership.Load(); hasLaterVoters(recorded, j.getUnwitnessedConfiguration()) {
		j.addresses = mergeAddresses(j.addresses, recorded.Applied.VoterAddresses)
		return newRetryableError("the log is outdated: a volume knows the later voters %q", recorded.Applied.VoterAddresses)
	}
	return nil
}
