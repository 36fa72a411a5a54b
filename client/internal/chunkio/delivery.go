package chunkio

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// stalledVoteTimeout is how long a volume must have had a whole payload before its missing vote counts as a stall.
const stalledVoteTimeout = time.Second

// arePendingVolumesStalled reports whether every pending volume has had its payload for stalledVoteTimeout, so that
// this client's link does not explain the missing votes. Its first call starts the probes that measure this.
func (s *staging) arePendingVolumesStalled() bool {
	if s.deliveryTimes == nil {
		s.startDeliveryProbes()
	}
	for index, route := range s.placement.Volumes {
		deliveryTime := s.deliveryTimes[index].Load()
		if slices.Contains(s.pendingVolumeIDs, route.VolumeId) &&
			(deliveryTime == nil || time.Since(*deliveryTime) < stalledVoteTimeout) {
			return false
		}
	}
	return true
}

// startDeliveryProbes queues a probe behind each pending payload. A volume reads the frames of a connection in order.
func (s *staging) startDeliveryProbes() {
	s.deliveryTimes = make([]atomic.Pointer[time.Time], len(s.placement.Volumes))
	for index, route := range s.placement.Volumes {
		if !slices.Contains(s.pendingVolumeIDs, route.VolumeId) {
			continue
		}
		deliveryTime := &s.deliveryTimes[index]
		peer := s.write.writer.volumes.rpcClient.GetPeer(route.Address).WithConnectionOf(s.calls[index])
		request := &protocol.PollVotesRequest{ClusterId: s.placement.ClusterId, VolumeId: route.VolumeId}
		protocol.MethodPollVotes.Start(peer, request, nil, func(_ *protocol.PollVotesResponse, _ *buffer.Buffer, err error) {
			if err == nil {
				deliveryTime.Store(new(time.Now()))
			}
		})
	}
}
