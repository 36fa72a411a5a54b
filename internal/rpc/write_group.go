package rpc

import (
	"sync"
	"time"
)

// maxGroupedTransferBytes bounds the large transfers of one WriteGroup on one connection, so that their replies still
// fit a direct write.
const maxGroupedTransferBytes = maxDirectWriteBytes * 3 / 4

// WriteGroup lets the requests of several goroutines, its members, share one write per connection. The last member to
// leave makes the writes (journal/grouped-writes.md). The fields must not change after the first use.
type WriteGroup struct {
	// MaxDelay, if not 0, bounds the time for which a request waits for the other members.
	MaxDelay time.Duration
	// HoldsRequests keeps the requests out of the connection's other writes, which otherwise take them along. Such a
	// request must have no payload.
	HoldsRequests bool

	mutex       sync.Mutex
	memberCount int
	// entries holds the connections that have unwritten requests.
	entries []groupEntry
	timer   *time.Timer
}

type groupEntry struct {
	slots         *connectionSlots
	connection    *clientConnection
	isLarge       bool
	transferBytes int
}

// AddMembers makes the group wait for memberCount further calls of GroupMember.Leave.
func (g *WriteGroup) AddMembers(memberCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.memberCount += memberCount
}

// GroupMember is one of the members that AddMembers has counted. A nil *GroupMember, the zero value and a member that
// has left belong to no group. It is not safe for concurrent use.
type GroupMember struct {
	Group *WriteGroup
}

// IsInGroup reports whether m has a group that it has not left.
func (m *GroupMember) IsInGroup() bool {
	return m != nil && m.Group != nil
}

// WithGroupOf returns a peer whose requests are written with those of member's group, if it has one. They must be
// started before member leaves.
func (p Peer) WithGroupOf(member *GroupMember) Peer {
	if member.IsInGroup() {
		if p.group, p.sendMode = member.Group, sendOnFlush; p.group.HoldsRequests {
			p.sendMode = sendOnRelease
		}
	}
	return p
}

// Leave states that m starts no more requests. It may write to sockets, as in Reply.WithDirectWrite.
func (m *GroupMember) Leave() {
	if !m.IsInGroup() {
		return
	}
	g := m.Group
	m.Group = nil
	g.mutex.Lock()
	if g.memberCount--; g.memberCount <= 0 {
		g.unlockAndFlush()
		return
	}
	if g.MaxDelay > 0 && g.timer == nil && len(g.entries) > 0 {
		g.timer = time.AfterFunc(g.MaxDelay, func() {
			g.mutex.Lock()
			g.unlockAndFlush()
		})
	}
	g.mutex.Unlock()
}

func (g *WriteGroup) unlockAndFlush() {
	if g.timer != nil {
		g.timer.Stop()
	}
	entries := g.entries
	g.entries, g.timer = nil, nil
	g.mutex.Unlock()
	for _, entry := range entries {
		writer := entry.connection.writer
		if writer.mutex.Lock(); g.HoldsRequests {
			writer.releaseHeldLocked()
		}
		writer.unlockAndFlush()
	}
}

// findConnection returns a connection of slots that a large transfer can share with earlier ones, or nil. g may be nil.
func (g *WriteGroup) findConnection(slots *connectionSlots, transferBytes int) *clientConnection {
	if g == nil || !IsLargeTransfer(transferBytes) {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, entry := range g.entries {
		if entry.slots == slots && entry.isLarge && entry.transferBytes+transferBytes <= maxGroupedTransferBytes &&
			entry.connection.failure.Load() == nil {
			return entry.connection
		}
	}
	return nil
}

// addRequest records a request that has been queued on connection, which is one of slots. g may be nil.
func (g *WriteGroup) addRequest(slots *connectionSlots, connection *clientConnection, transferBytes int) {
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range g.entries {
		if entry := &g.entries[index]; entry.connection == connection {
			entry.transferBytes += transferBytes
			return
		}
	}
	if g.entries == nil {
		const typicalConnectionCount = 6
		g.entries = make([]groupEntry, 0, typicalConnectionCount)
	}
	g.entries = append(g.entries, groupEntry{slots, connection, IsLargeTransfer(transferBytes), transferBytes})
}

// holdLocked is enqueueLocked for sendOnRelease.
func (w *frameWriter) holdLocked(expected expectation, header frameHeader, message Message) (err error) {
	if expected != w.heldExpectation {
		w.releaseHeldLocked()
		w.heldExpectation = expected
	}
	w.held, err = w.appendFrameLocked(w.held, header, message)
	return err
}

// releaseHeldLocked makes the held frames pending.
func (w *frameWriter) releaseHeldLocked() {
	if len(w.held) == 0 {
		return
	}
	w.stateExpectationLocked(w.heldExpectation)
	w.pending.encoded, w.held = append(w.pending.encoded, w.held...), w.held[:0]
	if cap(w.held) > maxRetainedBatchBytes {
		w.held = nil
	}
}
