package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/restore"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Plan describes a recovery and what it may lose. Its JSON form is the output of 'zalstore restore --json' and
// 'zalstore recover --json'.
type Plan struct {
	ClusterID    string   `json:"cluster_id"`
	OldClusterID string   `json:"old_cluster_id"`
	Coordinators []string `json:"coordinators"`
	// BackupTime is zero unless the metadata comes from a backup.
	BackupTime time.Time `json:"backup_time,omitzero"`
	// AppliedIndex is where the metadata ends, and LastKnownIndex where the old log is known to have reached. Of two
	// entries, the one with the higher term is the later one.
	AppliedTerm    uint64 `json:"applied_term"`
	AppliedIndex   uint64 `json:"applied_index"`
	LastKnownTerm  uint64 `json:"last_known_term"`
	LastKnownIndex uint64 `json:"last_known_index"`
	// MayLoseWrites is false only if the witnesses confirm that the metadata has every write that they recorded.
	MayLoseWrites bool `json:"may_lose_writes"`
	InDoubtCount  int  `json:"in_doubt_count"`
	IsFenced      bool `json:"fenced"`
	// IsRolledBack means that the coordinator has run after a rollback, so AppliedTerm does not compare with that of
	// another coordinator.
	IsRolledBack bool `json:"rolled_back"`
	// SuspendedCell is the number of the cell, which serves nothing until it is reconciled. It is nil without a cell
	// list.
	SuspendedCell *uint32 `json:"suspended_cell,omitempty"`

	predecessor restore.PredecessorStatus
	skipsFence  bool
	// These are as in origin.
	appliedTailCount, omittedTailCount uint64
}

func newPlan(config Config, source *origin, clusterID protocol.ClusterID, predecessor restore.PredecessorStatus) *Plan {
	var suspendedCell *uint32
	if cells := source.store.GetCellState(); cells.HasCellList() {
		suspendedCell = new(cells.Cell)
	}
	return &Plan{
		ClusterID: protocol.FormatClusterID(clusterID), OldClusterID: protocol.FormatClusterID(source.cluster.ClusterId),
		Coordinators: config.Coordinators,
		BackupTime:   source.backupTime, AppliedIndex: source.store.GetAppliedState().Index,
		AppliedTerm:   source.store.GetAppliedState().Term,
		LastKnownTerm: predecessor.LastTerm, LastKnownIndex: predecessor.LastIndex,
		appliedTailCount: source.appliedTailCount, omittedTailCount: source.omittedTailCount,
		MayLoseWrites: !slices.Contains(predecessor.Voters, source.address) || predecessor.IsAhead ||
			!predecessor.IsWitnessed || !source.hasWholeLog || source.lacksMark,
		IsRolledBack: source.isRolledBack, SuspendedCell: suspendedCell,
		InDoubtCount: source.store.CountInDoubt(), IsFenced: !config.SkipsFence && !config.IsForced,
		predecessor: predecessor, skipsFence: config.SkipsFence,
	}
}

// FormatPreview explains the plan to the operator who must confirm it.
func (p *Plan) FormatPreview() string {
	lines := []string{
		fmt.Sprintf("This replaces cluster %s with a new cluster of the coordinators %s.",
			p.OldClusterID, strings.Join(p.Coordinators, ", ")),
		p.describeLoss(),
	}
	if p.IsRolledBack {
		lines = append(lines, "This coordinator was rolled back. Use the survivor with the highest index, whatever its term.")
	}
	if p.MayLoseWrites {
		lines = append(lines,
			"Later changes are undone: new keys are absent, revoked access keys work again, and keys that were",
			"deleted or overwritten have their earlier version, which is unreadable if its bytes were freed.")
	}
	if p.omittedTailCount > 0 {
		lines = append(lines, fmt.Sprintf("Further entries that are omitted, because the cluster may have discarded "+
			"the first or its replicas: %d.", p.omittedTailCount))
	}
	if p.appliedTailCount > 0 && (!p.predecessor.IsWitnessed || p.LastKnownTerm > p.AppliedTerm) {
		lines = append(lines, fmt.Sprintf("Entries that take effect although their requests may have timed out: %d.",
			p.appliedTailCount), "'zalstore retained recover' lists the objects that they delete or overwrite.")
	}
	if members := p.predecessor.RunningMembers; len(members) > 0 && p.predecessor.IsAhead {
		lines = append(lines,
			"'zalstore recover' may lose less on one of these running coordinators: "+strings.Join(members, ", "))
	}
	if p.InDoubtCount > 0 {
		lines = append(lines, fmt.Sprintf("Writes that were in doubt and do not take effect: %d.", p.InDoubtCount))
	}
	lines = append(lines, "No replica is erased: the volumes keep all that they hold until 'zalstore retained release'.")
	if p.SuspendedCell != nil {
		lines = append(lines,
			fmt.Sprintf("Cell %d serves nothing until 'zalstore cell reconcile' has run.", *p.SuspendedCell))
	}
	switch {
	case p.IsFenced:
		lines = append(lines, "The old coordinators will be fenced: they refuse to serve after a restart,",
			fmt.Sprintf("and running ones stop within %v, for which this command waits.", protocol.VolumeLeaseWait))
	case !p.skipsFence:
		lines = append(lines, "Only the known witnesses will be fenced: if the old coordinators return, they MAY serve.")
	default:
		lines = append(lines, "The old coordinators will NOT be fenced: if they return, they serve the old cluster.")
	}
	return strings.Join(lines, "\n")
}

func (p *Plan) describeLoss() string {
	end := fmt.Sprintf("index %d of term %d", p.AppliedIndex, p.AppliedTerm)
	subject := "The coordinator's log ends at " + end
	if !p.BackupTime.IsZero() {
		subject = fmt.Sprintf("The backup of %s ends at log %s", p.BackupTime.Format(time.RFC3339), end)
	}
	switch {
	case !p.MayLoseWrites:
		return subject + ", and the witnesses know of no later one.\nNo acknowledged write is lost, unless the directory " +
			"is an old copy or has lost the end of its log."
	case p.predecessor.IsAhead:
		return fmt.Sprintf("%s, but the cluster reached at least index %d of term %d.",
			subject, p.LastKnownIndex, p.LastKnownTerm)
	default:
		return subject + "; how far the cluster got is unknown."
	}
}
