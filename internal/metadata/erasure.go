package metadata

import (
	"bytes"
	"math"
	"strconv"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxMarkMessageBytes holds the word "mark" and four decimal fields, each after a space.
const maxMarkMessageBytes = 88

// CheckMark reports whether the state contains mark, which may be nil (R20). If it does and the current term has an ID,
// latest is the mark of the applied state, without a cluster ID.
func (s *Store) CheckMark(mark *protocol.Mark) (isContained bool, latest *protocol.Mark) {
	summary := s.current.Load().summary
	summary.mutex.RLock()
	row, endedTerms := summary.state, summary.endedTerms
	summary.mutex.RUnlock()
	if isContained = endedTerms.ContainsMark(mark, row.TermId, row.AppliedIndex); isContained && row.TermId != 0 {
		latest = &protocol.Mark{TermId: row.TermId, Index: row.AppliedIndex}
	}
	return isContained, latest
}

// GetTermID returns the ID of the applied state's term, or 0.
func (s *Store) GetTermID() uint64 {
	return s.getStateRow().TermId
}

// SignMark returns the signature of a volume's mark, or 0 without a root key. A rollback leaves that key as it is.
func (s *Store) SignMark(id protocol.VolumeID, mark *protocol.Mark) uint64 {
	material, root := s.getStateRow().RootKey, s.signingKey.Load()
	if root == nil || !bytes.Equal(root.GetMaterial(), material) {
		var err error
		if root, err = chunkcipher.NewRootKey(material); err != nil {
			return 0
		}
		s.signingKey.Store(root)
	}
	message := append(make([]byte, 0, maxMarkMessageBytes), "mark"...)
	for _, field := range [...]uint64{uint64(id), uint64(mark.GetClusterId()), mark.GetTermId(), mark.GetIndex()} {
		message = strconv.AppendUint(append(message, ' '), field, 10)
	}
	return root.SignMessage(message)
}

// CountAheadVolumes returns the number of volumes that are logged as ahead.
func (s *Store) CountAheadVolumes() uint64 {
	return s.current.Load().summary.aheadCount.Load()
}

func countAheadVolumes(volumes []*protocol.Volume) (count uint64) {
	for _, volume := range volumes {
		if volume.IsAhead() {
			count++
		}
	}
	return count
}

// GetRequiredPosition returns the highest position of the volume's committed votes (R12).
func (s *Store) GetRequiredPosition(id protocol.VolumeID) (epoch, logPosition uint64) {
	position := s.getCounters(id).RequiredPosition
	return position.Epoch, position.LogPosition
}

// ListErasableReplicas returns those of replicas that are dead, and the entries of the volume's deletion queues that
// lie in queueRanges.
func (s *Store) ListErasableReplicas(
	volumeID protocol.VolumeID, replicas []*protocol.OwnedReplica, queueRanges []*protocol.QueueRange,
) ([]protocol.TransactionID, error) {
	resolutions, err := s.Resolve(volumeID, replicas)
	if err != nil {
		return nil, err
	}
	var ids []protocol.TransactionID
	for index, resolution := range resolutions {
		if resolution == protocol.Resolution_RESOLUTION_DEAD {
			ids = append(ids, replicas[index].TransactionId)
		}
	}
	queues := s.getCounters(volumeID).Queues
	for kind := range queues {
		var requested *protocol.QueueRange
		if kind < len(queueRanges) {
			requested = queueRanges[kind]
		}
		queues[kind].Head = max(queues[kind].Head, requested.GetStart())
		queues[kind].Tail = max(queues[kind].Head, min(queues[kind].Tail, requested.GetEnd()))
	}
	return readStore(s, func(_ *database, r *reader) ([]protocol.TransactionID, error) {
		// The leader has waited for the grace period. This coordinator's may be configured differently.
		for _, run := range r.scanDeletionQueues(volumeID, queues, math.MaxInt64, schema.MaxReplicasPerCommand) {
			ids = append(ids, run.IDs...)
		}
		return ids, nil
	})
}
