package coordinator

import (
	"github.com/zalvora/zalstore/internal/consensus"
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
	if err := c.checkMayConfirm(request); err != nil {
		return nil, err
	}
	ids, err := c.store.ListErasableReplicas(request.VolumeId, request.Replicas, request.QueueRanges)
	if err != nil {
		return nil, err
	}
	return &protocol.ConfirmErasureResponse{
		ClusterId: status.ClusterID, Address: c.config.AdvertiseAddress, VoterAddresses: listVoters(status.Members),
		ErasableTransactionIds: ids,
		IsRemoved: c.store.GetVolume(request.VolumeId).GetState() == protocol.VolumeState_VOLUME_REMOVED &&
			c.store.GetReplicaCount(request.VolumeId) == 0,
	}, c.checkMayConfirm(request)
}

func (c *coordinator) checkMayConfirm(request *protocol.ConfirmErasureRequest) error {
	isContained, _ := c.store.CheckMark(request.Mark)
	switch {
	case !c.countsInMajority():
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "coordinator %s is not a verified voter",
			c.config.AdvertiseAddress)
	case !isContained || c.store.GetVolume(request.VolumeId).GetMarkState() != protocol.MarkState_MARK_CONTAINED:
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has seen changes that the metadata of %s lacks",
			request.VolumeId, c.config.AdvertiseAddress)
	default:
		return c.checkNotRolledBack()
	}
}

func listVoters(members []consensus.Member) (addresses []string) {
	for _, member := range members {
		if !member.IsLearner {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
