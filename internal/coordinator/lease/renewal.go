package lease

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// From renewalAge on, one more live volume is asked in each tickInterval.
	renewalAge   = time.Second
	tickInterval = 50 * time.Millisecond
	// From searchAge on, all volumes and the other voters are asked in each searchInterval.
	searchAge      = 5 * time.Second
	searchInterval = time.Second
	// callTimeout is long enough for a congested link. A pending call delays no call to another node.
	callTimeout = protocol.VolumeLeaseDuration / 3
)

// Run renews the lease until ctx is done.
func (l *Lease) Run(ctx context.Context) {
	defer l.calls.Wait()
	var lastSearchTime time.Time
	async.RunPeriodically(ctx, tickInterval, func() {
		age := protocol.VolumeLeaseDuration - l.GetRemaining(time.Now())
		if age < renewalAge {
			return
		}
		status, volumes := l.config.GetStatus(), l.config.GetVolumes().Volumes
		if status.ClusterID == 0 || len(volumes) == 0 {
			return
		}
		if age < searchAge || time.Since(lastSearchTime) < searchInterval {
			live := slices.DeleteFunc(slices.Clone(volumes), func(volume *liveness.Volume) bool { return !volume.IsLive })
			if len(live) > 0 {
				l.askVolume(ctx, status.ClusterID, live[rand.IntN(len(live))])
			}
			return
		}
		lastSearchTime = time.Now()
		for _, volume := range volumes {
			l.askVolume(ctx, status.ClusterID, volume)
		}
		for _, address := range status.ListVoters() {
			if address != l.config.Address {
				l.askVoter(ctx, status.ClusterID, address)
			}
		}
	})
}

func (l *Lease) askVolume(ctx context.Context, clusterID protocol.ClusterID, volume *liveness.Volume) {
	target := callTarget{address: volume.Address, volumeID: volume.VolumeId}
	l.startCall(ctx, target, func(ctx context.Context, peer rpc.Peer) (time.Duration, error) {
		_, err := protocol.MethodGrantLease.Call(ctx, peer,
			&protocol.LeaseRequest{ClusterId: clusterID, VolumeId: volume.VolumeId})
		if protocol.GetCode(err) == protocol.Code_UNIMPLEMENTED {
			err = askVolumeOfPreviousRelease(ctx, peer, clusterID, volume.VolumeId)
		}
		return protocol.VolumeLeaseDuration, err
	})
}

// askVolumeOfPreviousRelease returns nil only if the volume, which lacks protocol.MethodGrantLease, is unfenced. A poll
// proves that unless the volume is ahead, full or being audited, and its register once this cluster has enrolled it.
func askVolumeOfPreviousRelease(
	ctx context.Context, peer rpc.Peer, clusterID protocol.ClusterID, volumeID protocol.VolumeID,
) error {
	_, pollErr := protocol.MethodPollVotes.Call(ctx, peer,
		&protocol.PollVotesRequest{ClusterId: clusterID, VolumeId: volumeID})
	if pollErr == nil {
		return nil
	}
	register, err := consensuspb.MethodUpdateWitness.Call(ctx, peer, &consensuspb.WitnessRegister{})
	if err != nil || register.ClusterId != clusterID || register.VolumeId != volumeID {
		return pollErr
	}
	return nil
}

// askVoter obtains a lease that ends no later than that of the voter at address.
func (l *Lease) askVoter(ctx context.Context, clusterID protocol.ClusterID, address string) {
	l.startCall(ctx, callTarget{address: address}, func(ctx context.Context, peer rpc.Peer) (time.Duration, error) {
		report, err := protocol.MethodGetLease.Call(ctx, peer.WithCluster(uint64(clusterID)), &protocol.Empty{})
		return time.Duration(report.GetRemainingMillis()) * time.Millisecond, err
	})
}

// callTarget includes the volume ID because a replaced volume has the address of its successor.
type callTarget struct {
	address  string
	volumeID protocol.VolumeID
}

// startCall does nothing while a call to target is pending. The duration that call returns counts from the start of the
// call, because the reply may be delayed past a fence.
func (l *Lease) startCall(
	ctx context.Context, target callTarget, call func(context.Context, rpc.Peer) (time.Duration, error),
) {
	if _, isPending := l.pendingTargets.LoadOrStore(target, true); isPending {
		return
	}
	l.calls.Go(func() {
		defer l.pendingTargets.Delete(target)
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		startTime := time.Now()
		if duration, err := call(ctx, l.config.Client.GetPeer(target.address)); err == nil {
			l.extendUntil(startTime.Add(min(duration, protocol.VolumeLeaseDuration)))
		}
	})
}
