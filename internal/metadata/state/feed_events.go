package state

import (
	"bytes"
	"math"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// trimStepBytes is how much a feed grows between two checks of its size, each of which makes room for as much
	// again. One scan therefore serves many events.
	trimStepBytes = 8 << 10
	// minTrimIntervalMillis lets one task remove the events of at least that long.
	minTrimIntervalMillis = 1000
)

// recordCurrentVersion records that object, which may be absent or a delete marker, has become the newest version.
func (m *Machine) recordCurrentVersion(b *bucket, key string, object *schema.ObjectRow) {
	if object.IsCurrentObject() {
		m.recordEvent(b, protocol.FeedEventKind_FEED_PUT, key, object)
	} else {
		m.recordEvent(b, protocol.FeedEventKind_FEED_DELETE, key, object)
	}
}

// recordEvent appends a change of key to the feed of b, if it has one.
func (m *Machine) recordEvent(b *bucket, kind protocol.FeedEventKind, key string, object *schema.ObjectRow) {
	if b.feed == nil {
		return
	}
	event := &protocol.FeedEvent{Kind: kind, UnixMs: m.unixMillis, LogTime: m.logTime}
	if object.Kind == schema.ObjectAbsent {
		event.Object = &protocol.Object{}
	} else {
		event.Object = object.ToMessage()
		event.Object.Size, event.Object.Version = uint64(object.GetSize()), object.GetVersion()
		if b.hasVersioning() && object.IsNullVersion() {
			event.Object.VersionId = protocol.NullVersionID
		}
	}
	event.Object.Key = key
	if b.Description.Notifications != nil {
		event.Notification = m.matchNotificationRules(b, kind, key, object)
	}
	m.appendEvent(b, event)
}

// appendEvent requires that b has a feed.
func (m *Machine) appendEvent(b *bucket, event *protocol.FeedEvent) {
	f := m.buckets.changeFeed(b)
	value := m.batch.appendRecord(m.batch.scratch[:0], event)
	f.End.Sequence, f.End.Digest = f.End.Sequence+1, schema.ChainDigest(f.End.Digest, value)
	// Concatenated messages decode as one.
	m.batch.scratch = m.batch.appendRecord(value, &protocol.FeedEvent{Digest: f.End.Digest})
	rowKey := schema.MakeEventKey(f.Id, f.End.Sequence)
	m.batch.replaceKnown(rowKey, nil, m.batch.scratch)

	previousStep := f.AddedBytes / trimStepBytes
	f.AddedBytes += uint64(len(rowKey) + len(m.batch.scratch))
	if f.TrimLogTime == 0 {
		m.scheduleTrim(b, f.getExpiryLogTime(event))
	}
	if f.AddedBytes/trimStepBytes != previousStep && f.isFull() {
		// The writer makes room, because tasks could fall behind. The excess over a lowered limit is left to them.
		m.trimFeed(f, math.MaxInt, 2*trimStepBytes)
	}
}

func (f *feed) isFull() bool {
	return f.GetBytes() > f.MaxBytes-trimStepBytes
}

func (f *feed) getExpiryLogTime(event *protocol.FeedEvent) int64 {
	return event.LogTime + int64(f.RetentionSeconds)*1000
}

// trimFeed removes the oldest events while f is full or they have expired, until it has removed maxCount of them or
// maxBytes. It returns their number and the oldest remaining event, or nil.
func (m *Machine) trimFeed(f *feed, maxCount int, maxBytes uint64) (removedCount int, oldest *protocol.FeedEvent) {
	var rows []ChangedRow
	initialBytes := f.RemovedBytes
	start, end := schema.MakeEventKey(f.Id, f.Start.Sequence+1), schema.MakeEventKey(f.Id, f.End.Sequence+1)
	for key, value := range m.batch.ScanRange(start, end) {
		event := &protocol.FeedEvent{}
		schema.CheckRow(m.batch, key, event.UnmarshalVT(value))
		isDue := f.isFull() || f.getExpiryLogTime(event) <= m.logTime
		if !isDue || len(rows) >= maxCount || f.RemovedBytes-initialBytes >= maxBytes {
			oldest = event
			break
		}
		rows = append(rows, ChangedRow{bytes.Clone(key), bytes.Clone(value)})
		f.Start.Sequence, f.Start.Digest = schema.ParseLastUint64(key), event.Digest
		f.passDiscardedEvent(event)
		if f.RemovedBytes += uint64(len(key) + len(value)); event.Kind == protocol.FeedEventKind_FEED_BARRIER {
			f.StartBarriers = event.Barriers
		}
	}
	for _, row := range rows {
		m.batch.deleteKnown(row.Key, row.Value)
	}
	return len(rows), oldest
}

// scheduleTrim makes a task trim the feed of b at logTime or earlier. A task that it supersedes will do nothing.
func (m *Machine) scheduleTrim(b *bucket, logTime int64) {
	f := m.buckets.changeFeed(b)
	if logTime = max(logTime, 1); f.TrimLogTime == 0 || logTime < f.TrimLogTime {
		f.TrimLogTime = logTime
		trim := &metadatapb.FeedTrim{Bucket: b.Description.Name, FeedId: f.Id, LogTime: logTime}
		m.scheduleTask(logTime, &metadatapb.Task{Action: &metadatapb.Task_FeedTrim{FeedTrim: trim}})
	}
}

func (m *Machine) runFeedTrim(trim *metadatapb.FeedTrim) {
	b := m.buckets.byName[trim.Bucket]
	if b == nil || b.feed == nil || b.feed.Id != trim.FeedId || b.feed.TrimLogTime != trim.LogTime {
		return
	}
	f := m.buckets.changeFeed(b)
	removedCount, oldest := m.trimFeed(f, m.rowBudget, math.MaxUint64)
	m.rowBudget, f.TrimLogTime = m.rowBudget-removedCount, 0
	switch {
	case oldest == nil:
	case m.rowBudget == 0:
		m.scheduleTrim(b, m.logTime)
	default:
		m.scheduleTrim(b, max(f.getExpiryLogTime(oldest), m.logTime+minTrimIntervalMillis))
	}
}
