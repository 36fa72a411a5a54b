// Package chunkio writes and reads single chunks on their volumes, and routes around volumes that fail or are slow.
package chunkio

import (
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// volumeSet locates volumes and tracks their health. Readers and writers have one each, because a volume that is full
// or syncs slowly may still read well.
type volumeSet struct {
	rpcClient         *rpc.Client
	router            *routing.Router
	suspicionDuration time.Duration
	// localDomainHash is the protocol.HashFailureDomain of the volumes that reads try first, or 0.
	localDomainHash uint32
	// healths maps a protocol.VolumeID to its *retry.Health.
	healths sync.Map
}

// findPeer looks volumeID up in the router's volume table.
func (s *volumeSet) findPeer(volumeID protocol.VolumeID) (rpc.Peer, protocol.ClusterID, error) {
	table := s.router.GetVolumes()
	route := table.Routes[volumeID]
	if route == nil {
		return rpc.Peer{}, 0, protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has no known address", volumeID)
	}
	return s.rpcClient.GetPeer(route.Address), table.ClusterID, nil
}

func (s *volumeSet) getHealth(volumeID protocol.VolumeID) *retry.Health {
	health, ok := s.healths.Load(volumeID)
	if !ok {
		probe := func(done func(error)) { s.startProbe(volumeID, done) }
		created := retry.NewHealth(s.suspicionDuration, probe)
		created.EnableRanking(func() bool { return s.router.IsVolumeSlow(volumeID) })
		if s.localDomainHash != 0 {
			created.PreferWhileLocal(func() bool {
				route := s.router.GetVolumes().Routes[volumeID]
				return route.GetIsLive() && route.FailureDomainHash == s.localDomainHash
			})
		}
		health, _ = s.healths.LoadOrStore(volumeID, created)
	}
	return health.(*retry.Health)
}

// startProbe polls the votes of no transaction, which shows that the volume is serving and touches no disk.
func (s *volumeSet) startProbe(volumeID protocol.VolumeID, done func(error)) {
	finish := func(_ *protocol.PollVotesResponse, _ *buffer.Buffer, err error) {
		if err != nil {
			s.router.RequestViews() // The volume may have moved.
		}
		done(err)
	}
	peer, clusterID, err := s.findPeer(volumeID)
	if err != nil {
		finish(nil, nil, err)
		return
	}
	protocol.MethodPollVotes.Start(
		peer, &protocol.PollVotesRequest{ClusterId: clusterID, VolumeId: volumeID}, nil, finish)
}
