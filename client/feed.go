package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Errors of a change feed.
var (
	// ErrFeedNotFound is an ErrNotFound for a bucket whose feed is not enabled.
	ErrFeedNotFound = newErrorf(ErrNotFound, "feed not found")
	// ErrInvalidCursor is an ErrInvalidArgument for text that is not a Cursor.
	ErrInvalidCursor = newErrorf(ErrInvalidArgument, "invalid cursor")
	// ErrCursorLost means that the feed cannot continue at a cursor. Take a new cursor, then list the bucket. It is
	// matched by each of the errors that follow it.
	ErrCursorLost = errors.New("feed cannot continue at the cursor")
	// ErrCursorExpired means that the feed has discarded events that followed the cursor.
	ErrCursorExpired = newErrorf(ErrCursorLost, "cursor is too old")
	// ErrFeedReplaced means that the cursor belongs to another feed or history: the feed was disabled, the bucket
	// deleted, or the cluster restored or rolled back. The bucket may lack changes that the consumer has seen.
	ErrFeedReplaced = newErrorf(ErrCursorLost, "feed was replaced")
)

// FeedOptions limits a change feed. The oldest events are discarded at either limit, whether or not anyone has read
// them. Each of several cells applies them to its own events. A limit of 0 keeps its value, or has the default in a new
// feed.
type FeedOptions struct {
	// Retention is 1 second to 30 days, by default 24 hours.
	Retention time.Duration
	// MaxBytes is at least 64 KiB, by default 1 GiB. The limits of a cluster's feeds may add up to 256 GiB.
	MaxBytes int64
}

// FeedInfo describes a change feed.
type FeedInfo struct {
	// ID changes whenever the feed is replaced, except by a rollback of the cluster.
	ID string
	FeedOptions
	// EventCount and Bytes describe the events that the feed holds.
	EventCount, Bytes int64
	// Start precedes the oldest of them, and End follows every change that was acknowledged before the call.
	Start, End Cursor
}

// EnableFeed makes the bucket record each change of a key for [Client.Watch], or changes the limits of its feed.
func (c *Client) EnableFeed(ctx context.Context, bucket string, options *FeedOptions) error {
	limits := getOptions(options)
	if limits.MaxBytes < 0 {
		return newErrorf(ErrInvalidArgument, "size limit of the feed is %d bytes, expected no negative value",
			limits.MaxBytes)
	}
	if err := protocol.ValidateFeedLimits(limits.Retention, uint64(limits.MaxBytes)); err != nil {
		return exportError(err)
	}
	change := &protocol.EnableFeed{
		Bucket: bucket, RetentionSeconds: uint32((limits.Retention + time.Second - 1) / time.Second),
		MaxBytes: uint64(limits.MaxBytes),
	}
	return c.mutateFeed(ctx, bucket, identity{"EnableFeed", fmt.Sprint(limits)},
		&protocol.Mutation{Operation: &protocol.Mutation_EnableFeed{EnableFeed: change}})
}

// DisableFeed discards the bucket's feed, if it has one. Its cursors are not valid in a later feed.
func (c *Client) DisableFeed(ctx context.Context, bucket string) error {
	return c.mutateFeed(ctx, bucket, identity{"DisableFeed"},
		&protocol.Mutation{Operation: &protocol.Mutation_DisableFeed{DisableFeed: &protocol.DisableFeed{Bucket: bucket}}})
}

func (c *Client) mutateFeed(ctx context.Context, bucket string, fields identity, mutation *protocol.Mutation) error {
	if err := validateBucketName(bucket); err != nil {
		return err
	}
	return c.mutateBucket(ctx, bucket, fields, mutation)
}

// GetFeed describes the bucket's feed, or fails with [ErrFeedNotFound].
func (c *Client) GetFeed(ctx context.Context, bucket string) (FeedInfo, error) {
	if err := validateBucketName(bucket); err != nil {
		return FeedInfo{}, err
	}
	feeds, err := c.readCellFeeds(ctx, cellTexts{},
		func(ctx context.Context, cell *cellClient, _ string, _ int) (cellFeed, error) {
			return cell.readFeed(ctx, &protocol.ReadFeedRequest{Bucket: bucket})
		})
	if err != nil {
		return FeedInfo{}, err
	}
	skipOrphanedEvents(feeds)
	home := feeds[0].response
	starts := newCellTexts(feeds, func(f cellFeed) string { return f.formatPosition(f.response.Feed.Start) })
	ends := newCellTexts(feeds, func(f cellFeed) string { return f.formatPosition(f.response.Feed.End) })
	info := FeedInfo{
		ID: fmt.Sprintf("%s-%x", protocol.FormatClusterID(home.ClusterId), home.Feed.Id),
		FeedOptions: FeedOptions{
			Retention: time.Duration(home.Feed.RetentionSeconds) * time.Second, MaxBytes: int64(home.Feed.MaxBytes),
		},
		Start: Cursor(starts.format()), End: Cursor(ends.format()),
	}
	if home.ResumeRevision != 0 {
		info.ID += fmt.Sprintf("-%x", home.ResumeRevision)
	}
	for _, part := range feeds {
		feed := part.response.Feed
		info.EventCount += int64(feed.End.Sequence - feed.Start.Sequence)
		info.Bytes += int64(feed.GetBytes())
	}
	return info, nil
}
