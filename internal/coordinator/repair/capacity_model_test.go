package repair

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/capacity"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The model runs the real placement and planners on Zalvora's 300 disks. A chunk of size 1 stands for unitBytes.
const (
	unitBytes        = 10e9
	diskUnits        = 1600
	modelVolumeCount = 300
	// leaderBytesPerSecond is 17,000 copies of 400 KB.
	leaderBytesPerSecond = 6.8e9
	// A volume's copies may be this far ahead of its rate before the scan waits, because 10 GB arrive at once.
	maxQueuedUnits = 10
	// After maxSkippedRows consecutive rows without a move, the scan backs off for backoffStepCount steps.
	maxSkippedRows   = 100
	backoffStepCount = 3
)

type modelVolume struct {
	rackIndex                    int
	capacityUnits, storedUnits   int64
	isLost                       bool
	incomingUnits, outgoingUnits float64
}

type modelChunk struct {
	key string
	ids placement.ChunkVolumes
}

type clusterModel struct {
	putBytesPerSecond float64
	stepDuration      time.Duration

	random *rand.Rand
	// volumes[0] is unused.
	volumes  []modelVolume
	chunks   []modelChunk
	snapshot *liveness.Snapshot

	cursor, idleStepCount, putCount, refusedCount, rebalancedCount int
}

// newClusterModel returns 300 volumes in one rack for each factor of their size.
func newClusterModel(putBytesPerSecond float64, sizeFactors ...int64) *clusterModel {
	m := &clusterModel{
		putBytesPerSecond: putBytesPerSecond, random: rand.New(rand.NewPCG(1, 1)), volumes: make([]modelVolume, 1),
		stepDuration: min(time.Duration(180*unitBytes/putBytesPerSecond)*time.Second, time.Hour),
	}
	for rackIndex, factor := range sizeFactors {
		m.addVolumes(rackIndex, modelVolumeCount/len(sizeFactors), factor)
	}
	return m
}

func (m *clusterModel) addVolumes(rackIndex, count int, sizeFactor int64) {
	for range count {
		m.volumes = append(m.volumes, modelVolume{rackIndex: rackIndex, capacityUnits: sizeFactor * diskUnits})
	}
	m.publishSnapshot()
}

func (m *clusterModel) setRackLost(rackIndex int, isLost bool) {
	for id := range m.volumes {
		m.volumes[id].isLost = isLost && m.volumes[id].rackIndex == rackIndex
	}
}

func (m *clusterModel) publishSnapshot() {
	var volumes []*liveness.Volume
	for index, modelled := range m.volumes[1:] {
		volume := &liveness.Volume{Volume: &protocol.Volume{
			VolumeId: protocol.VolumeID(index + 1), FailureDomain: strconv.Itoa(modelled.rackIndex),
		}}
		volume.Space = protocol.Space{FreeBytes: modelled.capacityUnits}.AddBytes(modelled.storedUnits)
		if volume.StoredReplicaCount = uint64(modelled.storedUnits); modelled.isLost {
			volume.State = protocol.VolumeState_VOLUME_LOST
		} else {
			volume.Health = liveness.Health{IsLive: true, IsServing: true, IsWritable: true, IsPreferred: true}
		}
		volumes = append(volumes, volume)
	}
	m.snapshot = liveness.NewSnapshot(volumes)
}

func (m *clusterModel) getCapacity() capacity.Cluster {
	getReplicaCount := func(id protocol.VolumeID) uint64 { return uint64(m.volumes[id].storedUnits) }
	return capacity.Cluster{Snapshot: m.snapshot, GetReplicaCount: getReplicaCount}
}

func (m *clusterModel) getFullness() float64 {
	var capacityUnits int64
	for _, volume := range m.volumes {
		capacityUnits += volume.capacityUnits
	}
	return float64(protocol.ReplicaCount*len(m.chunks)) / float64(capacityUnits)
}

func (m *clusterModel) drawKey() string {
	return strconv.FormatUint(m.random.Uint64(), 36)
}

func (m *clusterModel) addChunk(key string, ids []protocol.VolumeID) {
	m.chunks = append(m.chunks, modelChunk{key: key, ids: protocol.NewPerShard(protocol.PutLayout, ids...)})
	for _, id := range ids {
		m.volumes[id].storedUnits++
	}
}

// fillEvenly brings every volume to fullness, without the sampling noise that 30 million replicas would not have.
func (m *clusterModel) fillEvenly(fullness float64) {
	defer m.publishSnapshot()
	for {
		var candidates []placement.Candidate
		for index, volume := range m.volumes[1:] {
			missingUnits := max(fullness*float64(volume.capacityUnits)-float64(volume.storedUnits), 0)
			candidates = append(candidates, placement.Candidate{
				VolumeID: protocol.VolumeID(index + 1), FailureDomain: strconv.Itoa(volume.rackIndex),
				Weight: missingUnits * missingUnits,
			})
		}
		table := placement.NewTable(candidates)
		for range 100 {
			key := m.drawKey()
			ids := table.SelectInNewDomains("", key, protocol.ReplicaCount, nil, nil)
			if len(ids) < protocol.ReplicaCount {
				return
			}
			m.addChunk(key, ids)
		}
	}
}

func (m *clusterModel) placeKey(key string) []protocol.VolumeID {
	return m.snapshot.SelectForPut(&protocol.ChunkWrite{Owner: &protocol.Owner{Key: key}, Size: 1}, nil)
}

// measureBusiestPutRatio returns the puts of the busiest volume in relation to the mean.
func (m *clusterModel) measureBusiestPutRatio() float64 {
	const sampleCount = 200_000
	counts, maxCount := make([]int, len(m.volumes)), 0
	for index := range sampleCount {
		for _, id := range m.placeKey(strconv.Itoa(index)) {
			counts[id]++
			maxCount = max(maxCount, counts[id])
		}
	}
	return float64(maxCount*len(m.snapshot.Volumes)) / (sampleCount * protocol.ReplicaCount)
}

// runStep makes the puts of stepDuration, a quarter as many deletes, and the copies that the rates allow.
func (m *clusterModel) runStep() {
	m.publishSnapshot()
	for range int(math.Round(m.putBytesPerSecond * m.stepDuration.Seconds() / unitBytes)) {
		key := m.drawKey()
		ids := m.placeKey(key)
		if len(ids) < protocol.ReplicaCount ||
			m.snapshot.Domains.CountSpanned(ids) < m.snapshot.Domains.CountRequiredForPut() {
			m.refusedCount++
			return
		}
		m.addChunk(key, ids)
		m.reportCrossedLimits(ids...)
		if m.putCount++; m.putCount%4 == 0 {
			m.deleteRandomChunk()
		}
	}
	m.runCopies()
}

// reportCrossedLimits stands for the heartbeats, which are far more frequent than the steps.
func (m *clusterModel) reportCrossedLimits(ids ...protocol.VolumeID) {
	for _, id := range ids {
		reported := m.snapshot.GetVolume(id).Space.GetFullness()
		actual := float64(m.volumes[id].storedUnits) / float64(m.volumes[id].capacityUnits)
		for _, limit := range []float64{protocol.CopyFullnessLimit, protocol.PutFullnessLimit} {
			if reported < limit && actual >= limit {
				m.publishSnapshot()
			}
		}
	}
}

func (m *clusterModel) deleteRandomChunk() {
	index, lastIndex := m.random.IntN(len(m.chunks)), len(m.chunks)-1
	for _, id := range m.chunks[index].ids.List() {
		m.volumes[id].storedUnits--
	}
	m.chunks[index], m.chunks = m.chunks[lastIndex], m.chunks[:lastIndex]
}

func (m *clusterModel) runCopies() {
	if m.idleStepCount > 0 {
		m.idleStepCount--
		return
	}
	stepUnits := m.stepDuration.Seconds() / unitBytes
	for id := range m.volumes {
		volume := &m.volumes[id]
		volume.incomingUnits = max(volume.incomingUnits, 0) - DefaultVolumeBytesPerSecond*stepUnits
		volume.outgoingUnits = max(volume.outgoingUnits, 0) - DefaultVolumeBytesPerSecond*stepUnits
	}
	isRebalancing := len(m.getCapacity().SelectRebalanceSources()) > 0
	for copyCount, skippedCount := 0.0, 0; copyCount < leaderBytesPerSecond*stepUnits && skippedCount < maxSkippedRows; {
		m.cursor = (m.cursor + 1) % len(m.chunks)
		row := &m.chunks[m.cursor]
		replacedID, destinationID := m.planRow(row, isRebalancing)
		if destinationID == 0 {
			if skippedCount++; skippedCount == maxSkippedRows {
				m.idleStepCount = backoffStepCount
			}
			continue
		}
		skippedCount = 0
		sourceID := replacedID
		for sourceID == replacedID || m.volumes[sourceID].isLost {
			sourceID = row.ids.List()[m.random.IntN(protocol.ReplicaCount)]
		}
		source, destination := &m.volumes[sourceID], &m.volumes[destinationID]
		row.ids = placement.ReplaceVolume(row.ids, replacedID, destinationID)
		m.volumes[replacedID].storedUnits--
		destination.storedUnits++
		m.reportCrossedLimits(destinationID)
		copyCount++
		source.outgoingUnits++
		destination.incomingUnits++
		if max(source.outgoingUnits, destination.incomingUnits) > maxQueuedUnits {
			return
		}
	}
}

// planRow asks the planners in the order of their urgency. destinationID is 0 if no copy is possible.
func (m *clusterModel) planRow(row *modelChunk, isRebalancing bool) (replacedID, destinationID protocol.VolumeID) {
	owner, chunk := &protocol.Owner{Key: row.key}, newChunk(row.ids.List()...)
	moves := planEvacuation(func(id protocol.VolumeID) bool { return m.volumes[id].isLost })(m.snapshot, owner, chunk)
	if len(moves) == 0 && m.snapshot.Domains.IsShared(row.ids) {
		moves = planSeparation(m.snapshot, owner, chunk)
	}
	for _, step := range moves {
		if destination := selectDestination(m.snapshot, owner, chunk, step); destination != nil {
			return step.replica.VolumeId, destination.VolumeId
		}
	}
	if !isRebalancing {
		return 0, 0
	}
	replica, destinationID := m.getCapacity().PlanRebalance(owner, chunk)
	if replica != nil {
		m.rebalancedCount++
	}
	return replica.GetVolumeId(), destinationID
}

func (m *clusterModel) runFor(duration time.Duration) {
	for range duration / m.stepDuration {
		m.runStep()
	}
}

// runUntilRefusal returns the fullness at the first refused put.
func (m *clusterModel) runUntilRefusal() float64 {
	for m.refusedCount == 0 {
		m.runStep()
	}
	return m.getFullness()
}
