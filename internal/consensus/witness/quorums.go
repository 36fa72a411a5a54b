package witness

import "github.com/zalvora/zalstore/internal/protocol"

// The quorums are majorities, except in the sets of 3 and 4, whose majority does not survive toleratedLossCount. Every
// write quorum intersects every read quorum, and every fence quorum every unfenced quorum.
const toleratedLossCount = protocol.ReplicaCount - 1

// getReadQuorum returns how many of setSize witnesses stand in for a voter at a start.
func getReadQuorum(setSize int) int {
	return setSize/2 + 1
}

// getWriteQuorum returns how many of setSize witnesses must record a term or a position.
func getWriteQuorum(setSize int) int {
	readQuorum := getReadQuorum(setSize)
	return max(min(readQuorum, setSize-toleratedLossCount), setSize-readQuorum+1)
}

// getUnfencedQuorum returns how many of setSize witnesses prove that no restore has fenced their cluster.
func getUnfencedQuorum(setSize int) int {
	return max(min(getReadQuorum(setSize), setSize-toleratedLossCount), 1)
}

// GetFenceQuorum returns how many of setSize witnesses a restore must enroll in the new cluster.
func GetFenceQuorum(setSize int) int {
	return min(max(getReadQuorum(setSize), setSize-getUnfencedQuorum(setSize)+1), setSize)
}
