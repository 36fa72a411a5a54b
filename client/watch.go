package client

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A consumer that has read all events asks again after a pause, which doubles while there are none.
const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
)

// EventKind tells what happened to a key. Later releases may add kinds, which a consumer should skip.
type EventKind string

// The kinds of events.
const (
	// EventPut is a put, a copy, the completion of a multipart upload, or an earlier version becoming current.
	EventPut EventKind = "put"
	// EventDelete is the deletion of a key that existed.
	EventDelete EventKind = "delete"
	// EventTags is a replacement of an object's tags. Its content and version stay.
	EventTags EventKind = "tags"
	// EventDeleteVersion is the permanent removal of a version or delete marker by its ID. If that changes what a get
	// of the key returns, an EventPut or EventDelete follows.
	EventDeleteVersion EventKind = "delete-version"
	// EventNoncurrentTags is EventTags for a version that is not current.
	EventNoncurrentTags EventKind = "noncurrent-tags"
)

var eventKinds = map[protocol.FeedEventKind]EventKind{
	protocol.FeedEventKind_FEED_PUT: EventPut, protocol.FeedEventKind_FEED_DELETE: EventDelete,
	protocol.FeedEventKind_FEED_TAGS: EventTags, protocol.FeedEventKind_FEED_DELETE_VERSION: EventDeleteVersion,
	protocol.FeedEventKind_FEED_NONCURRENT_TAGS: EventNoncurrentTags,
}

// Event is one change of a key.
type Event struct {
	Kind EventKind
	// Object is the version after the change, without headers or tags. A delete has its delete marker, or only
	// a Key. EventDeleteVersion has the removed version.
	Object ObjectInfo
	// Cell has recorded the event.
	Cell int
	// Sequence numbers that cell's events from 1, in the order in which they took effect. It has gaps only where slots
	// have moved to the cell.
	Sequence int64
	// Time is when the change took effect, by the leader's clock.
	Time time.Time
	// Cursor continues with the next event.
	Cursor Cursor
}

// EventPage is the result of one read of a feed.
type EventPage struct {
	// Events has at most MaxListEntries elements, and may be empty.
	Events []Event
	// StartCursor precedes Events. It is never FromNow or FromOldest, whose positions change.
	StartCursor Cursor
	// Cursor continues after Events.
	Cursor Cursor
	// RemainingCount is the number of events that followed at the time of the read.
	RemainingCount int64
}

// Watch iterates over the changes of a bucket that follow cursor, each once and in order, and waits for further ones.
// With several cells, the order holds for each key.
// The bucket needs a feed; see [Client.EnableFeed]. To resume later, store the Cursor of the last processed event.
//
// The iteration ends after the first error, such as that of ctx or [ErrCursorLost]. Once it has reached the cluster, it
// waits out elections and outages.
func (c *Client) Watch(ctx context.Context, bucket string, cursor Cursor) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for page, err := range c.WatchPages(ctx, bucket, cursor) {
			if err != nil {
				yield(Event{}, err)
				return
			}
			for _, event := range page.Events {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

// WatchPages is [Client.Watch] for a consumer that works in batches. It also yields the reads that find no event.
func (c *Client) WatchPages(ctx context.Context, bucket string, cursor Cursor) iter.Seq2[EventPage, error] {
	return func(yield func(EventPage, error) bool) {
		page, err := c.readFirstPage(ctx, bucket, cursor)
		for pause := minPollInterval; err == nil; {
			if !yield(page, nil) {
				return
			}
			if pause = min(2*pause, maxPollInterval); len(page.Events) > 0 {
				pause = minPollInterval
			}
			if page.RemainingCount == 0 {
				async.Sleep(ctx, pause)
			}
			page, err = c.waitForPage(ctx, bucket, page.Cursor)
		}
		yield(EventPage{}, err)
	}
}

func (c *Client) readFirstPage(ctx context.Context, bucket string, cursor Cursor) (EventPage, error) {
	if cursor != FromNow && cursor != FromOldest {
		if err := validateBucketName(bucket); err != nil {
			return EventPage{}, err
		}
		return c.readPage(ctx, bucket, cursor)
	}
	for {
		info, err := c.GetFeed(ctx, bucket)
		if err != nil || cursor == FromNow {
			return EventPage{StartCursor: info.End, Cursor: info.End}, err
		}
		// A full feed may discard its oldest events between the two reads.
		if page, err := c.readPage(ctx, bucket, info.Start); !errors.Is(err, ErrCursorExpired) {
			return page, err
		}
	}
}

// waitForPage repeats readPage while the cluster is unavailable.
func (c *Client) waitForPage(ctx context.Context, bucket string, cursor Cursor) (EventPage, error) {
	for ctx.Err() == nil {
		page, err := c.readPage(ctx, bucket, cursor)
		if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrClosed) || errors.Is(err, ErrWrongSecret) ||
			protocol.GetCode(err) == protocol.Code_UNSUPPORTED_VERSION {
			return page, err
		}
		async.Sleep(ctx, maxPollInterval)
	}
	return EventPage{}, async.GetContextError(ctx)
}

func (c *Client) readPage(ctx context.Context, bucket string, cursor Cursor) (EventPage, error) {
	previous, err := parseCellTexts(string(cursor), func(text string) error {
		_, err := parseCursor(bucket, Cursor(text))
		return err
	})
	if err != nil {
		return EventPage{}, err
	}
	feeds, err := c.readCellFeeds(ctx, previous,
		func(ctx context.Context, cell *cellClient, text string, cellCount int) (cellFeed, error) {
			return cell.readEvents(ctx, bucket, Cursor(text), MaxListEntries/cellCount)
		})
	if err != nil {
		return EventPage{}, err
	}
	page := EventPage{StartCursor: Cursor(previous.format()), Events: []Event{}}
	texts := newCellTexts(feeds, func(f cellFeed) string { return f.formatPosition(f.request.Position) })
	for event, source := takeNextEvent(feeds); event != nil; event, source = takeNextEvent(feeds) {
		texts.byNumber[source.number] = source.formatPosition(source.request.Position)
		if event.Kind == protocol.FeedEventKind_FEED_BARRIER {
			continue
		}
		object := ObjectInfo{Key: event.Object.GetKey()}
		if event.Kind != protocol.FeedEventKind_FEED_DELETE || event.Object.GetIsDeleteMarker() {
			object = decodeObject(object.Key, event.Object)
		}
		page.Events = append(page.Events, Event{
			Kind: eventKinds[event.Kind], Object: object, Cell: int(source.number),
			Sequence: int64(source.request.Position.Sequence), Time: time.UnixMilli(event.UnixMs),
			Cursor: Cursor(texts.format()),
		})
	}
	page.Cursor = Cursor(texts.format())
	for _, feed := range feeds {
		page.RemainingCount += int64(feed.response.Feed.End.Sequence - feed.request.Position.Sequence)
		if len(feed.response.Events) > 0 {
			c.cells.GetMap().RequestViews() // The barrier may name a cell that is not known yet.
		}
	}
	return page, nil
}

// readEvents returns up to maxCount events after cursor. An empty cursor precedes the first event of a cell that has
// been added since.
func (c *cellClient) readEvents(ctx context.Context, bucket string, cursor Cursor, maxCount int) (cellFeed, error) {
	if cursor == "" {
		state, err := c.readFeed(ctx, &protocol.ReadFeedRequest{Bucket: bucket})
		if err != nil {
			return cellFeed{}, err
		}
		// If events have been discarded, this position is expired.
		cursor = Cursor(state.formatPosition(&protocol.FeedPosition{Digest: state.response.Feed.Start.Digest}))
	}
	request, err := parseCursor(bucket, cursor)
	if err != nil {
		return cellFeed{}, err
	}
	request.MaxEventCount = uint32(maxCount)
	return c.readFeed(ctx, request)
}
