package volume

import (
	"context"
	"errors"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/stripeio"
	"github.com/zalvora/zalstore/internal/volume/cluster"
)

// buildFragment returns the payload of a copy whose owner describes a fragment (R29), and sets request.Stage.Checksum
// to the checksum that it must have.
func (v *volume) buildFragment(ctx context.Context, request *protocol.CopyRequest) (*buffer.Buffer, error) {
	description := request.Stage.Owner.GetFragment()
	if err := stripeio.ValidateFragment(description); err != nil {
		return nil, err
	}
	if description.ChunkSize != request.Size || description.ChunkChecksum != request.Stage.Checksum {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"fragment has chunk size %d and checksum %08x, expected %d and %08x",
			description.ChunkSize, description.ChunkChecksum, request.Size, request.Stage.Checksum)
	}
	build := v.encodeFromReplicas
	if request.StripedChunk != nil {
		build = v.copyFromStripe
	}
	fragment, err := build(ctx, request)
	if err != nil {
		return nil, err
	}
	seal := stripeio.GetTable(description, fragment.Bytes()).GetSeal(int(request.Size))
	if err := v.member.PrepareForFragment(ctx, seal); err != nil {
		fragment.Release()
		return nil, err
	}
	return fragment, nil
}

// encodeFromReplicas is the step of a conversion. The source verifies its replica and computes the fragment, which
// nothing but the later VerifyStripe checks.
func (v *volume) encodeFromReplicas(ctx context.Context, request *protocol.CopyRequest) (*buffer.Buffer, error) {
	description := request.Stage.Owner.Fragment
	shardBytes := int(protocol.GetStripeLayout(description).EstimateShardBytes(request.Size))
	fragment, err := v.newCopyReader(request).trySources(ctx, shardBytes,
		func(ctx context.Context, source *protocol.CopySource) (*buffer.Buffer, error) {
			_, payload, err := protocol.MethodEncodeFragment.CallWithPayload(ctx,
				v.rpcClient.GetPeer(source.Address).WithReplySize(shardBytes), &protocol.EncodeFragmentRequest{
					ClusterId: request.Stage.ClusterId, VolumeId: source.Replica.GetVolumeId(),
					TransactionId: source.Replica.GetTransactionId(), Fragment: description,
				}, nil)
			return payload, err
		})
	request.Stage.Checksum = protocol.ComputeChunkChecksum(fragment.Bytes())
	return fragment, err
}

// copyFromStripe copies or reconstructs a fragment. The store refuses it unless it has the row's checksum.
func (v *volume) copyFromStripe(ctx context.Context, request *protocol.CopyRequest) (*buffer.Buffer, error) {
	chunk, owner := request.StripedChunk, request.Stage.Owner
	stripe, err := v.openStripe(request.Stage.ClusterId, chunk, request.Sources)
	if err != nil {
		return nil, err
	}
	index, checksums := int(owner.Fragment.Index), chunk.Stripe.FragmentChecksums
	if index >= len(checksums) || !owner.EqualVT(chunk.NewFragmentOwner(owner, index)) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "owner describes no fragment of the stripe")
	}
	stripe.OnFailure = func(source *protocol.Replica, cause error) {
		if protocol.IsDamage(cause) {
			v.reportDamagedSource(source, owner)
		}
	}
	stripe.OnUndecodable = func(cause error) {
		v.logger.Error("stripe is inconsistent", "bucket", owner.Bucket, "key", owner.Key, "error", cause)
	}
	window, windowBytes := v.readWindows.getWindow(request.Sources), min(int(chunk.Size), minReadWindowBytes)
	if err := window.acquireBytes(ctx, windowBytes); err != nil {
		return nil, protocol.Errorf(protocol.Code_OVERLOADED, "copy waited for other reads: %v", err)
	}
	fragment, err := stripe.ReadFragment(ctx, index)
	if window.releaseBytes(windowBytes, err == nil); err != nil {
		// A source's code is not passed on, because the caller would attribute it to this volume.
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "too few sources of the copy are readable: %v", err)
	}
	request.Stage.Checksum = checksums[index]
	return fragment, nil
}

// openStripe returns a read of chunk that tries sources in their order, and no other fragment or former replica.
func (v *volume) openStripe(
	clusterID protocol.ClusterID, chunk *protocol.Chunk, sources []*protocol.CopySource,
) (*stripeio.Stripe, error) {
	if err := stripeio.ValidateChunk(chunk); err != nil {
		return nil, err
	}
	stripe, addresses := &stripeio.Stripe{Chunk: chunk, Order: []int{}}, map[protocol.VolumeID]string{}
	for _, source := range sources {
		addresses[source.GetReplica().GetVolumeId()] = source.Address
		if slices.ContainsFunc(chunk.Stripe.FormerReplicas, source.GetReplica().EqualVT) {
			continue
		}
		index := slices.IndexFunc(chunk.Replicas, source.GetReplica().EqualVT)
		if index < 0 || slices.Contains(stripe.Order, index) {
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
				"source on volume %d is repeated, or is no fragment of the stripe", source.GetReplica().GetVolumeId())
		}
		stripe.Order = append(stripe.Order, index)
	}
	stripe.FindPeer = func(id protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error) {
		if addresses[id] == "" {
			return rpc.Peer{}, 0, protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d is not a source", id)
		}
		return v.rpcClient.GetPeer(addresses[id]), clusterID, nil
	}
	return stripe, nil
}

// handleVerifyStripe fails with protocol.Code_REPLICA_CORRUPT if the fragments are readable, but are not the encoding
// of the chunk.
func (v *volume) handleVerifyStripe(
	ctx context.Context, request *protocol.VerifyStripeRequest,
) (*protocol.StripeVerification, error) {
	if _, err := v.admitRequest(request, cluster.AccessRead); err != nil {
		return nil, err
	}
	stripe, err := v.openStripe(request.ClusterId, request.Chunk, request.Sources)
	if err != nil {
		return nil, err
	}
	fragmentBytes := stripeio.ComputeFragmentBytes(request.Chunk)
	memoryBytes := int64(request.Chunk.Size) + int64(len(request.Chunk.Replicas)*fragmentBytes)
	if err := v.acquireCopyBytes(ctx, memoryBytes); err != nil {
		return nil, err
	}
	defer v.copyBytes.Release(memoryBytes)
	switch checksums, err := stripe.Verify(ctx); {
	case errors.Is(err, stripeio.ErrUndecodable):
		return nil, protocol.Errorf(protocol.Code_REPLICA_CORRUPT, "%v", err)
	case err != nil:
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "not every fragment is readable: %v", err)
	default:
		return &protocol.StripeVerification{VolumeId: request.VolumeId, FragmentChecksums: checksums}, nil
	}
}
