package metadata

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// summary is the copy of the machine's memory that other goroutines read. It changes once per Apply.
type summary struct {
	mutex   sync.RWMutex
	applied consensus.AppliedState
	// volumes is replaced, never modified.
	volumes         []*protocol.Volume
	counters        map[protocol.VolumeID]volumeCounters
	inDoubt         map[protocol.TransactionID]*protocol.Prepare
	repairSettings  *protocol.RepairSettings
	nextTaskLogTime int64
	watermark       protocol.TransactionID
}

func newSummary(m *machine) *summary {
	s := &summary{
		counters:       map[protocol.VolumeID]volumeCounters{},
		inDoubt:        map[protocol.TransactionID]*protocol.Prepare{},
		repairSettings: &protocol.RepairSettings{},
	}
	s.update(m, &Effects{Prepared: slices.Collect(maps.Values(m.inDoubt)), VolumesChanged: true}, m.volumes)
	return s
}

func (s *summary) update(m *machine, effects *Effects, changedVolumes []*volume) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied, s.watermark = toAppliedState(m.state), m.state.Watermark
	s.repairSettings = cmp.Or(m.state.RepairSettings, s.repairSettings)
	s.nextTaskLogTime = math.MaxInt64
	if len(m.state.FirstTaskKey) > 0 {
		s.nextTaskLogTime = parseTaskLogTime(m.state.FirstTaskKey)
	}
	if effects.VolumesChanged {
		s.volumes = make([]*protocol.Volume, len(m.volumes))
		for index, volume := range m.volumes {
			s.volumes[index] = volume.description
		}
	}
	for _, volume := range changedVolumes {
		s.counters[volume.description.VolumeId] = volume.counters
	}
	for _, prepare := range effects.Prepared {
		s.inDoubt[prepare.TransactionId] = prepare
	}
	for _, decision := range effects.Decided {
		delete(s.inDoubt, decision.Prepare.TransactionId)
	}
}

func (s *summary) getAppliedState() consensus.AppliedState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.applied
}

// isDecided reports whether the transaction has ended or can never begin. Once true, it stays true (R6).
func (s *summary) isDecided(id protocol.TransactionID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return id <= s.watermark && s.inDoubt[id] == nil
}

func readSummary[T any](store *Store, get func(*summary) T) T {
	s := store.current.Load().summary
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return get(s)
}

// GetAppliedState returns the state of the last Apply or RestoreCheckpoint, or the zero value for a new store.
func (s *Store) GetAppliedState() consensus.AppliedState {
	return s.current.Load().summary.getAppliedState()
}

// ListVolumes returns every volume that has ever registered, in ascending ID. The result must not be modified.
func (s *Store) ListVolumes() []*protocol.Volume {
	return readSummary(s, func(s *summary) []*protocol.Volume { return s.volumes })
}

// GetVolume returns nil for an unknown id. The result must not be modified.
func (s *Store) GetVolume(id protocol.VolumeID) *protocol.Volume {
	return findByVolumeID(s.ListVolumes(), id)
}

func (s *Store) getCounters(id protocol.VolumeID) volumeCounters {
	return readSummary(s, func(s *summary) volumeCounters { return s.counters[id] })
}

// GetReplicaCount returns the number of replicas on the volume that owner rows name.
func (s *Store) GetReplicaCount(id protocol.VolumeID) uint64 {
	return s.getCounters(id).replicaCount
}

// CountDamaged returns the number of replicas that ListDamaged lists.
func (s *Store) CountDamaged() uint64 {
	return s.sumCounters(func(counters volumeCounters) uint64 { return counters.damagedCount })
}

// CountQueuedDeletions returns the total length of all deletion queues.
func (s *Store) CountQueuedDeletions() uint64 {
	return s.sumCounters(func(counters volumeCounters) uint64 { return counters.countQueuedDeletions() })
}

func (s *Store) sumCounters(get func(volumeCounters) uint64) uint64 {
	return readSummary(s, func(s *summary) (total uint64) {
		for _, counters := range s.counters {
			total += get(counters)
		}
		return total
	})
}

// ListInDoubt returns the undecided transactions in ascending ID. The messages must not be modified.
func (s *Store) ListInDoubt() []*protocol.Prepare {
	prepares := readSummary(s, func(s *summary) []*protocol.Prepare { return slices.Collect(maps.Values(s.inDoubt)) })
	return sortPrepares(prepares)
}

// CountInDoubt returns the number of undecided transactions.
func (s *Store) CountInDoubt() int {
	return readSummary(s, func(s *summary) int { return len(s.inDoubt) })
}

// GetRepairSettings never returns nil. The result must not be modified.
func (s *Store) GetRepairSettings() *protocol.RepairSettings {
	return readSummary(s, func(s *summary) *protocol.RepairSettings { return s.repairSettings })
}

// HasExpiredState reports whether an Expire command at nowLogTime has work to do.
func (s *Store) HasExpiredState(nowLogTime int64) bool {
	return readSummary(s, func(s *summary) bool { return s.nextTaskLogTime <= nowLogTime })
}
