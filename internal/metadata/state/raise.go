package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// raiseClusterVersion moves the state to version, that of the current entry (R18). The entry of a raise has no
// commands. A new cluster passes through every raise at its first entry, with an empty state.
func (m *Machine) raiseClusterVersion(version protocol.ClusterVersion) {
	for m.state.ClusterVersion < version {
		m.buckets.writeObjectCounts() // The row sum must not depend on where the batch began.
		m.state.ClusterVersion++
		m.state.FormatVersion = schema.GetFormatVersion(m.state.ClusterVersion)
		for _, action := range raiseActions[m.state.ClusterVersion] {
			action(m)
		}
	}
}

// raiseActions holds, by cluster version, what runs in order in the entry that raises the cluster to that version. An
// action must do a bounded amount of work, and can leave the rest to a task.
var raiseActions = [protocol.SupportedClusterVersion + 1][]func(*Machine){
	protocol.ClusterVersion1: {(*Machine).beginRowSum, (*Machine).startRecount},
	protocol.ClusterVersion2: {(*Machine).beginKeyRemovalDates},
	protocol.ClusterVersion3: {(*Machine).limitBackupIndex},
}
