package txn

import (
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// copyTimeout bounds the time in which a destination must read, stage and vote on one chunk.
const copyTimeout = 15 * time.Second

// Copy describes the replacement of one replica (R13).
type Copy struct {
	Owner       *protocol.Owner
	Chunk       *protocol.Chunk
	Replaces    *protocol.Replica
	Destination *protocol.VolumeRoute
	// Sources are tried in order.
	Sources []*protocol.CopySource
}

// RunCopy runs a copy transaction to its end. It blocks. After an error the swap may or may not take effect.
func (m *Manager) RunCopy(ctx context.Context, job Copy) error {
	txn := &transaction{prepare: &protocol.Prepare{
		Write:     &protocol.ChunkWrite{Owner: job.Owner, Size: job.Chunk.Size, Checksum: job.Chunk.Checksum},
		VolumeIds: []protocol.VolumeID{job.Destination.VolumeId},
		Replaces:  job.Replaces,
	}}
	// The leader itself waits for the vote, which takes the place of keepalives.
	txn.activeStepCount.Add(1)
	defer txn.activeStepCount.Add(-1)

	_, err := proposer.WaitForOutcome(ctx, func(onPrepared proposer.Callback) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.proposePrepare(txn, onPrepared)
	})
	if err != nil {
		return fmt.Errorf("prepare copy: %w", err)
	}
	id := txn.prepare.TransactionId
	vote, err := m.stageCopy(ctx, id, job)
	if err != nil {
		m.Abort(&protocol.Abort{TransactionId: id}, ignoreOutcome)
		return fmt.Errorf("stage copy %s: %w", protocol.FormatTransactionID(id), err)
	}
	_, err = proposer.WaitForOutcome(ctx, func(onApplied proposer.Callback) error {
		m.Commit(&protocol.Commit{TransactionId: id, Votes: []*protocol.Vote{vote}}, onApplied)
		return nil
	})
	if err != nil {
		return fmt.Errorf("commit copy %s: %w", protocol.FormatTransactionID(id), err)
	}
	return nil
}

func (m *Manager) stageCopy(ctx context.Context, id protocol.TransactionID, job Copy) (*protocol.Vote, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	return protocol.MethodCopy.Call(ctx, m.config.Client.GetPeer(job.Destination.Address), &protocol.CopyRequest{
		Stage: &protocol.StageRequest{
			ClusterId:     m.config.ClusterID,
			VolumeId:      job.Destination.VolumeId,
			TransactionId: id,
			Owner:         job.Owner,
			Checksum:      job.Chunk.Checksum,
		},
		Size:    job.Chunk.Size,
		Sources: job.Sources,
	})
}
