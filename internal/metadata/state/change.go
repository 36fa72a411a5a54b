package state

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Change describes one batch. It shares nothing that the machine still modifies, so another goroutine can commit the
// batch while the machine executes the next one.
type Change struct {
	// State is a copy of the state row.
	State   *metadatapb.State
	Effects *Effects
	// Volumes lists all volumes if Effects.VolumesChanged is set.
	Volumes  []*protocol.Volume
	Counters []ChangedCounters
	// Cells is never nil, and must not be modified.
	Cells *protocol.CellState
	// SlotTable may be nil. It is the same pointer until the table changes.
	SlotTable *protocol.SlotTable
	// EndedTerms is complete.
	EndedTerms EndedTerms
	// Version0Terms holds the latest terms that have ended at cluster version 0 since Load. They have no IDs, so the
	// keys are their numbers.
	Version0Terms EndedTerms
	// BucketSettings holds, by bucket name, the settings that the batch may have changed.
	BucketSettings map[string]BucketSettings
	cachedRows     [2]map[ObjectName]ChangedRow
	SumChanges     []SumChange
	Samples        []*protocol.StateSample
}

// VisitCachedRows yields the changes of the tables for which schema.IsCached holds.
func (c *Change) VisitCachedRows(yield func(ChangedRow) bool) {
	for _, rows := range c.cachedRows {
		for _, row := range rows {
			if !yield(row) {
				return
			}
		}
	}
}

// ChangedCounters holds the new counters of one volume.
type ChangedCounters struct {
	VolumeID protocol.VolumeID
	schema.VolumeCounters
}

func (m *Machine) describeChange(effects *Effects, changedVolumes []*volume) *Change {
	change := &Change{
		State:         m.state.CloneVT(),
		Effects:       effects,
		Cells:         m.cells,
		SlotTable:     m.slots.row,
		EndedTerms:    m.endedTerms,
		Version0Terms: m.version0Terms,
		Counters:      make([]ChangedCounters, len(changedVolumes)),
		cachedRows:    [...]map[ObjectName]ChangedRow{m.objects.changed, m.versionIndexes.changed},
		SumChanges:    m.batch.sumChanges,
		Samples:       m.samples,
	}
	if effects.VolumesChanged {
		change.Volumes = make([]*protocol.Volume, len(m.volumes.all))
		for index, v := range m.volumes.all {
			change.Volumes[index] = v.description
		}
	}
	for index, v := range changedVolumes {
		change.Counters[index] = ChangedCounters{v.description.VolumeId, v.counters}
	}
	return change
}
