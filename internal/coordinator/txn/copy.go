package txn

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Copy describes the replacement of one replica (R13).
type Copy struct {
	Owner    *protocol.Owner
	Chunk    *protocol.Chunk
	Replaces *protocol.Replica
	// Sources are tried in order. A fragment is reconstructed unless it is its own first source.
	Sources []*protocol.CopySource
	// MayFillVolume is that of protocol.CopyRequest.
	MayFillVolume bool
	// CheckCommit, if not nil, is called after the vote. Its error aborts the copy.
	CheckCommit func() error
	// MayExtend, if not nil, reports whether the copy may read for longer than protocol.CopyTimeout.
	MayExtend func() bool
}

// errCopyOfLeader refuses a client's decision, whose votes nobody verifies. A commit would free the replaced replica.
var errCopyOfLeader = protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
	"transaction is a copy or a conversion, which only the leader decides")

// isDecidedByLeader is false for nil.
func (t *transaction) isDecidedByLeader() bool {
	return t != nil && !t.prepare.IsClientWrite() && t.prepare.GetKind() != protocol.KindImport
}

// RunCopies runs one transaction per copy to its end, and returns their errors by index. It blocks. After an error the
// swap may or may not take effect.
//
// The transactions take each step together, so they share log entries, network writes, syncs and goroutine wake-ups.
func (m *Manager) RunCopies(ctx context.Context, destination *protocol.VolumeRoute, copies []Copy) []error {
	transactions, errs := make([]transaction, len(copies)), make([]error, len(copies))
	for index, job := range copies {
		transactions[index].prepare = &protocol.Prepare{
			Write:     &protocol.ChunkWrite{Owner: job.Owner, Size: job.Chunk.Size, Checksum: job.Chunk.Checksum},
			VolumeIds: []protocol.VolumeID{destination.VolumeId},
			Replaces:  job.Replaces,
		}
		// The leader itself waits for the vote, which replaces keepalives.
		m.timers.beginStep(&transactions[index])
	}
	defer func() {
		for index := range transactions {
			m.timers.endStep(&transactions[index])
		}
	}()

	errs = m.proposeAll(ctx, errs, func(index int, onPrepared proposer.Callback) {
		m.proposeOwnPrepare(&transactions[index], onPrepared)
	})
	votes, errs := m.stageCopies(ctx, destination, copies, transactions, errs)
	return m.proposeAll(ctx, errs, func(index int, onApplied proposer.Callback) {
		id := transactions[index].prepare.TransactionId
		m.proposeOwnCommit(&protocol.Commit{TransactionId: id, Votes: votes[index : index+1]}, onApplied)
	})
}

// proposeOwnPrepare, proposeOwnCommit and proposeOwnAbort are the steps of a transaction that the leader runs itself.
func (m *Manager) proposeOwnPrepare(txn *transaction, onPrepared proposer.Callback) {
	command := m.config.Proposer.EncodePrepare(txn.prepare)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.proposePrepare(txn, command, 0, onPrepared); err != nil {
		onPrepared(nil, err)
	}
}

func (m *Manager) proposeOwnCommit(commit *protocol.Commit, onApplied proposer.Callback) {
	command := m.encodeCommit(commit)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commitInOrder(m.transactions[commit.TransactionId], command, onApplied)
}

func (m *Manager) proposeOwnAbort(id protocol.TransactionID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.proposeAbort(&protocol.Abort{TransactionId: id}, ignoreOutcome)
}

// stageCopies collects the votes of the copies that have no error in prepareErrs, and aborts those that get none.
func (m *Manager) stageCopies(
	ctx context.Context, destination *protocol.VolumeRoute, copies []Copy, transactions []transaction, prepareErrs []error,
) ([]*protocol.Vote, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(protocol.CopyTimeout, cancel)
	defer timeout.Stop()
	peer := m.config.Client.GetPeer(destination.Address)
	stopExtending := async.StartPeriodic(ctx, protocol.CopyStepTimeout, func(ctx context.Context) {
		extension := &protocol.ExtendCopiesRequest{ClusterId: m.config.ClusterID, VolumeId: destination.VolumeId}
		for index, job := range copies {
			if prepareErrs[index] == nil && job.MayExtend != nil && job.MayExtend() {
				extension.TransactionIds = append(extension.TransactionIds, transactions[index].prepare.TransactionId)
			}
		}
		if response, err := protocol.MethodExtendCopies.Call(ctx, peer, extension); err == nil && response.IsAnyReading {
			timeout.Reset(protocol.CopyTimeout)
		}
	})
	defer stopExtending()
	votes, calls := make([]*protocol.Vote, len(copies)), make([]rpc.Call, len(copies))
	errs := runStep(ctx, prepareErrs, func(index int, finish func(error)) {
		request := m.newCopyRequest(transactions[index].prepare, copies[index])
		calls[index] = protocol.MethodCopy.Start(peer, request, nil, func(vote *protocol.Vote, _ *buffer.Buffer, err error) {
			votes[index] = vote
			finish(err)
		})
	})
	for index, err := range errs {
		if err == nil && copies[index].CheckCommit != nil {
			err = copies[index].CheckCommit()
		}
		if err != nil && prepareErrs[index] == nil {
			id := transactions[index].prepare.TransactionId
			calls[index].Cancel()
			m.proposeOwnAbort(id)
			errs[index] = fmt.Errorf("stage copy %s on volume %d: %w",
				protocol.FormatTransactionID(id), destination.VolumeId, err)
		}
	}
	return votes, errs
}

func (m *Manager) newCopyRequest(prepare *protocol.Prepare, job Copy) *protocol.CopyRequest {
	request := &protocol.CopyRequest{
		Stage: &protocol.StageRequest{
			ClusterId:     m.config.ClusterID,
			VolumeId:      prepare.VolumeIds[0],
			TransactionId: prepare.TransactionId,
			Owner:         prepare.Write.Owner,
			Checksum:      prepare.Write.Checksum,
		},
		Size:          prepare.Write.Size,
		Sources:       job.Sources,
		MayFillVolume: job.MayFillVolume,
		IsCiphertext:  len(job.Chunk.Encryption) > 0,
	}
	if job.Chunk.Stripe != nil {
		index := slices.IndexFunc(job.Chunk.Replicas, job.Replaces.EqualVT)
		request.Stage.Owner, request.StripedChunk = job.Chunk.NewFragmentOwner(job.Owner, index), job.Chunk
	}
	return request
}
