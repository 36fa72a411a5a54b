package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxVolumeCombinations bounds the memory of an overlapScan. It takes over 100 unreadable volumes to reach it.
const maxVolumeCombinations = 1 << 18

// overlap counts the chunks that lack several replicas. The state machine counts only replicas.
type overlap struct {
	// twoOrMoreCount includes threeCount.
	twoOrMoreCount, threeCount uint64
}

func (o *overlap) addChunks(missingCount int, chunkCount uint64) {
	if missingCount >= 2 {
		o.twoOrMoreCount += chunkCount
	}
	if missingCount >= 3 {
		o.threeCount += chunkCount
	}
}

func countMembers(ids placement.ChunkVolumes, set volumeSet) (count int) {
	for _, id := range ids {
		if set[id] {
			count++
		}
	}
	return count
}

// overlapScan counts chunks by the combination of unreadable volumes that they are on. The result therefore stays
// valid when volumes return, and is a lower bound when more fail or while the scan runs.
type overlapScan struct {
	// initial is the state at the start of the scan.
	initial missingReplicas

	mutex sync.Mutex
	// chunkCounts has keys that are sorted and have 0 for a readable volume.
	chunkCounts  map[placement.ChunkVolumes]uint64
	isOverflowed bool
}

func newOverlapScan(initial missingReplicas) *overlapScan {
	return &overlapScan{initial: initial, chunkCounts: map[placement.ChunkVolumes]uint64{}}
}

// run counts during one cycle. It also takes the volumes into account that getUnreadableIDs adds meanwhile.
func (s *overlapScan) run(ctx context.Context, scanner *metadata.Scanner, getUnreadableIDs func() volumeSet) error {
	return scanner.RunCycle(ctx, metadata.ScanJob{Select: func(ids placement.ChunkVolumes) bool {
		currentIDs := getUnreadableIDs()
		for index, id := range ids {
			if !currentIDs[id] && !s.initial.unreadableIDs[id] {
				ids[index] = 0
			}
		}
		if slices.Sort(ids[:]); ids[1] != 0 {
			s.addChunk(ids)
		}
		return false
	}})
}

func (s *overlapScan) addChunk(ids placement.ChunkVolumes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.chunkCounts) < maxVolumeCombinations || s.chunkCounts[ids] > 0 {
		s.chunkCounts[ids]++
	} else {
		s.isOverflowed = true
	}
}

// countOverlap returns the overlap among unreadableIDs that the scan has found. s may be nil.
func (s *overlapScan) countOverlap(unreadableIDs volumeSet) (result overlap) {
	if s == nil {
		return result
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ids, chunkCount := range s.chunkCounts {
		result.addChunks(countMembers(ids, unreadableIDs), chunkCount)
	}
	return result
}

// covers reports whether the finished scan s, which may be nil, has looked for all of unreadableIDs.
func (s *overlapScan) covers(unreadableIDs volumeSet) bool {
	return s != nil && isSubset(unreadableIDs, s.initial.unreadableIDs)
}

// isValidFor reports whether another scan would find the same as the finished scan s, which may be nil.
func (s *overlapScan) isValidFor(current missingReplicas) bool {
	if !s.covers(current.unreadableIDs) {
		return false
	}
	// Repair cannot create an overlap, so a scan that found none is not repeated.
	hasOnlyShrunk := len(s.chunkCounts) == 0 && current.unreadableCount < s.initial.unreadableCount
	return current.unreadableCount == s.initial.unreadableCount || hasOnlyShrunk
}

// measureDamageOverlap returns what the damaged replicas add to the overlap of unreadableIDs. It needs no scan.
func measureDamageOverlap(ctx context.Context, store *metadata.Store, unreadableIDs volumeSet) (overlap, error) {
	var withDamage, withoutDamage overlap
	err := visitDamaged(ctx, store, func(damaged metadata.DamagedReplica, chunk *protocol.Chunk) error {
		var damagedIDs []protocol.VolumeID
		for _, replica := range chunk.Replicas {
			isDamaged, err := store.IsDamaged(replica)
			if err != nil {
				return err
			}
			if isDamaged && !unreadableIDs[replica.VolumeId] {
				damagedIDs = append(damagedIDs, replica.VolumeId)
			}
		}
		// A chunk is visited for each of its damaged replicas, and counted for one.
		if len(damagedIDs) > 0 && damagedIDs[0] == damaged.Replica.VolumeId {
			unreadableCount := countMembers(placement.GetChunkVolumes(chunk), unreadableIDs)
			withDamage.addChunks(unreadableCount+len(damagedIDs), 1)
			withoutDamage.addChunks(unreadableCount, 1)
		}
		return nil
	})
	return overlap{
		twoOrMoreCount: withDamage.twoOrMoreCount - withoutDamage.twoOrMoreCount,
		threeCount:     withDamage.threeCount - withoutDamage.threeCount,
	}, err
}
