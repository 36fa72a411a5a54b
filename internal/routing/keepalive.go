package routing

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// KeepaliveSet holds the transactions whose payload this process is carrying, and keeps the leader from deciding them.
type KeepaliveSet struct {
	mutex          sync.Mutex
	transactionIDs map[protocol.TransactionID]struct{}
}

// Add begins the keepalives of a transaction.
func (s *KeepaliveSet) Add(id protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transactionIDs[id] = struct{}{}
}

// Remove ends them.
func (s *KeepaliveSet) Remove(id protocol.TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.transactionIDs, id)
}

func (s *KeepaliveSet) list() []protocol.TransactionID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.transactionIDs))
}

// Start sends one keepalive per interval for the whole set, until stop is called. It must precede Add.
func (s *KeepaliveSet) Start(router *Router) (stop func()) {
	s.transactionIDs = map[protocol.TransactionID]struct{}{}
	return async.StartPeriodic(context.Background(), protocol.KeepaliveInterval, func(ctx context.Context) {
		if ids := s.list(); len(ids) > 0 {
			callContext, cancel := context.WithTimeout(ctx, protocol.KeepaliveInterval)
			// A lost keepalive costs at most an abort, after which the write begins again.
			_, _ = CallLeader(callContext, router, protocol.MethodKeepalive,
				&protocol.KeepaliveRequest{TransactionIds: ids})
			cancel()
		}
	})
}
