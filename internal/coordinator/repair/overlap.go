package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// maxVolumeCombinations bounds the memory of an overlapScan. It takes over 100 unreadable volumes to reach it.
const maxVolumeCombinations = 1 << 18

// overlap counts the chunks without margin. The state machine counts only replicas.
type overlap struct {
	// criticalCount includes unreadableCount.
	criticalCount, unreadableCount uint64
}

func (o *overlap) addChunks(margin protocol.Margin, chunkCount uint64) {
	if margin.IsCritical() {
		o.criticalCount += chunkCount
	}
	if !margin.IsReadable() {
		o.unreadableCount += chunkCount
	}
}

func countMembers(ids placement.ChunkVolumes, set volumeSet) int {
	return quorum.Count(ids.List(), func(id protocol.VolumeID) bool { return set[id] })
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
		currentIDs, readableCount := getUnreadableIDs(), 0
		for index, id := range ids.List() {
			if !currentIDs[id] && !s.initial.unreadableIDs[id] {
				ids.List()[index] = 0
				readableCount++
			}
		}
		if ids.Layout.ComputeMargin(readableCount).IsCritical() {
			slices.Sort(ids.List())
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
		result.addChunks(ids.Layout.ComputeMarginWithout(countMembers(ids, unreadableIDs)), chunkCount)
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
			layout, missingCount := chunk.GetLayout(), countMembers(placement.GetChunkVolumes(chunk), unreadableIDs)
			withDamage.addChunks(layout.ComputeMarginWithout(missingCount+len(damagedIDs)), 1)
			withoutDamage.addChunks(layout.ComputeMarginWithout(missingCount), 1)
		}
		return nil
	})
	return overlap{
		criticalCount:   withDamage.criticalCount - withoutDamage.criticalCount,
		unreadableCount: withDamage.unreadableCount - withoutDamage.unreadableCount,
	}, err
}
