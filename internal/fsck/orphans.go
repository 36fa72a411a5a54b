package fsck

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// discardTimeout is how long a dead replica may remain before it counts as an orphan. A volume that has missed the
	// abort of a write asks for its outcome after a few seconds.
	discardTimeout = 30 * time.Second
	// maxDeadReplicas bounds the replicas of one volume that wait for discardTimeout together.
	maxDeadReplicas = 100_000
)

// scanVolume reports the volume's orphans, or the volume itself if it does not answer.
func (c *checker) scanVolume(ctx context.Context, volume *volumeHandle) error {
	err := c.findOrphans(ctx, volume)
	if err == nil || ctx.Err() != nil || volume.failure.Load() == nil {
		return err
	}
	if !volume.IsRetired() {
		c.updateResult(func(result *Result) {
			result.addProblem(Problem{Kind: ProblemUncheckedVolume, Volume: volume.Name, Detail: err.Error()})
		})
	}
	return nil
}

func (c *checker) findOrphans(ctx context.Context, volume *volumeHandle) error {
	var deadReplicas []*protocol.OwnedReplica
	request := &protocol.ListReplicasRequest{ClusterId: volume.clusterID, VolumeId: volume.ID, Limit: maxBatchReplicas}
	for {
		page, err := callVolume(ctx, volume, protocol.MethodListReplicas, request)
		if err != nil {
			return err
		}
		if len(page.Replicas) == 0 || len(deadReplicas) >= maxDeadReplicas {
			if err := c.reportOrphans(ctx, volume, deadReplicas); err != nil || len(page.Replicas) == 0 {
				return err
			}
			deadReplicas = nil
		}
		response, err := callCoordinator(ctx, c.admin, protocol.MethodResolve,
			&protocol.ResolveRequest{ClusterId: volume.clusterID, VolumeId: volume.ID, Replicas: page.Replicas})
		if err != nil {
			return err
		}
		for index, resolution := range response.Resolutions {
			if resolution == protocol.Resolution_RESOLUTION_DEAD {
				deadReplicas = append(deadReplicas, page.Replicas[index])
			}
		}
		c.updateResult(func(result *Result) { result.StoredReplicaCount += len(page.Replicas) })
		request.StartAfterTransactionId = page.Replicas[len(page.Replicas)-1].TransactionId
	}
}

// reportOrphans reports those of deadReplicas that the volume still holds after discardTimeout. "Dead" is final (R6),
// so they need not be resolved again.
func (c *checker) reportOrphans(ctx context.Context, volume *volumeHandle, deadReplicas []*protocol.OwnedReplica) (err error) {
	deadline := time.Now().Add(discardTimeout)
	waitErr := operator.WaitUntil(ctx, func() error {
		if deadReplicas, err = volume.selectPresent(ctx, deadReplicas); len(deadReplicas) > 0 && time.Now().Before(deadline) {
			return errors.New("volume holds dead replicas")
		}
		return nil
	})
	if err := errors.Join(waitErr, err); err != nil {
		return err
	}
	c.updateResult(func(result *Result) {
		for _, replica := range deadReplicas {
			result.addProblem(Problem{
				Kind: ProblemOrphan, Bucket: replica.Owner.GetBucket(), Key: replica.Owner.GetKey(), Volume: volume.Name,
				Detail: "transaction " + protocol.FormatTransactionID(replica.TransactionId),
			})
		}
	})
	return nil
}

// selectPresent returns those of replicas that the volume holds.
func (v *volumeHandle) selectPresent(ctx context.Context, replicas []*protocol.OwnedReplica) ([]*protocol.OwnedReplica, error) {
	var present []*protocol.OwnedReplica
	for batch := range slices.Chunk(replicas, maxBatchReplicas) {
		transactionIDs := make([]protocol.TransactionID, len(batch))
		for index, replica := range batch {
			transactionIDs[index] = replica.TransactionId
		}
		isMissing, err := v.findDamaged(ctx, transactionIDs, false)
		if err != nil {
			return nil, err
		}
		present = append(present, slices.DeleteFunc(batch, func(replica *protocol.OwnedReplica) bool { return isMissing[replica.TransactionId] })...)
	}
	return present, nil
}
