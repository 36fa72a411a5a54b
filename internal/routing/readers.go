package routing

import (
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

// A read leaves the member that caches its row once that has half as many pending reads again as the alternative, plus
// pendingReadSlack. Pending reads are rate times latency, so this also finds a member with slower hardware.
const pendingReadSlack = 2

// selectReader returns the index, below memberCount, of the member that a read goes to first. Each digit of affinity,
// in the base memberCount, nominates a member. So the reads of one that is skipped spread evenly, and no other read
// moves. The first two nominees that are eligible compete by load.
func (m *memberList) selectReader(affinity uint64, memberCount int, leaderAddress string) int {
	eligible, base, first := m.findEligibleReaders(memberCount, leaderAddress), uint64(memberCount), -1
	for digits := affinity; digits > 0 && base > 1; digits /= base {
		switch index := int(digits % base); {
		case eligible&(1<<index) == 0 || index == first:
		case first < 0:
			first = index
		case m.pendingReadCounts[first].Load() > m.pendingReadCounts[index].Load()*3/2+pendingReadSlack:
			return index
		default:
			return first
		}
	}
	if first < 0 {
		return int(affinity % base)
	}
	return first
}

// findEligibleReaders returns a bit for each member that may be a read's first choice.
func (m *memberList) findEligibleReaders(memberCount int, leaderAddress string) uint64 {
	var followers, leader uint64
	followerCount, bestRank, ranking := 0, retry.RankSlow, retry.NewRanking(m.healths[:memberCount])
	for index, address := range m.addresses[:memberCount] {
		rank := ranking.GetRank(m.healths[index])
		if rank < bestRank {
			followers, leader, followerCount, bestRank = 0, 0, 0, rank
		}
		switch {
		case rank > bestRank:
		case address == leaderAddress:
			leader = 1 << index
		default:
			followers |= 1 << index
			followerCount++
		}
	}
	if followerCount >= protocol.MinReadingFollowerCount {
		return followers
	}
	return followers | leader
}
