package metadata

import (
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DueTransition is a version that a lifecycle rule converts to stripes.
type DueTransition struct {
	// Owner names the object row.
	Owner *protocol.Owner
	Size  uint64
	// Either Chunk is the content of that row, or UploadID names the upload that has the content.
	Chunk    *ReplicatedChunk
	UploadID uint64
}

// ReplicatedChunk is a chunk that a conversion can replace by a stripe.
type ReplicatedChunk struct {
	Owner   *protocol.Owner
	Chunk   *protocol.Chunk
	WriteID protocol.TransactionID
}

func newReplicatedChunk(owner *protocol.Owner, chunk *schema.ChunkRow) *ReplicatedChunk {
	return &ReplicatedChunk{Owner: owner, Chunk: chunk.ToMessage(), WriteID: chunk.WriteID}
}

func (b *lifecyclePageBuilder) addTransition(owner *protocol.Owner, version *schema.ObjectRow) {
	due := DueTransition{Owner: owner, Size: version.Size, UploadID: version.UploadID}
	if version.Kind == schema.ObjectSingleChunk {
		due.Chunk = newReplicatedChunk(owner, &version.Chunk)
	}
	b.page.Transitions = append(b.page.Transitions, due)
}

// ListReplicatedChunks returns the chunks of due that have yet to be converted. That includes the smallest, whose
// replicas would survive fewer losses than the other chunks. It returns none if the upload of due has been replaced.
func (s *Store) ListReplicatedChunks(due DueTransition) ([]*ReplicatedChunk, error) {
	if due.Chunk != nil {
		return []*ReplicatedChunk{due.Chunk}, nil
	}
	return readStore(s, func(_ *database, r *reader) (chunks []*ReplicatedChunk, _ error) {
		upload := schema.GetUpload(r, due.UploadID)
		if upload.GetPhase() != metadatapb.UploadPhase_COMPLETED {
			return nil, nil
		}
		for _, partID := range upload.PartIds {
			for key, value := range schema.ScanPrefix(r, schema.MakeChunkPrefix(due.UploadID, partID)) {
				if chunk, _ := schema.DecodeChunk(r, key, value); !chunk.IsStripe() && chunk.Size > 0 {
					owner := schema.ParseOwnerKey(key)
					owner.Bucket, owner.Key = due.Owner.Bucket, due.Owner.Key
					chunks = append(chunks, newReplicatedChunk(owner, &chunk))
				}
			}
		}
		return chunks, nil
	})
}

// RefreshReplicatedChunk returns previous with its current replicas, or nil if it has been converted or removed.
func (s *Store) RefreshReplicatedChunk(previous *ReplicatedChunk) (*ReplicatedChunk, error) {
	return readStore(s, func(_ *database, r *reader) (*ReplicatedChunk, error) {
		chunk, hasChunk := schema.GetChunk(r, previous.Owner, 0)
		if !hasChunk || chunk.WriteID != previous.WriteID || chunk.IsStripe() {
			return nil, nil
		}
		return newReplicatedChunk(previous.Owner, &chunk), nil
	})
}

// GetLastBackupIndex returns the last log index that a recorded backup contains.
func (s *Store) GetLastBackupIndex() uint64 {
	return s.getStateRow().LastBackupIndex
}
