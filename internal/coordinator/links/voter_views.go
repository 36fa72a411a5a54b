package links

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ViewTimeout bounds a call for the view of another coordinator.
const ViewTimeout = time.Second

// CollectVoterViews asks the other voters which volumes they find live. It returns the views of those that answered,
// and the number of voters including this one.
func (s *Supervisor) CollectVoterViews(ctx context.Context) (views []*liveness.VoterView, voterCount int) {
	ctx, cancel := context.WithTimeout(ctx, ViewTimeout)
	defer cancel()
	members := s.config.Node.GetStatus().Members
	views = make([]*liveness.VoterView, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		if member.IsLearner {
			continue
		}
		if voterCount++; member.Address != s.config.Address {
			calls.Go(func() { views[index] = s.fetchVoterView(ctx, member.Address) })
		}
	}
	calls.Wait()
	return slices.DeleteFunc(views, func(view *liveness.VoterView) bool { return view == nil }), voterCount
}

// fetchVoterView returns nil unless a member of this cluster answers at address.
func (s *Supervisor) fetchVoterView(ctx context.Context, address string) *liveness.VoterView {
	view, err := protocol.MethodGetView.Call(ctx, s.config.Client.GetPeer(address), &protocol.ViewRequest{})
	if err != nil || view.ClusterId != s.config.ClusterID {
		return nil
	}
	result := &liveness.VoterView{
		Address: address, IsLive: map[protocol.VolumeID]bool{}, IsServing: map[protocol.VolumeID]bool{},
	}
	result.IsDiskFull = view.IsDiskFull
	for _, route := range view.Volumes {
		result.IsLive[route.VolumeId] = route.IsLive || route.IsAuditing
		result.IsServing[route.VolumeId] = route.IsLive
	}
	return result
}
