package coordinator

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// confirmErasure serves protocol.MethodConfirmErasure from this coordinator's own store (R20).
func (c *coordinator) confirmErasure(
	request *protocol.ConfirmErasureRequest,
) (*protocol.ConfirmErasureResponse, error) {
	status := c.node.GetStatus()
	if err := checkClusterID(request.ClusterId, status.ClusterID); err != nil {
		return nil, err
	}
	// The store can be replaced during the read, so both its old and its new state must be allowed to confirm.
	isVerified, listErasableReplicas := c.store.IsVerified(), c.store.ListErasableReplicas
	if err := c.checkMayConfirm(request, isVerified); err != nil {
		return nil, err
	}
	if !isVerified {
		listErasableReplicas = c.listFailedWrites
	}
	ids, err := listErasableReplicas(request.VolumeId, request.Replicas, request.QueueRanges)
	if err != nil {
		return nil, err
	}
	return &protocol.ConfirmErasureResponse{
		ClusterId: status.ClusterID, Address: c.config.AdvertiseAddress, VoterAddresses: status.ListVoters(),
		ErasableTransactionIds: ids,
		IsRemoved: c.store.GetVolume(request.VolumeId).GetState() == protocol.VolumeState_VOLUME_REMOVED &&
			c.store.GetReplicaCount(request.VolumeId) == 0 && isVerified,
	}, c.checkMayConfirm(request, isVerified)
}

// listFailedWrites is ListErasableReplicas for an unverified copy, which may share the damage of its source (R19). It
// covers only writes that never became visible, that began after the copy, and whose leaders had the same state. No
// client has then heard of another outcome.
func (c *coordinator) listFailedWrites(
	volumeID protocol.VolumeID, replicas []*protocol.OwnedReplica, queueRanges []*protocol.QueueRange,
) ([]protocol.TransactionID, error) {
	immediateRanges := queueRanges[:min(len(queueRanges), int(schema.QueueImmediate)+1)]
	ids, err := c.store.ListErasableReplicas(volumeID, replicas, immediateRanges)
	// Any leader since a write began can have decided it.
	matched := c.store.GetMatchedWrites()
	if err == nil && (matched == nil || matched.LastTerm != c.node.GetStatus().Term) {
		return nil, c.newUnverifiedError()
	}
	return slices.DeleteFunc(ids, func(id protocol.TransactionID) bool {
		idTerm, _ := protocol.SplitTransactionID(id)
		return id <= matched.GetWatermark() || idTerm < matched.GetFirstTerm()
	}), err
}

func (c *coordinator) newUnverifiedError() error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "coordinator %s is not a verified voter", c.config.AdvertiseAddress)
}

// checkMayConfirm fails if the store has changed from or to wasVerified.
func (c *coordinator) checkMayConfirm(request *protocol.ConfirmErasureRequest, wasVerified bool) error {
	isContained, _ := c.store.CheckMark(request.Mark)
	volume := c.store.GetVolume(request.VolumeId)
	switch {
	case !c.isVoter() || c.store.GetDamage() != nil || c.store.IsVerified() != wasVerified:
		return c.newUnverifiedError()
	case !isContained || volume.IsBeyondMarkLimit(request.Mark) ||
		volume.GetMarkState() != protocol.MarkState_MARK_CONTAINED:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has seen changes that the metadata of %s lacks",
			request.VolumeId, c.config.AdvertiseAddress)
	default:
		return c.marks.CheckNotRolledBack()
	}
}
