package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// FeedCheckpoint is opaque text that names the history of a bucket up to some change. Unlike a Cursor, it can be
// verified after the feed has discarded that change, until the coordinators that have seen it restart. A Cursor
// converts to a FeedCheckpoint without that property.
type FeedCheckpoint string

// The checkpoint of a cell is a cursor, optionally followed by markSeparator, the term ID and index of a protocol.Mark,
// and a reader ID.
const (
	markSeparator = "@"
	markFormat    = "%016x-%d-%016x"
)

// AdvanceFeedCheckpoint returns a checkpoint that covers previous, which may be empty, and whatever was read from the
// bucket before the call. It returns previous itself if the bucket has not changed.
//
// It fails with [ErrFeedReplaced] if the bucket's history lacks previous, and with [ErrCursorExpired] if no coordinator
// can tell any more. Only the latest result is sure to be verifiable, so pass that.
func (c *Client) AdvanceFeedCheckpoint(
	ctx context.Context, bucket string, previous FeedCheckpoint,
) (FeedCheckpoint, error) {
	texts, err := parseCellTexts(string(previous), func(text string) error {
		_, err := parseCheckpoint(bucket, FeedCheckpoint(text))
		return err
	})
	if err = cmp.Or(err, validateBucketName(bucket)); err != nil {
		return "", err
	} else if texts.byNumber[0] == "" {
		delete(texts.byNumber, 0)
	}
	feeds, err := c.readCellFeeds(ctx, texts,
		func(ctx context.Context, cell *cellClient, text string, _ int) (cellFeed, error) {
			request, _ := parseCheckpoint(bucket, FeedCheckpoint(text)) // It has been validated.
			request.ChecksHistory = true
			feed, err := cell.readFeed(ctx, request)
			if errors.Is(err, ErrCursorExpired) && request.Mark != nil {
				feed.response, err = cell.verifyExpiredCheckpoint(ctx, request)
			}
			return feed, err
		})
	if err != nil {
		return "", err
	}
	return FeedCheckpoint(newCellTexts(feeds, func(f cellFeed) string {
		end, mark := f.response.Feed.End, f.response.Mark
		switch {
		case f.request.Mark != nil && end.EqualVT(f.request.Position):
			return texts.byNumber[f.number]
		case mark == nil:
			return f.formatPosition(end)
		default:
			return f.formatPosition(end) + markSeparator + fmt.Sprintf(markFormat, mark.TermId, mark.Index, f.request.ReaderId)
		}
	}).format()), nil
}

// verifyExpiredCheckpoint asks every voter, because only those that have seen the checkpoint can verify it.
func (c *cellClient) verifyExpiredCheckpoint(
	ctx context.Context, request *protocol.ReadFeedRequest,
) (*protocol.ReadFeedResponse, error) {
	failure := newErrorf(ErrCursorExpired, "no coordinator remembers the checkpoint of bucket %q", request.Bucket)
	for response, err := range routing.CallEach(ctx, c.router, protocol.MethodReadFeed, request) {
		switch code := protocol.GetCode(err); {
		case err == nil || code == protocol.Code_FEED_REPLACED:
			return response, exportError(err)
		case code != protocol.Code_CURSOR_EXPIRED:
			failure = newErrorf(ErrUnavailable,
				"the checkpoint of bucket %q precedes its feed, and a coordinator that may remember it does not answer: %s",
				request.Bucket, err.Error())
		}
	}
	return nil, failure
}

func parseCheckpoint(bucket string, checkpoint FeedCheckpoint) (*protocol.ReadFeedRequest, error) {
	if checkpoint == "" {
		return &protocol.ReadFeedRequest{Bucket: bucket, ReaderId: rand.Uint64()}, nil
	}
	cursor, mark, hasMark := strings.Cut(string(checkpoint), markSeparator)
	request, err := parseCursor(bucket, Cursor(cursor))
	if err != nil {
		return nil, err
	}
	if request.ReaderId = rand.Uint64(); !hasMark {
		return request, nil
	}
	request.Mark = &protocol.Mark{}
	if _, err := fmt.Sscanf(mark, markFormat, &request.Mark.TermId, &request.Mark.Index, &request.ReaderId); err != nil {
		return nil, newErrorf(ErrInvalidCursor,
			"checkpoint ends with %.80q, expected a term ID, a log index and a reader ID", mark)
	}
	return request, nil
}
