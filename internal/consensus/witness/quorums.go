package witness

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// The quorums are majorities, except in the sets of 3 and 4, whose majority does not survive toleratedLossCount. Every
// write quorum intersects every read quorum, and every fence quorum every unfenced quorum.
const toleratedLossCount = protocol.ToleratedVolumeLossCount

// readQuorumTimeout is how long a write that 2 of 4 witnesses have recorded waits for a third. Two write quorums of 4
// need not intersect, so the first 2 replies to a candidate can lack the position of a final entry.
const readQuorumTimeout = 100 * time.Millisecond

// Quorum returns how many of setSize witnesses must reply.
type Quorum func(setSize int) int

// IsMet reports whether each of the active sets keeps the quorum without the missing witnesses.
func (q Quorum) IsMet(active []*consensuspb.Configuration, missing []*consensuspb.Witness) bool {
	return q.holdsFor(active, func(witness *consensuspb.Witness) bool {
		return !slices.ContainsFunc(missing, witness.EqualVT)
	})
}

func (q Quorum) holdsFor(active []*consensuspb.Configuration, predicate func(*consensuspb.Witness) bool) bool {
	return quorum.HoldsForAll(active, func(configuration *consensuspb.Configuration) bool {
		setSize := len(configuration.Witnesses)
		return setSize == 0 || quorum.Count(configuration.Witnesses, predicate) >= q(setSize)
	})
}

// GetStartQuorum returns how many of setSize witnesses stand in for a voter at a start. They share 2 witnesses with
// every write quorum, so a record is found even if one of those has an old disk: 3 of 3, 4 of 4, 4 of 5, 5 of 7, 6 of
// 9, and a majority of an even set of 6 or more.
func GetStartQuorum(setSize int) int {
	return min(setSize-GetWriteQuorum(setSize)+2, setSize)
}

// GetReadQuorum returns how many of setSize witnesses include one of every write quorum.
func GetReadQuorum(setSize int) int {
	return setSize/2 + 1
}

// GetWriteQuorum returns how many of setSize witnesses must record a term or a position.
func GetWriteQuorum(setSize int) int {
	readQuorum := GetReadQuorum(setSize)
	return max(min(readQuorum, setSize-toleratedLossCount), setSize-readQuorum+1)
}

// getUnfencedQuorum returns how many of setSize witnesses prove that no restore has fenced their cluster.
func getUnfencedQuorum(setSize int) int {
	return max(min(GetReadQuorum(setSize), setSize-toleratedLossCount), 1)
}

// GetFenceQuorum returns how many of setSize witnesses a restore must enroll in the new cluster.
func GetFenceQuorum(setSize int) int {
	return min(max(GetReadQuorum(setSize), setSize-getUnfencedQuorum(setSize)+1), setSize)
}
