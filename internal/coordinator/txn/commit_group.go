package txn

import (
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
)

// A log entry costs every coordinator a sync, and each of its volumes the sync of a mark. A client's write therefore
// waits to share its entry with the puts that are staging. A lone write waits for nothing (journal/group-commit.md).
const (
	delayPerStagingPut = 2 * time.Millisecond
	maxGroupDelay      = 20 * time.Millisecond
	// Within these bounds, a group is full with half of the transactions in doubt, so that a fixed number of callers
	// keeps the volumes and the coordinators busy at the same time.
	minFullGroupSize = 16
	maxFullGroupSize = 128
	// A large cluster's group is not full below fullGroupSizePerVolume, at which two puts share one call for a mark.
	fullGroupSizePerVolume = 2
)

// commitGroup is the clients' writes that wait for the next log entry. Any other command also starts that entry, so
// size may be too high, which only shortens a wait.
type commitGroup struct {
	size    int
	dueTime time.Time
}

// addWrite returns for how long a write may wait. The group ends with the shortest delay of its writes.
func (g *commitGroup) addWrite(stagingCount, inDoubtCount, volumeCount int) time.Duration {
	delay := min(time.Duration(stagingCount)*delayPerStagingPut, maxGroupDelay)
	now := time.Now()
	if !now.Before(g.dueTime) {
		*g = commitGroup{dueTime: now.Add(delay)}
	}
	fullSize := max(minFullGroupSize, min(inDoubtCount/2, maxFullGroupSize), fullGroupSizePerVolume*volumeCount)
	if g.size++; g.size >= fullSize {
		delay = 0
	}
	if dueTime := now.Add(delay); dueTime.Before(g.dueTime) {
		g.dueTime = dueTime
	}
	return delay
}

// proposeInGroup proposes a command that replaces or deletes a key. It requires the mutex.
func (m *Manager) proposeInGroup(command proposer.EncodedCommand, callback proposer.Callback) {
	delay := m.group.addWrite(m.stagingCount, len(m.transactions), m.config.GetVolumes().WritableCount)
	if err := m.config.Proposer.StartEncoded(delay, command, callback); err != nil {
		callback(nil, err)
	}
}

// setStaging requires the mutex.
func (m *Manager) setStaging(txn *transaction, isStaging bool) {
	if txn.isStaging {
		m.stagingCount--
	}
	if txn.isStaging = isStaging; isStaging {
		m.stagingCount++
	}
}
