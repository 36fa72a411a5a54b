package chunkstore

import (
	"iter"
	"math"

	"github.com/zalvora/zalstore/internal/chunkstore/index"
	"github.com/zalvora/zalstore/internal/protocol"
)

// iterationBatchEntries bounds how long an iteration holds the mutex.
const iterationBatchEntries = 512

// Publish marks the staged replicas among ids as committed. It is durable after the next checkpoint.
func (s *Store) Publish(ids []protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if entry := s.index.Get(id); entry.State == index.Staged {
			entry.State = index.Published
			s.index.Set(entry)
		}
	}
}

// Remove drops the replicas among ids that exist. It is durable after the next checkpoint, which Sync forces. Their
// bytes are erased within seconds, or after sharedPageDelay where they share a page with other replicas.
func (s *Store) Remove(ids []protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if entry := s.index.Get(id); entry.State != index.Absent {
			s.addGarbage(entry)
			s.removeFromReadCache(entry)
			delete(s.auditRequestedIDs, id)
			s.index.Set(index.Entry{TransactionID: id, State: index.Absent})
		}
	}
}

// IterateReplicas yields the replicas from firstID on in ascending order, including every replica that exists
// throughout the iteration.
func (s *Store) IterateReplicas(firstID protocol.TransactionID) iter.Seq[index.Entry] {
	return s.iterateEntries(firstID, s.index.AppendEntries)
}

// IterateDamagedReplicas is IterateReplicas for all damaged replicas. It scans the index only if there is one.
func (s *Store) IterateDamagedReplicas() iter.Seq[index.Entry] {
	return func(yield func(index.Entry) bool) {
		if s.GetUsage().DamagedReplicaCount == 0 {
			return
		}
		for entry := range s.IterateReplicas(0) {
			if entry.State == index.Damaged && !yield(entry) {
				return
			}
		}
	}
}

// GetLastID returns the highest ID of a replica, or 0.
func (s *Store) GetLastID() protocol.TransactionID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.GetLastID()
}

// IterateStagedReplicas is IterateReplicas for all staged replicas.
func (s *Store) IterateStagedReplicas() iter.Seq[index.Entry] {
	return s.iterateEntries(0, s.index.AppendStagedEntries)
}

func (s *Store) iterateEntries(
	firstID protocol.TransactionID, appendEntries func([]index.Entry, protocol.TransactionID) []index.Entry,
) iter.Seq[index.Entry] {
	return func(yield func(index.Entry) bool) {
		entries := make([]index.Entry, iterationBatchEntries)
		for nextID := firstID; len(entries) == iterationBatchEntries; {
			s.mutex.RLock()
			entries = appendEntries(entries[:0], nextID)
			s.mutex.RUnlock()
			for _, entry := range entries {
				if !yield(entry) || entry.TransactionID == math.MaxUint64 {
					return
				}
				nextID = entry.TransactionID + 1
			}
		}
	}
}
