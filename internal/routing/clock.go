package routing

import (
	"context"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// Log time stands still without a leader, so a sample is extrapolated for at most maxSampleAge.
	maxSampleAge     = 2 * time.Second
	sampleRefreshAge = 500 * time.Millisecond
)

// clockSample is the log time in the latest view that a leader sent about itself. A follower's log time is not used,
// because it may lag without bound.
type clockSample struct {
	logTime   int64
	localTime time.Time
}

func (s *clockSample) isFresh() bool {
	return s != nil && time.Since(s.localTime) < maxSampleAge
}

// GetLogTime estimates the leader's log time in milliseconds, from which a request's deadline is computed (R5). It
// calls the leader only if it has no recent sample. An inaccurate estimate affects no guarantee.
func (r *Router) GetLogTime(ctx context.Context) (int64, error) {
	if sample := r.clock.Load(); sample.isFresh() {
		r.refreshSample(sample)
		return sample.logTime + time.Since(sample.localTime).Milliseconds(), nil
	}
	view, err := r.FetchLeaderView(ctx)
	return view.GetLogTime(), err
}

func (r *Router) refreshSample(sample *clockSample) {
	if time.Since(sample.localTime) >= sampleRefreshAge {
		r.RequestViews()
	}
}

// FetchLeaderView returns a view that the leader created after the call began.
func (r *Router) FetchLeaderView(ctx context.Context) (*protocol.View, error) {
	return callLeader(ctx, r, noTimeout,
		func(leader *leaderState, callback func(*protocol.View, *buffer.Buffer, error)) rpc.Call {
			return r.startLeaderViewRequest(leader, func(view *protocol.View, err error) {
				if err == nil && view.LeaderAddress != leader.address {
					err = protocol.NewNotLeaderError()
				}
				callback(view, nil, err)
			})
		})
}
