package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Conversion describes the replacement of a chunk's replicas by a stripe (R29).
type Conversion struct {
	Owner *protocol.Owner
	// Chunk is replicated, and the transaction WriteID has written it.
	Chunk   *protocol.Chunk
	WriteID protocol.TransactionID
	// Sources are tried in order.
	Sources []*protocol.CopySource
	Layout  protocol.Layout
	// Destinations receive the fragments, by index. Verifier is none of them.
	Destinations []*protocol.VolumeRoute
	Verifier     *protocol.VolumeRoute
	// CheckCommit, if not nil, is called after the verification. Its error aborts the conversion.
	CheckCommit func() error
}

// VolumeError is wrapped by the error of a conversion that one of its destinations or its verifier has failed.
type VolumeError struct {
	VolumeID protocol.VolumeID
	Cause    error
	// IsFragmentFaulty means that the volume has voted for a fragment that it cannot read back intact.
	IsFragmentFaulty bool
}

func (e *VolumeError) Error() string { return fmt.Sprintf("volume %d: %v", e.VolumeID, e.Cause) }

func (e *VolumeError) Unwrap() error { return e.Cause }

// RunConversion runs the transaction to its end. It blocks. After an error, the conversion may or may not take effect.
func (m *Manager) RunConversion(ctx context.Context, job Conversion) error {
	txn := &transaction{prepare: &protocol.Prepare{
		Write: &protocol.ChunkWrite{Owner: job.Owner, Size: job.Chunk.Size, Checksum: job.Chunk.Checksum},
		Conversion: &protocol.Conversion{
			WriteTransactionId: job.WriteID,
			DataCount:          uint32(job.Layout.CountRequired()), ParityCount: uint32(job.Layout.CountRedundant()),
		},
	}}
	for _, destination := range job.Destinations {
		txn.prepare.VolumeIds = append(txn.prepare.VolumeIds, destination.VolumeId)
	}
	m.timers.beginStep(txn) // The leader itself waits for the votes, which replaces keepalives.
	defer m.timers.endStep(txn)
	if err := m.proposeOne(ctx, func(callback proposer.Callback) { m.proposeOwnPrepare(txn, callback) }); err != nil {
		return err
	}
	commit, err := m.stageStripe(ctx, txn.prepare, job)
	if err == nil && job.CheckCommit != nil {
		err = job.CheckCommit()
	}
	if err != nil {
		m.proposeOwnAbort(txn.prepare.TransactionId)
		return fmt.Errorf("conversion %s: %w", protocol.FormatTransactionID(txn.prepare.TransactionId), err)
	}
	return m.proposeOne(ctx, func(callback proposer.Callback) { m.proposeOwnCommit(commit, callback) })
}

func (m *Manager) proposeOne(ctx context.Context, propose func(proposer.Callback)) error {
	return m.proposeAll(ctx, []error{nil}, func(_ int, callback proposer.Callback) { propose(callback) })[0]
}

// stageStripe returns the commit of prepare once every fragment is durable and has been verified.
func (m *Manager) stageStripe(
	ctx context.Context,
	prepare *protocol.Prepare,
	job Conversion,
) (*protocol.Commit, error) {
	stepCtx, cancel := context.WithTimeout(ctx, protocol.CopyTimeout)
	defer cancel()
	striped := &protocol.Chunk{
		Size: job.Chunk.Size, Checksum: job.Chunk.Checksum, Encryption: job.Chunk.Encryption,
		Stripe: &protocol.Stripe{
			DataCount: prepare.Conversion.DataCount, ParityCount: prepare.Conversion.ParityCount,
			WriteTransactionId: job.WriteID,
		},
	}
	check := &protocol.VerifyStripeRequest{ClusterId: m.config.ClusterID, VolumeId: job.Verifier.VolumeId, Chunk: striped}
	for _, destination := range job.Destinations {
		name := &protocol.Replica{VolumeId: destination.VolumeId, TransactionId: prepare.TransactionId}
		striped.Replicas = append(striped.Replicas, name)
		check.Sources = append(check.Sources, &protocol.CopySource{Address: destination.Address, Replica: name})
	}
	votes, err := m.stageFragments(stepCtx, prepare, job, striped)
	if err != nil {
		return nil, err
	}
	verification, err := protocol.MethodVerifyStripe.Call(stepCtx, m.config.Client.GetPeer(job.Verifier.Address), check)
	if err != nil {
		failure := &VolumeError{VolumeID: job.Verifier.VolumeId, Cause: err}
		if id := m.findFaultyDestination(ctx, prepare.TransactionId, job.Destinations); id != 0 {
			failure.VolumeID, failure.IsFragmentFaulty = id, true
		}
		return nil, fmt.Errorf("verify stripe: %w", failure)
	}
	return &protocol.Commit{TransactionId: prepare.TransactionId, Votes: votes, Verification: verification}, nil
}

func (m *Manager) stageFragments(
	ctx context.Context, prepare *protocol.Prepare, job Conversion, striped *protocol.Chunk,
) ([]*protocol.Vote, error) {
	votes, calls := make([]*protocol.Vote, len(job.Destinations)), make([]rpc.Call, len(job.Destinations))
	errs := runStep(ctx, make([]error, len(votes)), func(index int, finish func(error)) {
		destination := job.Destinations[index]
		request := m.newCopyRequest(prepare, Copy{Chunk: job.Chunk, Sources: job.Sources})
		request.Stage.VolumeId, request.Stage.Owner = destination.VolumeId, striped.NewFragmentOwner(job.Owner, index)
		calls[index] = protocol.MethodCopy.Start(m.config.Client.GetPeer(destination.Address), request, nil,
			func(vote *protocol.Vote, _ *buffer.Buffer, err error) {
				votes[index] = vote
				finish(err)
			})
	})
	index := slices.IndexFunc(errs, func(err error) bool { return err != nil })
	if index < 0 {
		return votes, nil
	}
	for _, call := range calls {
		call.Cancel()
	}
	return nil, fmt.Errorf("stage fragment %d: %w", index,
		&VolumeError{VolumeID: job.Destinations[index].VolumeId, Cause: errs[index]})
}

// findFaultyDestination has each of destinations read its fragment of the transaction id from disk, and returns the
// first that does not confirm it in time, or 0. The verifier's error cannot tell a hung disk from its own slow link.
func (m *Manager) findFaultyDestination(
	ctx context.Context, id protocol.TransactionID, destinations []*protocol.VolumeRoute,
) protocol.VolumeID {
	ctx, cancel := context.WithTimeout(ctx, protocol.CopyStepTimeout)
	defer cancel()
	isIntact := make([]bool, len(destinations))
	var checks sync.WaitGroup
	for index, destination := range destinations {
		checks.Go(func() {
			response, err := protocol.MethodCheckReplicas.Call(ctx, m.config.Client.GetPeer(destination.Address),
				&protocol.CheckReplicasRequest{
					ClusterId: m.config.ClusterID, VolumeId: destination.VolumeId,
					TransactionIds: []protocol.TransactionID{id}, VerifyPayload: true,
				})
			isIntact[index] = err == nil && len(response.DamagedTransactionIds) == 0
		})
	}
	checks.Wait()
	if index := slices.Index(isIntact, false); index >= 0 {
		return destinations[index].VolumeId
	}
	return 0
}
