package routing

// The leader gets no reads while minReadingFollowerCount followers are trusted. Its CPU limits puts, repair and every
// member's ReadIndex round, and each follower's share then grows by at most a third (journal/lookup-routing.md).
const minReadingFollowerCount = 3

// selectReader returns the index of the member that a read goes to first. Each digit of affinity, in the base of the
// member count, nominates a member. So the reads of one that is skipped spread evenly, and no other read moves.
func (m *memberList) selectReader(affinity uint64, leaderAddress string) uint64 {
	followerCount := 0
	for index, address := range m.addresses {
		if address != leaderAddress && !m.healths[index].IsSuspected() {
			followerCount++
		}
	}
	memberCount := uint64(len(m.addresses))
	for digits := affinity; digits > 0 && memberCount > 1; digits /= memberCount {
		index := digits % memberCount
		if !m.healths[index].IsSuspected() &&
			(m.addresses[index] != leaderAddress || followerCount < minReadingFollowerCount) {
			return index
		}
	}
	return affinity % memberCount
}
