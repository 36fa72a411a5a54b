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
	return &protocol.Feed{OriginId: f.GetSharedID(), RetentionSeconds: f.RetentionSeconds, MaxBytes: f.MaxBytes}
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
		if sequence := b.feed.End.Sequence; sequence > 0 {
			ends = append(ends, &protocol.FeedEnd{SharedId: b.feed.GetSharedID(), Sequence: sequence})
		}
	}
	return ends
}

// recordBarriers precedes the first event of the slots that sourceCell has offered with ends.
func (m *Machine) recordBarriers(sourceCell uint32, ends []*protocol.FeedEnd) {
	sequences := map[uint64]uint64{}
	for _, end := range ends {
		sequences[end.SharedId] = end.Sequence
	}
	for _, b := range m.listBucketsWithFeeds() {
		if sequence := sequences[b.feed.GetSharedID()]; sequence > 0 {
			m.appendEvent(b, &protocol.FeedEvent{
				Kind: protocol.FeedEventKind_FEED_BARRIER, UnixMs: m.unixMillis, LogTime: m.logTime,
				Barrier: &protocol.FeedBarrier{Cell: sourceCell, Sequence: sequence, ResumeRevision: m.cells.ResumeRevision},
			})
		}
	}
}
