package metadata

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// maxSampleCount lets a coordinator compare its state with one that is a minute behind.
const maxSampleCount = 64

// summary is the copy of the machine's memory that other goroutines read. It changes once per Apply.
type summary struct {
	mutex sync.RWMutex
	// state is replaced, never modified.
	state   *metadatapb.State
	samples []*protocol.StateSample
	// volumes is replaced, never modified.
	volumes    []*protocol.Volume
	counters   map[protocol.VolumeID]schema.VolumeCounters
	inDoubt    map[protocol.TransactionID]*protocol.Prepare
	endedTerms state.EndedTerms
	// version0Terms is state.Change.Version0Terms.
	version0Terms state.EndedTerms
	// loadedWatermark is the watermark of the files that were opened. It never changes.
	loadedWatermark protocol.TransactionID
	// These fields are read by every request, without the mutex.
	bucketSettings bucketSettingsMap
	cells          atomic.Pointer[protocol.CellState]
	aheadCount     atomic.Uint64
	appliedMark    atomic.Pointer[consensuspb.AppliedMark]
}

func newSummary(loaded *state.Change) *summary {
	s := &summary{
		counters: map[protocol.VolumeID]schema.VolumeCounters{},
		inDoubt:  map[protocol.TransactionID]*protocol.Prepare{},
	}
	s.loadedWatermark = loaded.State.Watermark
	s.update(loaded)
	return s
}

func (s *summary) update(change *state.Change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.endedTerms, s.version0Terms = change.State, change.EndedTerms, change.Version0Terms
	s.appliedMark.Store(newAppliedMark(change.State, change.EndedTerms))
	s.cells.Store(change.Cells)
	s.bucketSettings.update(change.BucketSettings)
	s.samples = append(s.samples, change.Samples...)
	s.samples = s.samples[max(len(s.samples)-maxSampleCount, 0):]
	if change.Effects.VolumesChanged {
		s.volumes = change.Volumes
		s.aheadCount.Store(countAheadVolumes(s.volumes))
	}
	for _, changed := range change.Counters {
		s.counters[changed.VolumeID] = changed.VolumeCounters
	}
	for _, prepare := range change.Effects.Prepared {
		s.inDoubt[prepare.TransactionId] = prepare
	}
	for _, decision := range change.Effects.Decided {
		delete(s.inDoubt, decision.Prepare.TransactionId)
	}
}

func toAppliedState(row *metadatapb.State) consensus.AppliedState {
	return consensus.AppliedState{
		Index: row.AppliedIndex, Term: row.AppliedTerm, ClusterVersion: row.ClusterVersion, Group: row.Group,
	}
}

func (s *summary) getAppliedState() consensus.AppliedState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return toAppliedState(s.state)
}

// isDecided reports whether the transaction has ended or can never begin. Once true, it stays true (R6).
func (s *summary) isDecided(id protocol.TransactionID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return id <= s.state.Watermark && s.inDoubt[id] == nil
}

func readSummary[T any](store *Store, get func(*summary) T) T {
	s := store.current.Load().summary
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return get(s)
}

// getStateRow returns the state row of the last Apply, which must not be modified.
func (s *Store) getStateRow() *metadatapb.State {
	return readSummary(s, func(s *summary) *metadatapb.State { return s.state })
}

// GetClusterVersion returns a version that is at least that of every row that the caller has read (R18).
func (s *Store) GetClusterVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion(s.current.Load().clusterVersion.Load())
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
	return state.FindByVolumeID(s.ListVolumes(), id)
}

func (s *Store) getCounters(id protocol.VolumeID) schema.VolumeCounters {
	return readSummary(s, func(s *summary) schema.VolumeCounters { return s.counters[id] })
}

// GetReplicaCount returns the number of replicas on the volume that owner rows name.
func (s *Store) GetReplicaCount(id protocol.VolumeID) uint64 {
	return s.getCounters(id).ReplicaCount
}

// GetDamagedCount returns the number of those that are marked as damaged.
func (s *Store) GetDamagedCount(id protocol.VolumeID) uint64 {
	return s.getCounters(id).DamagedCount
}

// CountDamaged returns the number of replicas that ListDamaged lists.
func (s *Store) CountDamaged() uint64 {
	return s.sumCounters(func(counters schema.VolumeCounters) uint64 { return counters.DamagedCount })
}

// CountQueuedDeletions returns the total length of all deletion queues.
func (s *Store) CountQueuedDeletions() uint64 {
	return s.sumCounters(func(counters schema.VolumeCounters) uint64 { return counters.CountQueuedDeletions() })
}

func (s *Store) sumCounters(get func(schema.VolumeCounters) uint64) uint64 {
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
	return schema.SortPrepares(prepares)
}

// CountInDoubt returns the number of undecided transactions.
func (s *Store) CountInDoubt() int {
	return readSummary(s, func(s *summary) int { return len(s.inDoubt) })
}

// GetRepairSettings never returns nil. The result must not be modified.
func (s *Store) GetRepairSettings() *protocol.RepairSettings {
	return cmp.Or(s.getStateRow().RepairSettings, &protocol.RepairSettings{})
}

// GetSharedChunks never returns nil. The result has generation 0 before cluster version 1, and must not be modified.
func (s *Store) GetSharedChunks() *protocol.SharedChunks {
	return cmp.Or(s.getStateRow().SharedChunks, &protocol.SharedChunks{})
}

// HasExpiredState reports whether an Expire command at nowLogTime has work to do.
func (s *Store) HasExpiredState(nowLogTime int64) bool {
	key := s.getStateRow().FirstTaskKey
	return len(key) > 0 && schema.ParseTaskLogTime(key) <= nowLogTime
}

// IsWaitingForLogTime reports whether a task is scheduled, a deletion is queued or a volume is in maintenance.
func (s *Store) IsWaitingForLogTime() bool {
	return len(s.getStateRow().FirstTaskKey) > 0 || s.CountQueuedDeletions() > 0 ||
		slices.ContainsFunc(s.ListVolumes(), func(v *protocol.Volume) bool { return v.MaintenanceEndLogTime != 0 })
}
