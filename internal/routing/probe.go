package routing

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// volumeProbeTimeout leaves time for the TLS handshakes and payloads of maxConcurrentProbes, on one core and a link
	// of 50 Mbit/s.
	volumeProbeTimeout  = 3 * time.Second
	maxConcurrentProbes = 512
)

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

// VolumeProber bounds the concurrent probes of all its callers, so that none times out behind the others. It is safe
// for concurrent use.
type VolumeProber struct {
	client  *rpc.Client
	permits *semaphore.Weighted
}

// NewVolumeProber returns a prober that calls through client.
func NewVolumeProber(client *rpc.Client) *VolumeProber {
	return &VolumeProber{client: client, permits: semaphore.NewWeighted(maxConcurrentProbes)}
}

// ProbeVolumes is VolumeProber.ProbeVolumes for a caller that probes only one cell.
func ProbeVolumes(
	ctx context.Context, client *rpc.Client, clusterID protocol.ClusterID, addresses map[protocol.VolumeID]string,
) map[protocol.VolumeID]error {
	return NewVolumeProber(client).ProbeVolumes(ctx, clusterID, addresses)
}

// ProbeVolumes returns an error for each volume that does not answer at its address. Heartbeats cannot show that,
// because they travel on connections that the volume opens.
func (p *VolumeProber) ProbeVolumes(
	ctx context.Context, clusterID protocol.ClusterID, addresses map[protocol.VolumeID]string,
) map[protocol.VolumeID]error {
	payload := newProbePayload()
	defer payload.Release()
	var group sync.WaitGroup
	var mutex sync.Mutex
	failures := map[protocol.VolumeID]error{}
	for id, address := range addresses {
		group.Go(func() {
			err := p.probeVolume(ctx, address, &protocol.PollVotesRequest{ClusterId: clusterID, VolumeId: id}, payload)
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

func (p *VolumeProber) probeVolume(
	ctx context.Context, address string, request *protocol.PollVotesRequest, payload *buffer.Buffer,
) error {
	if err := p.permits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.permits.Release(1)
	ctx, cancel := context.WithTimeout(ctx, volumeProbeTimeout)
	defer cancel()
	_, _, err := protocol.MethodPollVotes.CallWithPayload(ctx, p.client.GetPeer(address), request, payload)
	return err
}

// IsNotReadyRefusal reports whether err from ProbeVolumes is the response of a volume that cannot vote yet.
func IsNotReadyRefusal(err error) bool {
	refusal, isAnswered := errors.AsType[*rpc.Error](err)
	return isAnswered && protocol.Code(refusal.Code) == protocol.Code_UNAVAILABLE
}
