package links

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A member is congested while a call to it is older than congestedCallAge, and for as long again after such a reply.
// That counts only while a majority of the voters has no call that is older than promptCallAge.
const (
	congestedCallAge = protocol.ElectionTimeout
	promptCallAge    = congestedCallAge / 5
)

// ignoreCongestedLeaders replaces a leader behind a link that is far too narrow (R22). Its old messages keep arriving,
// so no election timeout expires, and it cannot learn that it is slow or transfer leadership. The same holds for one
// that receives no full packets.
func (m *Monitor) ignoreCongestedLeaders(ctx context.Context) {
	async.RunPeriodically(ctx, promptCallAge, func() {
		congested := m.latencies.listCongested(m.config.Node.GetStatus().ListVoters(), m.config.Address)
		m.config.Node.IgnoreLeaders(append(congested, m.getLinks().listBlackHoles()...))
	})
}

func (e *latencyExchange) listCongested(voters []string, ownAddress string) (addresses []string) {
	if !slices.Contains(voters, ownAddress) {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	promptCount := 1
	for _, address := range voters {
		switch peer := e.peers[address]; {
		case peer == nil:
		case peer.getCallAge() >= congestedCallAge || time.Since(peer.lateReplyTime) < congestedCallAge:
			addresses = append(addresses, address)
		case peer.startTime.IsZero() || time.Since(peer.startTime) < promptCallAge:
			promptCount++
		}
	}
	if promptCount <= len(voters)/2 {
		return nil
	}
	return addresses
}
