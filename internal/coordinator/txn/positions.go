package txn

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// positionTimeout ends an unused position that delays no successor.
	positionTimeout = 2 * baseStallTimeout << maxDoublingCount
	// maxPositionCount bounds the positions that wait for their mutations.
	maxPositionCount = 1 << 15
)

// position is the entry of a mutation in a keyQueue (R23). Its holder checks that its sender is still connected and
// then sends the mutation. Nothing behind a position is proposed unless it has been used or made void.
type position struct {
	queue        *keyQueue
	stallTimeout time.Duration
	grantTime    time.Time
	// onGranted is nil, and sequence stays 0, for a mutation that arrived without a position.
	onGranted func(*protocol.QueueTicket, error)
	sequence  uint64
	mutation  waitingCommand
}

func (p *position) hasMutation() bool {
	return !p.mutation.command.IsZero()
}

// TakePosition appends a position to the queue that request names, after the puts that already wait to begin.
func (m *Manager) TakePosition(request *protocol.PositionRequest, callback func(*protocol.QueueTicket, error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch count := len(m.unusedPositions); {
	case m.hasTermEnded:
		callback(nil, protocol.NewNotLeaderError())
	case count >= maxPositionCount:
		callback(nil, protocol.Errorf(protocol.Code_OVERLOADED, "%d positions wait for their mutations", count))
	default:
		queue := m.getOrCreateQueue(getQueueName(request.Owner))
		m.enqueuePosition(&position{
			queue: queue, stallTimeout: computeStallTimeout(request.RetryCount), onGranted: callback,
		})
	}
}

// MutateAtPosition proposes a mutation when its position is the first of its queue. It fails with Code_ABORTED if the
// position is void or has been used.
func (m *Manager) MutateAtPosition(request *protocol.PositionedMutation, callback proposer.Callback) {
	name, refusal := m.checkMutation(request.Mutation)
	command := m.encodeMutation(request.Mutation)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	leadershipID, sequence := request.Position.GetLeadershipId(), request.Position.GetSequence()
	entry := m.unusedPositions[sequence]
	if entry == nil || leadershipID != m.leadershipID {
		callback(nil, protocol.Errorf(protocol.Code_ABORTED, "position %016x.%d is void", leadershipID, sequence))
		return
	}
	if refusal == nil && name != (queueName{}) && name != entry.queue.name {
		refusal = protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"mutation writes %+v, but its position is in the queue of %+v", name, entry.queue.name)
	}
	if refusal != nil {
		m.voidPosition(entry)
		callback(nil, refusal)
		return
	}
	delete(m.unusedPositions, sequence)
	entry.mutation = newWaitingCommand(command, callback)
	m.advanceQueue(entry.queue)
}

// Mutate proposes a mutation that has no position. One that replaces or deletes a key takes it now.
func (m *Manager) Mutate(mutation *protocol.Mutation, callback proposer.Callback) {
	name, refusal := m.checkMutation(mutation)
	if refusal != nil {
		callback(nil, refusal)
		return
	}
	waiting := newWaitingCommand(m.encodeMutation(mutation), callback)
	if name == (queueName{}) {
		m.config.Proposer.SubmitEncoded(waiting.command, callback)
		return
	}
	m.enqueueCommand(name, waiting)
}

// Expire proposes expiry. That of a current version follows the key's earlier writes, as a delete does.
func (m *Manager) Expire(expiry *protocol.ExpireByRule, callback proposer.Callback) {
	command := &protocol.Command{Operation: &protocol.Command_ExpireByRule{ExpireByRule: expiry}}
	if expiry.Action == protocol.LifecycleAction_EXPIRE_CURRENT {
		expiry.AbortsWrites = true
		waiting := newWaitingCommand(m.config.Proposer.Encode(command), callback)
		m.enqueueCommand(queueName{bucket: expiry.Bucket, key: expiry.Key}, waiting)
	} else {
		m.config.Proposer.Submit(command, callback)
	}
}

func (m *Manager) enqueueCommand(name queueName, waiting waitingCommand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.getOrCreateQueue(name)
	m.enqueuePosition(&position{queue: queue, mutation: waiting})
	m.advanceQueue(queue)
}

// checkMutation returns the key that mutation replaces or deletes, if any, or a refusal.
func (m *Manager) checkMutation(mutation *protocol.Mutation) (queueName, error) {
	if mutation == nil {
		return queueName{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request has no mutation")
	}
	name, writesKey := state.GetWrittenName(mutation)
	if !writesKey {
		return queueName{}, nil
	}
	if count := m.config.GetVolumes().ServingCount; count < protocol.MinLiveVolumeCount {
		return queueName{}, newTooFewVolumesError(count, "live", protocol.MinLiveVolumeCount)
	}
	if !m.config.HasRecentHeartbeats() {
		return queueName{}, protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
			"fewer than %d volumes have sent a heartbeat within %v",
			protocol.MinLiveVolumeCount, protocol.HeartbeatTimeout)
	}
	return queueName{bucket: name.Bucket, key: name.Key}, nil
}

func (m *Manager) encodeMutation(mutation *protocol.Mutation) proposer.EncodedCommand {
	return m.config.Proposer.Encode(&protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}})
}

func (m *Manager) enqueuePosition(entry *position) {
	queue := entry.queue
	if len(queue.deferredBegins) > 0 {
		queue.deferredPositions = append(queue.deferredPositions, entry)
		return
	}
	queue.positions = append(queue.positions, entry)
	m.watchQueue(queue)
	entry.grantTime = time.Now()
	if entry.hasMutation() {
		// Its predecessors did not cause the time for which it was deferred.
		entry.mutation.arrivalTime = entry.grantTime
		return
	}
	m.lastPositionSequence++
	entry.sequence = m.lastPositionSequence
	m.unusedPositions[entry.sequence] = entry
	entry.onGranted(&protocol.QueueTicket{LeadershipId: m.leadershipID, Sequence: entry.sequence}, nil)
}

// voidPosition removes an unused position, and proposes the commands that no longer have to wait.
func (m *Manager) voidPosition(entry *position) {
	delete(m.unusedPositions, entry.sequence)
	index := slices.Index(entry.queue.positions, entry)
	entry.queue.positions = slices.Delete(entry.queue.positions, index, index+1)
	m.advanceQueue(entry.queue)
}

func (m *Manager) proposeLeadingMutations(queue *keyQueue) {
	for len(queue.transactions) == 0 && len(queue.positions) > 0 && queue.positions[0].hasMutation() {
		mutation := queue.positions[0].mutation
		queue.positions[0] = nil
		queue.positions = queue.positions[1:]
		m.proposeInGroup(mutation.command, mutation.callback)
	}
}
