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

// noTaskLogTime is the nextTaskLogTime of a store without tasks.
const noTaskLogTime = math.MaxInt64

// summary is the copy of the machine's memory that other goroutines read. It changes once per Apply.
type summary struct {
	mutex sync.RWMutex
	summaryState
	// volumes is replaced, never modified.
	volumes  []*protocol.Volume
	counters map[protocol.VolumeID]volumeCounters
	inDoubt  map[protocol.TransactionID]*protocol.Prepare
}

// summaryState is the part of the summary that every batch replaces.
type summaryState struct {
	applied         consensus.AppliedState
	repairSettings  *protocol.RepairSettings
	nextTaskLogTime int64
	watermark       protocol.TransactionID
}

type summaryChange struct {
	summaryState
	effects *Effects
	// volumes is set if effects.VolumesChanged is.
	volumes  []*protocol.Volume
	counters []changedCounters
}

type changedCounters struct {
	volumeID protocol.VolumeID
	volumeCounters
}

func newSummary(m *machine) *summary {
	s := &summary{counters: map[protocol.VolumeID]volumeCounters{}, inDoubt: map[protocol.TransactionID]*protocol.Prepare{}}
	s.update(new(m.describeChange(&Effects{Prepared: slices.Collect(maps.Values(m.inDoubt)), VolumesChanged: true}, m.volumes)))
	return s
}

func (m *machine) describeChange(effects *Effects, changedVolumes []*volume) summaryChange {
	change := summaryChange{effects: effects, counters: make([]changedCounters, len(changedVolumes))}
	change.summaryState = summaryState{
		applied: toAppliedState(m.state), repairSettings: m.state.RepairSettings, nextTaskLogTime: noTaskLogTime, watermark: m.state.Watermark,
	}
	if len(m.state.FirstTaskKey) > 0 {
		change.nextTaskLogTime = parseTaskLogTime(m.state.FirstTaskKey)
	}
	if effects.VolumesChanged {
		change.volumes = make([]*protocol.Volume, len(m.volumes))
		for index, volume := range m.volumes {
			change.volumes[index] = volume.description
		}
	}
	for index, volume := range changedVolumes {
		change.counters[index] = changedCounters{volume.description.VolumeId, volume.counters}
	}
	return change
}

func (s *summary) update(change *summaryChange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	effects := change.effects
	s.summaryState = change.summaryState
	if effects.VolumesChanged {
		s.volumes = change.volumes
	}
	for _, changed := range change.counters {
		s.counters[changed.volumeID] = changed.volumeCounters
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
	return cmp.Or(readSummary(s, func(s *summary) *protocol.RepairSettings { return s.repairSettings }), &protocol.RepairSettings{})
}

// HasExpiredState reports whether an Expire command at nowLogTime has work to do.
func (s *Store) HasExpiredState(nowLogTime int64) bool {
	return readSummary(s, func(s *summary) bool { return s.nextTaskLogTime <= nowLogTime })
}

// IsWaitingForLogTime reports whether any task is scheduled or any deletion is queued.
func (s *Store) IsWaitingForLogTime() bool {
	return readSummary(s, func(s *summary) bool { return s.nextTaskLogTime != noTaskLogTime }) || s.CountQueuedDeletions() > 0
}
