package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// maxTransactionCount bounds the in-doubt transactions. It is over half a second of puts at the design target.
	maxTransactionCount = 1 << 15
	// maxBytesInFlight bounds the payload of one volume's in-doubt transactions.
	maxBytesInFlight = 256 << 20
	// maxPrepareDelay is how long a client's Prepare waits to share the entry of any Commit, which saves every
	// coordinator a sync (journal/cost-of-a-request.md). Its own Commit ends the wait. One that arrives just after
	// the wait queues behind the Prepare's sync, so the delay is far above the usual staging time.
	maxPrepareDelay = 100 * time.Millisecond
)

// placedWrite is a client's write whose volumes have been selected.
type placedWrite struct {
	txn     *transaction
	avoided avoidance
	// command and response name the volumes of txn, and lack its ID.
	command  proposer.EncodedPrepare
	response *protocol.BeginResponse
}

// Begin places a client's write and proposes its Prepare. It does not wait for the log, so the client stages while the
// Prepare replicates (R6). It does wait until the positions of the write's key have been used or made void.
func (m *Manager) Begin(request *protocol.BeginRequest, callback func(*protocol.BeginResponse, error)) {
	// The common case ranks the volumes and encodes the command without the mutex.
	placed, err := m.placeWrite(request)
	if err != nil {
		callback(nil, err)
		return
	}
	m.combiner.Run(func() {
		if m.hasPositions(request.Write.Owner) {
			m.deferBegin(request, callback)
		} else {
			callback(m.prepareWrite(placed))
		}
	})
}

// newPlacedWrite requires that the volumes of txn have been selected.
func (m *Manager) newPlacedWrite(txn *transaction, avoided avoidance) placedWrite {
	ids := txn.prepare.VolumeIds
	routes := make([]*protocol.VolumeRoute, len(ids))
	for index, volumeID := range ids {
		routes[index] = avoided.volumes.GetVolume(volumeID).Route
	}
	return placedWrite{
		txn: txn, avoided: avoided, command: m.config.Proposer.EncodePrepare(txn.prepare),
		response: &protocol.BeginResponse{
			ClusterId: m.config.ClusterID, Volumes: routes, IrreplaceableVolumeIds: avoided.listIrreplaceable(ids),
		},
	}
}

func (m *Manager) placeWrite(request *protocol.BeginRequest) (placedWrite, error) {
	write, volumes := request.Write, m.config.GetVolumes()
	if write.GetOwner() == nil || write.Size == 0 || write.Size > protocol.MaxChunkBytes {
		return placedWrite{}, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"write needs an owner and a size of 1 to %d bytes, but has size %d", protocol.MaxChunkBytes, write.GetSize())
	}
	avoided := avoidance{request: request, volumes: volumes}
	ids, shardCount := volumes.SelectForPut(write, avoided.getTier), write.GetLayout().CountShards()
	if len(ids) < shardCount || volumes.Domains.CountSpanned(ids) < volumes.Domains.CountRequiredForPut() {
		return placedWrite{}, cmp.Or(volumes.CheckWritable(write.Size),
			newTooFewVolumesError(len(ids), "writable", shardCount))
	}
	return m.newPlacedWrite(&transaction{
		prepare:      &protocol.Prepare{Write: write, VolumeIds: ids},
		beginTime:    time.Now(),
		stallTimeout: computeStallTimeout(request.RetryCount),
	}, avoided), nil
}

// prepareWrite proposes the Prepare of placed. It requires the mutex, and a key without positions.
func (m *Manager) prepareWrite(placed placedWrite) (*protocol.BeginResponse, error) {
	prepare := placed.txn.prepare
	if m.replaceSaturatedVolumes(prepare, placed.avoided) {
		placed = m.newPlacedWrite(placed.txn, placed.avoided)
	}
	// A maintenance may have begun since the placement.
	if err := m.config.GetVolumes().CheckMaintenance(prepare.VolumeIds, prepare.Write.Size); err != nil {
		return nil, err
	}
	if err := m.admitWrite(prepare); err != nil {
		return nil, err
	}
	if err := m.proposePrepare(placed.txn, placed.command, maxPrepareDelay, ignoreOutcome); err != nil {
		return nil, err
	}
	placed.response.TransactionId = prepare.TransactionId
	return placed.response, nil
}

// WaitForPrepares returns once each write that has passed the check of an earlier snapshot has proposed its Prepare.
func (m *Manager) WaitForPrepares() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
}

// replaceSaturatedVolumes moves prepare off the volumes that cannot admit it, unless it would then span fewer failure
// domains: load may delay a write, but not weaken it. It reports whether it has selected volumes again.
func (m *Manager) replaceSaturatedVolumes(prepare *protocol.Prepare, avoided avoidance) bool {
	isSaturated := func(id protocol.VolumeID) bool { return m.isSaturated(id, prepare) }
	if !slices.ContainsFunc(prepare.VolumeIds, isSaturated) {
		return false
	}
	prepare.VolumeIds = avoided.volumes.SelectForPut(prepare.Write, func(id protocol.VolumeID) liveness.Tier {
		if isSaturated(id) {
			return max(liveness.TierSaturated, avoided.getTier(id))
		}
		return avoided.getTier(id)
	})
	return true
}

func (m *Manager) isSaturated(id protocol.VolumeID, prepare *protocol.Prepare) bool {
	return m.bytesInFlight[id]+int64(prepare.Write.Size) > maxBytesInFlight
}

// admitWrite applies the limits to a client's write. Copies count towards them but are never refused, because repair
// bounds its own share and must not starve under sustained overload.
func (m *Manager) admitWrite(prepare *protocol.Prepare) error {
	if len(m.transactions) >= maxTransactionCount {
		return protocol.Errorf(protocol.Code_OVERLOADED, "%d transactions are in doubt", len(m.transactions))
	}
	for _, id := range prepare.VolumeIds {
		if m.isSaturated(id, prepare) {
			return protocol.Errorf(protocol.Code_OVERLOADED, "volume %d has %d bytes in flight", id, m.bytesInFlight[id])
		}
	}
	return nil
}

// proposePrepare assigns the ID of txn and proposes it. The ID may be handed out once it returns nil (R6).
func (m *Manager) proposePrepare(
	txn *transaction, encoded proposer.EncodedPrepare, maxDelay time.Duration, onPrepared proposer.Callback,
) error {
	if m.lastSequence == protocol.MaxSequence {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "term %d has no transaction ID left", m.config.Proposer.GetTerm())
	}
	command := encoded.AssignID(protocol.NewTransactionID(m.config.Proposer.GetTerm(), m.lastSequence+1))
	if err := m.config.Proposer.StartEncoded(maxDelay, command, m.timers.suspendTimer(txn, onPrepared)); err != nil {
		return err
	}
	m.lastSequence++
	m.addTransaction(txn)
	return nil
}

// NeedsNewTerm reports whether the term has used half of its transaction IDs, which takes months at the design target.
func (m *Manager) NeedsNewTerm() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastSequence > protocol.MaxSequence/2
}

func newTooFewVolumesError(count int, requirement string, requiredCount int) error {
	return protocol.Errorf(protocol.Code_TOO_FEW_VOLUMES,
		"%d volumes are %s, but a write needs %d", count, requirement, requiredCount)
}
