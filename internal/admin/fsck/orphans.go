package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/admin/operator"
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
	if !volume.IsRetired() && !volume.isReplaced {
		c.updateResult(func(result *Result) {
			result.addProblem(Problem{Kind: ProblemUncheckedVolume, Volume: volume.Name, Detail: err.Error()})
		})
	}
	return nil
}

func (c *checker) findOrphans(ctx context.Context, volume *volumeHandle) error {
	var suspects []*protocol.OwnedReplica
	err := volume.scanReplicas(ctx, c.admin, c.namedWrites, func(page *replicaPage) (err error) {
		c.updateResult(func(result *Result) {
			result.StoredReplicaCount += len(page.TransactionIds)
			result.RetainedReplicaCount += len(page.retained)
			for _, replica := range page.retained {
				c.lossCandidates.addRetainedReplica(replica.Owner)
			}
		})
		if suspects = append(suspects, page.orphans...); len(suspects) >= maxDeadReplicas {
			suspects, err = nil, c.reportOrphans(ctx, volume, suspects)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.reportOrphans(ctx, volume, suspects)
}

func listTransactionIDs(replicas []*protocol.OwnedReplica) []protocol.TransactionID {
	ids := make([]protocol.TransactionID, len(replicas))
	for index, replica := range replicas {
		ids[index] = replica.TransactionId
	}
	return ids
}

// reportOrphans reports those of deadReplicas that the volume still holds after discardTimeout. "Dead" is final (R6),
// so they need not be resolved again.
func (c *checker) reportOrphans(
	ctx context.Context, volume *volumeHandle, deadReplicas []*protocol.OwnedReplica,
) (err error) {
	deadline := time.Now().Add(discardTimeout)
	waitErr := operator.WaitUntil(ctx, func() error {
		if deadReplicas, err = volume.selectPresent(ctx, deadReplicas); len(deadReplicas) > 0 && time.Now().Before(deadline) {
			return fmt.Errorf("volume %s holds %d dead replicas", volume.Name, len(deadReplicas))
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
func (v *volumeHandle) selectPresent(
	ctx context.Context, replicas []*protocol.OwnedReplica,
) ([]*protocol.OwnedReplica, error) {
	var present []*protocol.OwnedReplica
	for batch := range slices.Chunk(replicas, maxBatchReplicas) {
		faults, err := v.findFaults(ctx, listTransactionIDs(batch), false)
		if err != nil {
			return nil, err
		}
		isMissing := func(replica *protocol.OwnedReplica) bool { return faults[replica.TransactionId] != "" }
		present = append(present, slices.DeleteFunc(batch, isMissing)...)
	}
	return present, nil
}
