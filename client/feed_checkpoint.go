package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// FeedCheckpoint is opaque text that names the history of a bucket up to some change. Unlike a Cursor, it can be
// verified after the feed has discarded that change. A Cursor converts to a FeedCheckpoint without that property.
type FeedCheckpoint string

// A checkpoint is a cursor, optionally followed by markSeparator and the term ID and index of a protocol.Mark.
const (
	markSeparator = "@"
	markFormat    = "%016x-%d"
)

// AdvanceFeedCheckpoint returns a checkpoint that covers previous, which may be empty, and whatever was read from the
// bucket before the call. It returns previous itself if the bucket has not changed.
//
// It fails with [ErrFeedReplaced] if the bucket's history lacks previous, and with [ErrCursorExpired] if previous is
// only a cursor and too old to tell.
func (c *Client) AdvanceFeedCheckpoint(
	ctx context.Context, bucket string, previous FeedCheckpoint,
) (FeedCheckpoint, error) {
	request, err := parseCheckpoint(bucket, previous)
	if err != nil {
		return "", err
	}
	if err := c.checkFeedSupport(ctx, bucket); err != nil {
		return "", err
	}
	request.ChecksHistory = true
	response, err := c.readFeed(ctx, request)
	switch {
	case errors.Is(err, ErrCursorExpired) && request.Mark != nil:
		return "", newErrorf(ErrUnavailable,
			"a coordinator must be upgraded to verify the history of bucket %q before the start of its feed", bucket)
	case err != nil:
		return "", err
	case request.Mark != nil && response.Feed.End.EqualVT(request.Position):
		return previous, nil
	}
	end := response.Feed.End
	text := string(formatCursor(response.ClusterId, response.Feed.Id, end.Sequence, end.Digest))
	if mark := response.Mark; mark != nil {
		text += markSeparator + fmt.Sprintf(markFormat, mark.TermId, mark.Index)
	}
	return FeedCheckpoint(text), nil
}

func parseCheckpoint(bucket string, checkpoint FeedCheckpoint) (*protocol.ReadFeedRequest, error) {
	if checkpoint == "" {
		return &protocol.ReadFeedRequest{Bucket: bucket}, nil
	}
	cursor, mark, hasMark := strings.Cut(string(checkpoint), markSeparator)
	request, err := parseCursor(bucket, Cursor(cursor))
	if err != nil || !hasMark {
		return request, err
	}
	request.Mark = &protocol.Mark{}
	if _, err := fmt.Sscanf(mark, markFormat, &request.Mark.TermId, &request.Mark.Index); err != nil {
		return nil, newErrorf(ErrInvalidCursor, "checkpoint ends with %.80q, expected a term ID and a log index", mark)
	}
	return request, nil
}
