package metadata

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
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
		row = appendBytes(appendBytes(row[:0], key), value)
		_, _ = hasher.Write(row)
	}
	for key, value := range r.scanRange(nil, nil) {
		if key[0] != tableDelta {
			addRow(key, value)
		}
	}
	replayed := r.replayDeltaLog()
	snapshot := &metadatapb.Delta{Prepared: replayed.listInDoubt()}
	for _, id := range slices.Sorted(maps.Keys(replayed.counters)) {
		counters := replayed.counters[id]
		snapshot.VolumeCounters = counters.appendTo(snapshot.VolumeCounters, id)
	}
	encoded, err := snapshot.MarshalVT()
	r.recordError(err)
	addRow(newKey(tableDelta), encoded)
	return Digest{AppliedIndex: r.getState().AppliedIndex, Hash: hasher.Sum64()}
}
