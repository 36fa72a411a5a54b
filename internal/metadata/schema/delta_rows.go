package schema

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DeltaState is the sum of a delta log.
type DeltaState struct {
	InDoubt  map[protocol.TransactionID]*protocol.Prepare
	Counters map[protocol.VolumeID]VolumeCounters
}

func SortPrepares(prepares []*protocol.Prepare) []*protocol.Prepare {
	slices.SortFunc(prepares, func(a, b *protocol.Prepare) int { return cmp.Compare(a.TransactionId, b.TransactionId) })
	return prepares
}

func (s *DeltaState) ListInDoubt() []*protocol.Prepare {
	return SortPrepares(slices.Collect(maps.Values(s.InDoubt)))
}

func ReplayDeltaLog(r Reader) *DeltaState {
	state := &DeltaState{
		InDoubt:  map[protocol.TransactionID]*protocol.Prepare{},
		Counters: map[protocol.VolumeID]VolumeCounters{},
	}
	var snapshot *metadatapb.Delta
	for delta := range DecodeRecords[metadatapb.Delta](r, ScanPrefix(r, NewKey(TableDelta))) {
		if snapshot = cmp.Or(snapshot, delta); delta.SnapshotIndex != snapshot.SnapshotIndex {
			break
		}
		for _, prepare := range delta.Prepared {
			state.InDoubt[prepare.TransactionId] = prepare
		}
		for _, id := range delta.DecidedIds {
			delete(state.InDoubt, id)
		}
		d := decoder{remaining: delta.VolumeCounters}
		for len(d.remaining) > 0 {
			id, counters := readVolumeCounters(&d)
			state.Counters[id] = counters
		}
		CheckRow(r, NewKey(TableDelta), d.err)
	}
	return state
}
