package state

import (
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file holds R21, which applies from cluster version 1. State.shared_chunks is nil before that.

func (t *volumeTable) getDomains() *placement.Domains {
	if t.domains == nil {
		descriptions := make([]*protocol.Volume, len(t.all))
		for index, v := range t.all {
			descriptions[index] = v.description
		}
		t.domains = placement.NewDomains(descriptions)
	}
	return t.domains
}

// checkPutDomains repeats the leader's check, because a domain can appear or change while prepare is in doubt.
func (m *Machine) checkPutDomains(prepare *protocol.Prepare) *protocol.Outcome {
	if m.state.ClusterVersion < protocol.ClusterVersion1 {
		return nil
	}
	domains := m.volumes.getDomains()
	if count, required := domains.CountSpanned(prepare.VolumeIds), domains.CountRequiredForPut(); count < required {
		return newAborted(
			prepare.TransactionId,
			fmt.Sprintf(
				"volumes %v are in %d failure domain, expected at least %d",
				prepare.VolumeIds,
				count,
				required,
			),
		)
	}
	return nil
}

// checkCopyDomains judges the copy by the row as it is now. Two copies that are each harmless can be harmful together.
func (m *Machine) checkCopyDomains(prepare *protocol.Prepare, chunk *schema.ChunkRow) *protocol.Outcome {
	ids, replacedID, destinationID := chunk.GetVolumes(), prepare.Replaces.VolumeId, prepare.VolumeIds[0]
	if m.state.ClusterVersion < protocol.ClusterVersion1 ||
		m.volumes.getDomains().AllowsCopy(ids, replacedID, destinationID) {
		return nil
	}
	if chunk.IsStripe() {
		return newAborted(prepare.TransactionId, fmt.Sprintf(
			"the failure domain of volume %d would hold over %d fragments", destinationID, ids.Layout.CountRedundant()))
	}
	return newAborted(prepare.TransactionId, fmt.Sprintf(
		"replacing volume %d with %d would leave the chunk on %v in one failure domain",
		replacedID,
		destinationID,
		slices.Clone(ids.List()), // The clone keeps ids from escaping to the heap.
	))
}

// countAddedChunk and countRemovedChunk see every change of the volumes that an owner row names.
func (m *Machine) countAddedChunk(ids placement.ChunkVolumes) {
	if shared := m.state.SharedChunks; shared != nil && m.volumes.getDomains().IsShared(ids) {
		shared.Count++
		shared.AddedCount++
	}
}

func (m *Machine) countRemovedChunk(ids placement.ChunkVolumes) {
	if shared := m.state.SharedChunks; shared.GetCount() > 0 && m.volumes.getDomains().IsShared(ids) {
		shared.Count--
	}
}

// startRecount invalidates the count of the chunks that share a domain, unless there is no chunk.
func (m *Machine) startRecount() {
	hasChunks := slices.ContainsFunc(m.volumes.all, func(v *volume) bool { return v.counters.ReplicaCount > 0 })
	m.state.SharedChunks = &protocol.SharedChunks{
		Generation: m.state.SharedChunks.GetGeneration() + 1, IsCounted: !hasChunks,
	}
}

// observeVolumeChange keeps the domains and the count in step with a new description of v.
func (m *Machine) observeVolumeChange(v *volume, previous *protocol.Volume) {
	m.volumes.domains = nil
	hasMoved := protocol.NormalizeFailureDomain(previous.FailureDomain) !=
		protocol.NormalizeFailureDomain(v.description.FailureDomain)
	if m.updateSeparationLimits() || hasMoved && m.state.SharedChunks != nil && v.counters.ReplicaCount > 0 {
		m.startRecount()
	}
}

// recountSharedChunks takes the result of a scan. A chunk that shares a domain now has either done so throughout the
// scan, and was found, or has been added since it began. The sum is therefore never too low.
func (m *Machine) recountSharedChunks(recount *protocol.RecountSharedChunks) *protocol.Outcome {
	shared := m.state.SharedChunks
	if recount.Generation != shared.Generation || recount.InitialAddedCount > shared.AddedCount {
		return newRefusal(protocol.Code_PRECONDITION_FAILED,
			"recount began in generation %d after %d additions, but the count has generation %d and %d additions",
			recount.Generation, recount.InitialAddedCount, shared.Generation, shared.AddedCount)
	}
	count := recount.FoundCount + shared.AddedCount - recount.InitialAddedCount
	if !shared.IsCounted || count < shared.Count {
		shared.Count, shared.IsCounted = count, true
	}
	return &protocol.Outcome{}
}
