package routing

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// volumeProbeTimeout leaves time for a TLS handshake with each of 1,000 volumes.
const volumeProbeTimeout = 3 * time.Second

// probePayloadBytes exceeds a jumbo frame, so a probe fails on a path that drops only full packets.
const probePayloadBytes = 16 << 10

const coordinatorProbeTimeout = 2 * time.Second

func newProbePayload() *buffer.Buffer {
	payload := buffer.Get(probePayloadBytes)
	clear(payload.Bytes())
	return payload
}

// ProbeCoordinator returns an error unless full packets reach the coordinator at address. volumesVersion keeps its
// reply small.
func ProbeCoordinator(ctx context.Context, client *rpc.Client, address string, volumesVersion uint64) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorProbeTimeout)
	defer cancel()
	payload := newProbePayload()
	defer payload.Release()
	_, _, err := protocol.MethodGetView.CallWithPayload(
		ctx, client.GetPeer(address), &protocol.ViewRequest{VolumesVersion: volumesVersion}, payload)
	if protocol.GetCode(err) == protocol.Code_OVERLOADED {
		return nil
	}
	return err
}

// ProbeVolumes returns an error for each volume that does not answer at its address. Heartbeats cannot show that,
// because they travel on connections that the volume opens.
func ProbeVolumes(
	ctx context.Context, client *rpc.Client, clusterID protocol.ClusterID, addresses map[protocol.VolumeID]string,
) map[protocol.VolumeID]error {
	ctx, cancel := context.WithTimeout(ctx, volumeProbeTimeout)
	defer cancel()
	payload := newProbePayload()
	defer payload.Release()
	var group sync.WaitGroup
	var mutex sync.Mutex
	failures := map[protocol.VolumeID]error{}
	for id, address := range addresses {
		group.Go(func() {
			_, _, err := protocol.MethodPollVotes.CallWithPayload(ctx, client.GetPeer(address), &protocol.PollVotesRequest{
				ClusterId: clusterID, VolumeId: id,
			}, payload)
			if err != nil && protocol.GetCode(err) != protocol.Code_OVERLOADED {
				mutex.Lock()
				defer mutex.Unlock()
				failures[id] = err
			}
		})
	}
	group.Wait()
	return failures
}

// IsNotReadyRefusal reports whether err from ProbeVolumes is the response of a volume that cannot vote yet.
func IsNotReadyRefusal(err error) bool {
	refusal, isAnswered := errors.AsType[*rpc.Error](err)
	return isAnswered && protocol.Code(refusal.Code) == protocol.Code_UNAVAILABLE
}
