package metadata

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
)

// Digest identifies the state at an applied index. Coordinators of one cluster have equal hashes at equal indexes.
type Digest struct {
	AppliedIndex uint64
	Hash         uint64
}

// ComputeDigest hashes every row at one applied index, so its cost grows with the store.
func (s *Store) ComputeDigest() (Digest, error) {
	return readStore(s, func(_ *database, r *reader) (Digest, error) { return r.computeDigest(), nil })
}

func (r *reader) computeDigest() Digest {
	hasher := xxh3.New()
	var row []byte
	addRow := func(key, value []byte) {
		row = schema.AppendBytes(schema.AppendBytes(row[:0], key), value)
		_, _ = hasher.Write(row)
	}
	for key, value := range r.ScanRange(nil, nil) {
		if key[0] != schema.TableDelta {
			addRow(key, value)
		}
	}
	replayed := schema.ReplayDeltaLog(r)
	snapshot := &metadatapb.Delta{Prepared: replayed.ListInDoubt()}
	for _, id := range slices.Sorted(maps.Keys(replayed.Counters)) {
		counters := replayed.Counters[id]
		snapshot.VolumeCounters = counters.AppendTo(snapshot.VolumeCounters, id)
	}
	encoded, err := snapshot.MarshalVT()
	r.RecordError(err)
	addRow(schema.NewKey(schema.TableDelta), encoded)
	return Digest{AppliedIndex: schema.GetState(r).AppliedIndex, Hash: hasher.Sum64()}
}
