package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// With several cells, the existence and the limits of a feed are a setting, and each cell records the events of its own
// keys. Barriers order the events of a key whose slot has moved.

func selectSharedFeed(f *protocol.Feed) schema.Record {
	return &protocol.Feed{
		OriginId: f.GetSharedID(), RetentionSeconds: f.RetentionSeconds, MaxBytes: f.MaxBytes, IsImplicit: f.IsImplicit,
	}
}

func decodeFeedSetting(bucketName string, value []byte) (installSetting, error) {
	next := &protocol.Feed{}
	err := next.UnmarshalVT(value)
	if err == nil && (next.OriginId == 0 || next.RetentionSeconds == 0 || next.MaxBytes == 0) {
		err = errors.New("feed lacks its ID or a limit")
	}
	install := func(m *Machine, _ bool) {
		b := m.buckets.byName[bucketName]
		if b == nil {
			return
		}
		if b.feed != nil && b.feed.GetSharedID() != next.OriginId {
			m.removeFeed(b)
		}
		if m.setFeedLimits(b, next.RetentionSeconds, next.MaxBytes); b.feed.Id != next.OriginId {
			b.feed.OriginId = next.OriginId
		}
		b.feed.IsImplicit = next.IsImplicit
	}
	limits := &protocol.EnableFeed{RetentionSeconds: next.RetentionSeconds, MaxBytes: next.MaxBytes}
	return install, cmp.Or(err, limits.Validate())
}

// listBucketsWithFeeds returns them in order of name.
func (m *Machine) listBucketsWithFeeds() (buckets []*bucket) {
	for _, name := range slices.Sorted(maps.Keys(m.buckets.byName)) {
		if b := m.buckets.byName[name]; b.feed != nil {
			buckets = append(buckets, b)
		}
	}
	return buckets
}

// listFeedEnds returns protocol.SlotOffer.FeedEnds.
func (m *Machine) listFeedEnds() (ends []*protocol.FeedEnd) {
	for _, b := range m.listBucketsWithFeeds() {
		if f := b.feed; f.End.Sequence > 0 {
			own := &protocol.FeedBarrier{Cell: m.cells.Cell, Position: f.End.CloneVT()}
			barriers := protocol.MergeBarriers(append(slices.Clone(f.EndBarriers), own))
			ends = append(ends, &protocol.FeedEnd{SharedId: f.GetSharedID(), Barriers: barriers})
		}
	}
	return ends
}

// recordBarriers precedes the first event of the slots whose offer has ends.
func (m *Machine) recordBarriers(ends []*protocol.FeedEnd) {
	offered := map[uint64][]*protocol.FeedBarrier{}
	for _, end := range ends {
		offered[end.SharedId] = end.Barriers
	}
	for _, b := range m.listBucketsWithFeeds() {
		if barriers := offered[b.feed.GetSharedID()]; len(barriers) > 0 {
			barriers = protocol.MergeBarriers(slices.Concat(b.feed.EndBarriers, barriers))
			m.buckets.changeFeed(b).EndBarriers = barriers
			m.appendEvent(b, &protocol.FeedEvent{
				Kind: protocol.FeedEventKind_FEED_BARRIER, UnixMs: m.unixMillis, LogTime: m.logTime, Barriers: barriers,
			})
		}
	}
}

// restartFeeds discards all events, because a barrier may name a position that a restored or lost cell lacks.
func (m *Machine) restartFeeds() {
	for _, b := range m.listBucketsWithFeeds() {
		previous := b.feed.Feed
		m.removeFeed(b)
		m.setFeedLimits(b, previous.RetentionSeconds, previous.MaxBytes)
		b.feed.OriginId, b.feed.IsImplicit = previous.GetSharedID(), previous.IsImplicit
	}
	if isJoining := m.cells.List.Revision == 0; !isJoining {
		m.reportLostHistory()
	}
}
