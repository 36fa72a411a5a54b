package chunkio

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// keepaliveSet holds the transactions whose payload this client is carrying, and keeps the leader from deciding them.
type keepaliveSet struct {
	mutex          sync.Mutex
	transactionIDs map[protocol.TransactionID]struct{}
}

func (s *keepaliveSet) add(id protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transactionIDs[id] = struct{}{}
}

func (s *keepaliveSet) remove(id protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.transactionIDs, id)
}

func (s *keepaliveSet) list() []protocol.TransactionID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.transactionIDs))
}

// start sends one keepalive per interval for the whole set, until stop is called.
func (s *keepaliveSet) start(router *routing.Router) (stop func()) {
	return async.StartPeriodic(context.Background(), protocol.KeepaliveInterval, func(ctx context.Context) {
		if ids := s.list(); len(ids) > 0 {
			callContext, cancel := context.WithTimeout(ctx, protocol.KeepaliveInterval)
			// A lost keepalive costs at most an abort, after which the write begins again.
			_, _ = routing.CallLeader(callContext, router, protocol.MethodKeepalive,
				&protocol.KeepaliveRequest{TransactionIds: ids})
			cancel()
		}
	})
}
