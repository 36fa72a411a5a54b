package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A key without versions leaves no row, so its bucket records a date from which no such key has had an object.

// recordKeyRemoval takes the only version of a key, which is being removed.
func (m *Machine) recordKeyRemoval(b *bucket, last *schema.ObjectRow) {
	if m.state.ClusterVersion < protocol.ClusterVersion2 {
		return
	}
	// The expiry of an old delete marker must not make the recent past unknown.
	unixMillis := max(last.GetModifiedUnixMillis(), last.PromotedUnixMillis)
	if !last.IsDeleteMarker {
		unixMillis = max(unixMillis, m.unixMillis)
	}
	m.buckets.changeUsage(b).KeyRemovalUnixMs = max(b.usage.KeyRemovalUnixMs, unixMillis)
}

// beginKeyRemovalDates covers the removals that earlier cluster versions have not recorded, and the keys that a
// restore or a rollback has lost.
func (m *Machine) beginKeyRemovalDates() {
	for _, b := range m.buckets.byName {
		m.buckets.changeUsage(b).KeyRemovalUnixMs = max(b.usage.KeyRemovalUnixMs, m.unixMillis)
	}
}
