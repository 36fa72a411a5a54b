package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// feed is the change feed of a bucket. Its row is written with the bucket's usage, once per batch.
type feed struct {
	*protocol.Feed
	// writtenValue is the value of its row, or nil.
	writtenValue []byte
}

func loadFeeds(r schema.Reader, buckets map[string]*bucket) {
	for key, value := range schema.ScanPrefix(r, schema.NewKey(schema.TableFeed)) {
		f := &feed{Feed: &protocol.Feed{}, writtenValue: append([]byte{}, value...)}
		if b := buckets[string(key[1:])]; schema.CheckRow(r, key, f.UnmarshalVT(value)) && b != nil {
			b.feed = f
		}
	}
}

// changeFeed returns the feed of b, which the caller modifies.
func (t *bucketTable) changeFeed(b *bucket) *feed {
	t.changed[b.Description.Name] = b
	return b.feed
}

func (t *bucketTable) writeFeed(b *bucket) {
	value := t.batch.appendRecord(nil, b.feed)
	t.batch.replaceKnown(schema.MakeFeedKey(b.Description.Name), b.feed.writtenValue, value)
	b.feed.writtenValue = value
}

func (m *Machine) enableFeed(change *protocol.EnableFeed) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	if refusal := m.checkFeedFits(b, change.MaxBytes); refusal != nil {
		return refusal
	}
	retentionSeconds, maxBytes := b.getFeedLimits()
	m.setFeedLimits(b, cmp.Or(change.RetentionSeconds, retentionSeconds), cmp.Or(change.MaxBytes, maxBytes))
	b.feed.IsImplicit = false
	return &protocol.Outcome{}
}

// getFeedLimits returns the defaults if b has no feed.
func (b *bucket) getFeedLimits() (retentionSeconds uint32, maxBytes uint64) {
	if b.feed == nil {
		return uint32(protocol.DefaultFeedRetention.Seconds()), protocol.DefaultFeedBytes
	}
	return b.feed.RetentionSeconds, b.feed.MaxBytes
}

// checkFeedFits returns a refusal unless b may have a feed with maxBytes. 0 stands for the result of getFeedLimits.
func (m *Machine) checkFeedFits(b *bucket, maxBytes uint64) *protocol.Outcome {
	_, previousBytes := b.getFeedLimits()
	totalBytes := m.buckets.totalFeedLimit + cmp.Or(maxBytes, previousBytes)
	if b.feed != nil {
		totalBytes -= previousBytes
	}
	if totalBytes > protocol.MaxTotalFeedBytes {
		return newRefusal(protocol.Code_INVALID_ARGUMENT,
			"size limits of all feeds would add up to %d bytes, expected at most %d GiB",
			totalBytes, protocol.MaxTotalFeedBytes>>30)
	}
	return nil
}

// setFeedLimits first creates the feed of b, unless it has one.
func (m *Machine) setFeedLimits(b *bucket, retentionSeconds uint32, maxBytes uint64) {
	if b.feed == nil {
		start := &protocol.FeedPosition{Digest: uint32(m.unixMillis)}
		b.feed = &feed{Feed: &protocol.Feed{Id: m.allocateID(), Start: start, End: start.CloneVT()}}
		m.updateCursors(b)
	}
	f := m.buckets.changeFeed(b)
	m.buckets.totalFeedLimit += maxBytes - f.MaxBytes
	if f.RetentionSeconds, f.MaxBytes = retentionSeconds, maxBytes; f.GetBytes() > 0 {
		m.scheduleTrim(b, m.logTime) // A limit may have fallen.
	}
}

func (m *Machine) disableFeed(change *protocol.DisableFeed) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	if b.Description.Notifications != nil {
		return newRefusal(protocol.Code_PRECONDITION_FAILED,
			"the notifications of bucket %q need its feed: remove their configuration first", change.Bucket)
	}
	m.removeFeed(b)
	return &protocol.Outcome{}
}

// removeFeed discards the feed of b, if it has one.
func (m *Machine) removeFeed(b *bucket) {
	f := b.feed
	if f == nil {
		return
	}
	m.buckets.totalFeedLimit -= f.MaxBytes
	if b.feed = nil; f.writtenValue != nil {
		m.batch.deleteKnown(schema.MakeFeedKey(b.Description.Name), f.writtenValue)
	}
	m.sweepRows(&metadatapb.Sweep{
		Prefix: schema.MakeEventPrefix(f.Id), StartKey: schema.MakeEventKey(f.Id, f.Start.Sequence+1),
	})
}
