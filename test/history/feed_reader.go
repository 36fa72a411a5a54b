package history

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
)

const feedPollInterval = 200 * time.Millisecond

var eventKinds = map[client.EventKind]Kind{
	client.EventPut:           KindPut,
	client.EventDelete:        KindDelete,
	client.EventDeleteVersion: KindDeleteVersion,
	client.EventTags:          KindTag,
}

// FeedReader records the events of a change feed. It is not safe for concurrent use.
type FeedReader struct {
	recorder *Recorder
	prefix   string
	cursor   client.Cursor
}

// EnableFeed enables the feed of an empty bucket, all of whose keys will start with prefix. Check then requires a call
// of FeedReader.ReadToEnd between the last change and Recorder.ReadAllKeys.
func (r *Recorder) EnableFeed(ctx context.Context, store ClientStore, prefix string) (*FeedReader, error) {
	operation := Operation{Kind: KindConfigure, Key: prefix, EnablesFeed: true, MovesSlots: r.MovesSlots}
	operation = r.recordCall(store, operation,
		func(*Operation) error { return store.client.EnableFeed(ctx, store.bucket, nil) })
	if operation.Outcome != OutcomeOK {
		return nil, fmt.Errorf("enable the feed: %v", operation)
	}
	return &FeedReader{recorder: r, prefix: prefix, cursor: client.FromOldest}, nil
}

// Follow polls the feed until ctx ends.
func (f *FeedReader) Follow(ctx context.Context, store ClientStore) {
	for ctx.Err() == nil {
		_ = f.ReadToEnd(ctx, store) // The history has the error.
		async.Sleep(ctx, feedPollInterval)
	}
}

// ReadToEnd reads until no event remains or a read fails.
func (f *FeedReader) ReadToEnd(ctx context.Context, store ClientStore) error {
	for {
		read := f.recorder.recordCall(store, Operation{Kind: KindWatch, Key: f.prefix},
			func(read *Operation) error { return f.readPage(ctx, store, read) })
		if read.Outcome != OutcomeOK {
			return fmt.Errorf("read the feed: %v", read)
		} else if read.ReachesFeedEnd {
			return nil
		}
	}
}

// readPage resumes from the cursor each time, so that the history knows when the read began.
func (f *FeedReader) readPage(ctx context.Context, store ClientStore, read *Operation) (err error) {
	var page client.EventPage
	for page, err = range store.client.WatchPages(ctx, store.bucket, f.cursor) {
		break
	}
	if err != nil {
		return err
	}
	for _, event := range page.Events {
		read.Events = append(read.Events, Event{
			Cell: event.Cell, Sequence: event.Sequence, Kind: cmp.Or(eventKinds[event.Kind], Kind(event.Kind)),
			Key: event.Object.Key, ETag: event.Object.ETag, VersionID: string(event.Object.VersionID),
		})
	}
	f.cursor, read.ReachesFeedEnd = page.Cursor, page.RemainingCount == 0
	return nil
}
