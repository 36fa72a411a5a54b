package consensus

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/consensus/quorum"
)

// A sole voter without witnesses has nobody to ask whether its disk is an old copy (R16), so it can fork the log. Such
// a fork registers no volume, is no source for the later voters, and is replaced by their checkpoint.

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
			report.Last, report.IsLeader, report.HasJoined = &consensuspb.Position{}, false, false
		}
	}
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
