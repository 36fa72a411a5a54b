package mirror

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
)

const readRetryDelay = time.Second

// findChanges adds the keys that need a visit to the backlog. It returns nil only with IsOnce. The feed is read beside
// the listing, so it need not hold the events of a whole initial copy.
func (m *mirror) findChanges(ctx context.Context) error {
	for {
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return m.repeatRead(groupContext, "listing the buckets failed", m.compareListings) })
		group.Go(func() error { return m.repeatRead(groupContext, "reading the feed failed", m.followFeed) })
		err := group.Wait()
		if !errors.Is(err, client.ErrCursorExpired) {
			return err
		}
		m.Logger.Warn("the mirror has fallen behind the feed's limits, and compares all keys", "error", err)
		if err := m.restartListing(ctx); err != nil {
			return err
		}
	}
}

// repeatRead calls read until it succeeds or a repetition cannot help.
func (m *mirror) repeatRead(ctx context.Context, failureMessage string, read func(context.Context) error) error {
	for startTime := time.Now(); ; {
		attemptTime := time.Now()
		err := read(ctx)
		if time.Since(attemptTime) > stallTimeout {
			startTime = time.Now() // The attempt has made progress.
		}
		if err == nil || ctx.Err() != nil || isFatal(err) || errors.Is(err, client.ErrCursorExpired) ||
			m.IsOnce && time.Since(startTime) > failureTimeout {
			return err
		}
		m.Logger.Warn(failureMessage, "error", err)
		async.Sleep(ctx, readRetryDelay)
	}
}

// resetPosition begins a listing that restartListing has permitted, and moves the cursor to the end of the feed.
func (m *mirror) resetPosition(ctx context.Context, reliesOnVersions bool) error {
	now := time.Now()
	feed, err := m.Source.GetFeed(ctx, m.SourceBucket)
	if err != nil {
		return err
	}
	if err := m.verifySource(ctx); err != nil {
		return err
	}
	// A copy in progress may miss a skipped event, and neither listing has its key if that event is a delete.
	m.backlog.repeatRunningVisits()
	m.backlog.updatePosition(func(position *state) {
		position.Listing = listingState{Since: position.getOldestUnreadTime()}
		position.Cursor, position.CursorTime = feed.End, now
		position.ReliesOnVersions = reliesOnVersions
	})
	return nil
}

func (m *mirror) followFeed(ctx context.Context) error {
	position, readTime := m.backlog.getPosition(), time.Now()
	for page, err := range m.Source.WatchPages(ctx, m.SourceBucket, position.Cursor) {
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if err := m.addEvent(ctx, event); err != nil {
				return err
			}
		}
		if page.RemainingCount > 0 && len(page.Events) > 0 {
			readTime = page.Events[len(page.Events)-1].Time
		}
		m.backlog.updatePosition(func(position *state) { position.Cursor, position.CursorTime = page.Cursor, readTime })
		if m.IsOnce && page.RemainingCount == 0 && !position.isListing() {
			break
		}
		position, readTime = m.backlog.getPosition(), time.Now()
	}
	return nil
}

// addEvent ignores the events of noncurrent versions, because only current objects are mirrored.
func (m *mirror) addEvent(ctx context.Context, event client.Event) error {
	switch {
	case event.Kind == client.EventDelete && !m.SkipsDeletes:
		return m.backlog.add(ctx, change{Key: event.Object.Key, Since: event.Time})
	case event.Kind == client.EventPut || event.Kind == client.EventTags:
		return m.backlog.add(ctx, change{
			Key: event.Object.Key, Size: event.Object.Size, Since: event.Time,
			Compares: event.Kind == client.EventTags,
		})
	default:
		return nil
	}
}

// compareListings adds every key of either bucket, because a listing shows no headers or tags.
func (m *mirror) compareListings(ctx context.Context) error {
	position := m.backlog.getPosition()
	if !position.isListing() {
		return nil
	}
	sources := newLister(m.listSource, position.Listing.After)
	copies := newLister(m.Destination.List, position.Listing.After)
	for {
		next := change{IsListed: true, Since: position.Listing.Since}
		switch source, existing, err := popNextKey(ctx, sources, copies); {
		case err != nil:
			return err
		case source != nil:
			next.Key, next.Size = source.Key, source.Size
			next.Compares = existing != nil && existing.ETag == source.ETag
		case existing == nil || m.SkipsDeletes && sources.isExhausted():
			m.backlog.updatePosition(func(position *state) { position.Listing = listingState{} })
			return nil
		case m.SkipsDeletes:
			continue
		default:
			next.Key = existing.Key
		}
		if err := m.backlog.add(ctx, next); err != nil {
			return err
		}
		m.backlog.updatePosition(func(position *state) { position.Listing.After = max(position.Listing.After, next.Key) })
	}
}

func (m *mirror) readSourcePage(ctx context.Context, after string) (client.ListPage, error) {
	return m.Source.List(ctx, m.SourceBucket, &client.ListOptions{StartAfter: after})
}

// listSource reads the page again after verifySource, because a rollback before that can undo the delete of a key.
func (m *mirror) listSource(ctx context.Context, after string) (client.ListPage, error) {
	first, err := m.readSourcePage(ctx, after)
	if err == nil {
		err = m.verifySource(ctx)
	}
	if err != nil {
		return client.ListPage{}, err
	}
	second, err := m.readSourcePage(ctx, after)
	return mergePages(first, second), err
}

// mergePages returns the keys of two pages with the same start, up to the lowest NextStartAfter of a truncated one.
func mergePages(first, second client.ListPage) client.ListPage {
	merged := first
	if second.IsTruncated && (!first.IsTruncated || second.NextStartAfter < first.NextStartAfter) {
		merged = second
	}
	objects := slices.DeleteFunc(slices.Concat(first.Objects, second.Objects), func(object client.ObjectInfo) bool {
		return merged.IsTruncated && object.Key > merged.NextStartAfter
	})
	slices.SortStableFunc(objects, func(a, b client.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	merged.Objects = slices.CompactFunc(objects, func(a, b client.ObjectInfo) bool { return a.Key == b.Key })
	return merged
}
