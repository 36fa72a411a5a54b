package metadata

import "github.com/zeebo/xxh3"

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
	for key, value := range r.scanRange(nil, nil) {
		row = appendBytes(appendBytes(row[:0], key), value)
		_, _ = hasher.Write(row)
	}
	return Digest{AppliedIndex: r.getState().AppliedIndex, Hash: hasher.Sum64()}
}
