package links

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Durations are counted in rounds of probes, so that a pause of this coordinator counts as one at most.
const (
	linkProbeInterval = 2 * time.Second
	// A link is broken after brokenLinkRoundCount failures.
	brokenLinkRoundCount = 3
	// After settledRoundCount, every coordinator has noticed the return of a node, and has reported so.
	settledRoundCount = 5
)

// voterLink holds numbers of consecutive rounds.
type voterLink struct {
	// responsiveCount counts those in which the voter has answered small calls, failedCount those in which it has not
	// answered a probe with full packets, and blackHoleCount those with both properties.
	responsiveCount, failedCount, blackHoleCount int
}

// linkState is the immutable result of a round. It covers the links that are needed only once a voter is down, and
// the packets that only some requests have (R22).
type linkState struct {
	voters map[string]voterLink
	// witnessFailureCount counts the consecutive rounds in which most witnesses were live, but did not answer.
	witnessFailureCount int
}

func extendStreak(count int, holds bool) int {
	if holds {
		return count + 1
	}
	return 0
}

func (m *Monitor) getLinks() *linkState {
	if links := m.links.Load(); links != nil {
		return links
	}
	return &linkState{}
}

func (m *Monitor) runLinkProbes(ctx context.Context) {
	// A dropped packet blocks its connection, so no other call shares these.
	client := rpc.NewClient(m.config.Network)
	defer client.Close()
	async.RunPeriodically(ctx, linkProbeInterval, func() { m.links.Store(m.probeLinks(ctx, client)) })
}

func (m *Monitor) probeLinks(ctx context.Context, client *rpc.Client) *linkState {
	addresses := slices.DeleteFunc(m.config.Node.GetStatus().ListVoters(),
		func(address string) bool { return address == m.config.Address })
	errs := make([]error, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() {
			errs[index] = routing.ProbeCoordinator(ctx, client, address, m.config.Liveness.GetSnapshot().RoutesVersion)
		})
	}
	probes.Wait()
	previous, unresponsive := m.getLinks(), m.latencies.listUnresponsive()
	next := &linkState{
		voters: map[string]voterLink{}, witnessFailureCount: extendStreak(previous.witnessFailureCount, m.missesWitnesses()),
	}
	for index, address := range addresses {
		link, hasFailed, isResponsive := previous.voters[address], errs[index] != nil, !slices.Contains(unresponsive, address)
		next.voters[address] = voterLink{
			responsiveCount: extendStreak(link.responsiveCount, isResponsive),
			failedCount:     extendStreak(link.failedCount, hasFailed),
			blackHoleCount:  extendStreak(link.blackHoleCount, isResponsive && hasFailed),
		}
	}
	return next
}

func (m *Monitor) missesWitnesses() bool {
	status, volumes := m.config.Node.GetStatus(), m.config.Liveness.GetSnapshot()
	return status.IsLeader && quorum.HoldsForMajority(status.Witnesses, func(witness consensus.Witness) bool {
		_, isFailing := m.config.Node.GetWitnessFailure(witness.Address)
		return isFailing && volumes.GetVolume(witness.VolumeID).IsLive
	})
}

// listUnreachable returns the voters that this coordinator cannot call.
func (s *linkState) listUnreachable() (addresses []string) {
	for address, link := range s.voters {
		if link.failedCount >= brokenLinkRoundCount {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// listBlackHoles returns the voters that receive only small packets, provided that a majority receives full ones.
func (s *linkState) listBlackHoles() (addresses []string) {
	reachableCount := 1
	for address, link := range s.voters {
		if link.failedCount == 0 {
			reachableCount++
		} else if link.blackHoleCount >= brokenLinkRoundCount {
			addresses = append(addresses, address)
		}
	}
	if 2*reachableCount <= len(s.voters)+1 {
		return nil
	}
	return addresses
}

// DescribeBrokenLinks returns the running nodes that the voter at address cannot call, or "".
func (s *Supervisor) DescribeBrokenLinks(address string) string {
	links, ownAddress := s.config.Monitor.getLinks(), s.config.Address
	isRunning := func(voter string) bool {
		return voter == ownAddress || links.voters[voter].responsiveCount >= settledRoundCount
	}
	reports, _ := s.latencies.listReports(ownAddress)
	var targets []string
	for _, target := range reports[address].GetUnreachableVoters() {
		if isRunning(address) && isRunning(target) {
			targets = append(targets, target)
		}
	}
	if address == ownAddress && links.witnessFailureCount >= settledRoundCount {
		targets = append(targets, "most witnesses")
	}
	return strings.Join(targets, ", ")
}

// transferIfWitnessesAreMissed acts once in slowLeaderExclusion, because the successor may have the same fault.
func (s *Supervisor) transferIfWitnessesAreMissed(ctx context.Context) {
	lastTime := s.latencies.slowTransferTime.Load()
	if s.config.Monitor.getLinks().witnessFailureCount < settledRoundCount ||
		lastTime != nil && time.Since(*lastTime) < slowLeaderExclusion {
		return
	}
	s.latencies.slowTransferTime.Store(new(time.Now()))
	s.config.Monitor.TransferLeadership(ctx, "", "most witnesses are live, but do not answer this coordinator")
}
