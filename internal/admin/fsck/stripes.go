package fsck

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ProblemUnverifiedStripe means that each fragment of a stripe is intact, but that they were not shown to be the
// encoding of its chunk.
const ProblemUnverifiedStripe ProblemKind = "unverified-stripe"

// stripeConcurrency bounds the verifications of one page of keys.
const stripeConcurrency = 8

func (c ChunkReport) getShardNoun() string {
	if c.layout.IsStripe() {
		return "fragments"
	}
	return "replicas"
}

// checkFormerReplicas sets ChunkReport.FormerReplicas for those stripes of reports whose fragments are not readable.
func checkFormerReplicas(ctx context.Context, reports []*ObjectReport) {
	replicasByVolume := map[*volumeHandle][]*ReplicaReport{}
	for _, report := range reports {
		for index := range report.Chunks {
			if chunk := &report.Chunks[index]; !chunk.IsReadable() {
				chunk.FormerReplicas = chunk.uncheckedFormerReplicas
				for _, replica := range chunk.FormerReplicas {
					replicasByVolume[replica.volume] = append(replicasByVolume[replica.volume], replica)
				}
			}
		}
	}
	checkGroups(ctx, replicasByVolume, true)
}

// verifyStripes sets ChunkReport.StripeError for those stripes of reports whose fragments are all intact.
func verifyStripes(ctx context.Context, reports []*ObjectReport) {
	var group errgroup.Group
	group.SetLimit(stripeConcurrency)
	for _, report := range reports {
		for index := range report.Chunks {
			if chunk := &report.Chunks[index]; chunk.layout.IsStripe() && !isUnderreplicated(*chunk) {
				group.Go(func() error {
					if err := chunk.verifyStripe(ctx); err != nil {
						chunk.StripeError = err.Error()
					}
					return nil
				})
			}
		}
	}
	_ = group.Wait() // No task fails.
}

// verifyStripe asks the volume of the last fragment. It avoids callVolume, because a failure is seldom that volume's.
func (c *ChunkReport) verifyStripe(ctx context.Context) error {
	volume := c.Replicas[len(c.Replicas)-1].volume
	request := &protocol.VerifyStripeRequest{ClusterId: volume.clusterID, VolumeId: volume.ID, Chunk: c.chunk}
	for index, fragment := range c.Replicas {
		source := &protocol.CopySource{Address: fragment.Address, Replica: c.chunk.Replicas[index]}
		request.Sources = append(request.Sources, source)
	}
	if err := volume.calls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer volume.calls.Release(1)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := protocol.MethodVerifyStripe.Call(ctx, volume.peer, request)
	return err
}

// FindSingleChunk returns the report of the version's only chunk if fragment belongs to that chunk's write, or nil.
func (r *ObjectReport) FindSingleChunk(fragment *protocol.Fragment) *ChunkReport {
	if r == nil || len(r.Chunks) != 1 || r.entry.Object.Version != uint64(fragment.WriteTransactionId) ||
		r.Chunks[0].chunk.Checksum != fragment.ChunkChecksum {
		return nil
	}
	return &r.Chunks[0]
}

// IsReadable reports whether enough fragments, a replica or a former replica of the chunk are intact.
func (c *ChunkReport) IsReadable() bool {
	return c.getAvailability() == AvailabilityReadable
}
