package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/stripeio"
)

// ErrTooFewFragments is wrapped by the error of a chunk of which the volumes lack the fragments for a read.
var ErrTooFewFragments = errors.New("too few fragments")

// StoredFragment is a fragment on a volume, which a row may or may not name.
type StoredFragment struct {
	Name *protocol.Replica
	*protocol.Fragment
}

// EncodingID is equal for the fragments that can be decoded together. It has no transaction of theirs, because repair
// gives each a new one, and no number of parity fragments, on which no fragment's bytes depend.
type EncodingID struct {
	WriteID                   protocol.TransactionID
	Size, Checksum, DataCount uint32
}

// GetEncodingID returns the ID of the encoding that fragment belongs to.
func GetEncodingID(fragment *protocol.Fragment) EncodingID {
	return EncodingID{fragment.WriteTransactionId, fragment.ChunkSize, fragment.ChunkChecksum, fragment.DataCount}
}

// CountIndexes returns the number of distinct fragments among those of one encoding.
func CountIndexes(fragments []StoredFragment) int {
	isPresent := map[uint32]bool{}
	for _, fragment := range fragments {
		isPresent[fragment.Index] = true
	}
	return len(isPresent)
}

// ChunkSources holds what the volumes may have of one chunk.
type ChunkSources struct {
	Replicas  []*protocol.Replica
	Fragments []StoredFragment
}

// AddWrites adds the replicas or fragments of writes.
func (s *ChunkSources) AddWrites(writes ...RetainedWrite) *ChunkSources {
	for _, write := range writes {
		for _, volumeID := range write.VolumeIDs {
			s.addName(&protocol.Replica{VolumeId: volumeID, TransactionId: write.TransactionID}, write.Fragment)
		}
	}
	return s
}

// AddChunk adds the replicas or fragments that a row names. chunk may be nil.
func (s *ChunkSources) AddChunk(chunk *protocol.Chunk) *ChunkSources {
	for index, name := range chunk.GetReplicas() {
		var fragment *protocol.Fragment
		if chunk.Stripe != nil {
			fragment = chunk.NewFragmentOwner(&protocol.Owner{}, index).Fragment
		}
		s.addName(name, fragment)
	}
	return s
}

func (s *ChunkSources) addName(name *protocol.Replica, fragment *protocol.Fragment) {
	if fragment == nil {
		s.Replicas = append(s.Replicas, name)
	} else {
		s.Fragments = append(s.Fragments, StoredFragment{name, fragment})
	}
}

// GetChunkSize returns the size of the chunk that w is a replica or a fragment of.
func (w RetainedWrite) GetChunkSize() uint32 {
	return cmp.Or(w.Fragment.GetChunkSize(), w.Size)
}

// ReadChunk returns the verified content of the first intact replica of sources, or else decodes their fragments. Its
// error wraps ErrTooFewFragments only if no further attempt can succeed.
func (r *ReplicaReader) ReadChunk(ctx context.Context, sources *ChunkSources) ([]byte, error) {
	content, failures := r.ReadReplica(ctx, sources.Replicas...)
	if content != nil {
		return content, nil
	}
	byEncoding := map[EncodingID][]StoredFragment{}
	for _, fragment := range sources.Fragments {
		id := GetEncodingID(fragment.Fragment)
		byEncoding[id] = append(byEncoding[id], fragment)
	}
	var shortage error
	for id, fragments := range byEncoding {
		if count := CountIndexes(fragments); count < int(id.DataCount) {
			shortage = fmt.Errorf("%w: the volumes have %d of the %d that a read needs", ErrTooFewFragments, count, id.DataCount)
			continue
		}
		content, err := r.decodeFragments(ctx, id, fragments)
		if err == nil {
			return content, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, cmp.Or(failures, shortage, errors.New("no volume of this cell has a replica"))
}

// decodeFragments reads one intact fragment of each index, so that a wrong one can be left out.
func (r *ReplicaReader) decodeFragments(ctx context.Context, id EncodingID, stored []StoredFragment) ([]byte, error) {
	shape := &protocol.Stripe{DataCount: id.DataCount, ParityCount: protocol.MaxParityFragmentCount}
	fragments, failures := make([][]byte, shape.DataCount+shape.ParityCount), error(nil)
	for _, fragment := range stored {
		if err := stripeio.ValidateFragment(fragment.Fragment); err != nil {
			return nil, err
		}
		if fragments[fragment.Index] == nil {
			var err error
			fragments[fragment.Index], _, err = r.readStoredBytes(ctx, fragment.Name, true)
			failures = errors.Join(failures, describeReadFailure(fragment.Name, err))
		}
	}
	chunk := &protocol.Chunk{Size: id.Size, Checksum: id.Checksum, Stripe: shape}
	content, table, err := stripeio.DecodeChunk(chunk, fragments, stripeio.NewChecksumVerifier(chunk))
	if err != nil {
		return nil, errors.Join(failures, err)
	}
	defer content.Release()
	return r.decryptChunk(ctx, slices.Clone(content.Bytes()), table)
}
