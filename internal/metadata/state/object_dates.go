package state

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// If-Modified-Since would pass a new version off as one that a cache holds if its date were lower, or in the same
// second. Dates therefore never fall, and from cluster version 2 a version records that it shares its second.

const (
	// removedDateSeconds exceeds the amount by which dates can fall while most clocks are right (R27).
	removedDateSeconds = 3
	// maxRemovedDates exceeds the versions that a cluster can write and remove in removedDateSeconds.
	maxRemovedDates = 1 << 19
)

// removedDateTable holds the rows of schema.TableRemovedDate.
type removedDateTable struct {
	batch      *rowBatch
	byNameHash map[uint64]int64
	// minUnixMillis is at most the lowest value of byNameHash.
	minUnixMillis int64
}

func loadRemovedDates(r schema.Reader, batch *rowBatch) removedDateTable {
	table := removedDateTable{batch: batch, byNameHash: map[uint64]int64{}}
	for key, value := range schema.ScanPrefix(r, schema.NewKey(schema.TableRemovedDate)) {
		table.byNameHash[schema.ParseFirstUint64(key)] = schema.DecodeRemovedDate(r, key, value)
	}
	return table
}

func hashObjectName(name ObjectName) uint64 {
	return xxh3.Hash(schema.MakeObjectKey(name.Bucket, name.Key))
}

// getMinRecentDate changes once a second.
func getMinRecentDate(nowUnixMillis int64) int64 {
	return (nowUnixMillis/1000 - removedDateSeconds) * 1000
}

func (t *removedDateTable) findDate(name ObjectName) (unixMillis int64, isFound bool) {
	if len(t.byNameHash) > 0 {
		unixMillis, isFound = t.byNameHash[hashObjectName(name)]
	}
	return unixMillis, isFound
}

// encodeRow returns a nil value for an absent row.
func (t *removedDateTable) encodeRow(hash uint64) (key, value []byte) {
	if unixMillis, isFound := t.byNameHash[hash]; isFound {
		value = binary.AppendUvarint(nil, uint64(unixMillis))
	}
	return schema.NewKey(schema.TableRemovedDate).AddUint64(hash), value
}

func (t *removedDateTable) removeOld(nowUnixMillis int64) {
	limit := getMinRecentDate(nowUnixMillis)
	if t.minUnixMillis >= limit {
		return
	}
	var oldHashes []uint64
	t.minUnixMillis = math.MaxInt64
	for hash, unixMillis := range t.byNameHash {
		if unixMillis < limit {
			oldHashes = append(oldHashes, hash)
		} else {
			t.minUnixMillis = min(t.minUnixMillis, unixMillis)
		}
	}
	slices.Sort(oldHashes)
	for _, hash := range oldHashes {
		t.batch.deleteKnown(t.encodeRow(hash))
		delete(t.byNameHash, hash)
	}
}

// recordRemovedDate keeps the date of version, which may be absent, while the next version could have no later second.
func (m *Machine) recordRemovedDate(name ObjectName, version *schema.ObjectRow) {
	unixMillis := version.GetModifiedUnixMillis()
	if m.state.ClusterVersion < protocol.ClusterVersion2 || version.Kind == schema.ObjectAbsent ||
		version.IsDeleteMarker && !version.SharesSecond || unixMillis < getMinRecentDate(m.unixMillis) {
		return
	}
	t, hash := &m.removedDates, hashObjectName(name)
	if len(t.byNameHash) < maxRemovedDates {
		_, oldValue := t.encodeRow(hash)
		unixMillis = max(unixMillis, t.byNameHash[hash])
		t.byNameHash[hash], t.minUnixMillis = unixMillis, min(t.minUnixMillis, unixMillis)
		key, value := t.encodeRow(hash)
		t.batch.replaceKnown(key, oldValue, value)
	}
}

// orderDate relates the date of object to that of previous, which may be absent, and to those of removed versions.
func (m *Machine) orderDate(name ObjectName, object, previous *schema.ObjectRow) {
	object.RaiseDate(previous.GetModifiedUnixMillis())
	if m.state.ClusterVersion < protocol.ClusterVersion2 {
		return
	}
	if unixMillis, isFound := m.removedDates.findDate(name); isFound {
		object.RaiseDate(unixMillis)
		object.SharesSecond = object.HasSecondOf(unixMillis)
	}
	m.slots.orderAfterMove(name, object)
	if previous.Kind != schema.ObjectAbsent && (!previous.IsDeleteMarker || previous.SharesSecond) &&
		object.HasSecondOf(previous.GetModifiedUnixMillis()) {
		object.SharesSecond = true
	}
}
