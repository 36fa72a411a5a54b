package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// cellFeed is one cell's answer to a read of a feed.
type cellFeed struct {
	number   uint32
	request  *protocol.ReadFeedRequest
	response *protocol.ReadFeedResponse
}

// cellFeedReader reads the feed of a cell, which is one of cellCount. text is that cell's part of a cursor or a
// checkpoint, or "".
type cellFeedReader func(ctx context.Context, cell *cellClient, text string, cellCount int) (cellFeed, error)

// readCellFeeds calls read for every cell, until the answers cover each slot once and belong to one feed. They are in
// ascending cell number. previous may have no text.
func (c *Client) readCellFeeds(ctx context.Context, previous cellTexts, read cellFeedReader) ([]cellFeed, error) {
	for waiter := c.cells.NewWaiter(); ; {
		current := c.cells.GetMap()
		feeds := make([]cellFeed, len(current.Cells))
		group, groupContext := errgroup.WithContext(ctx)
		for index, cell := range current.Cells {
			group.Go(func() (err error) {
				feeds[index], err = read(groupContext, cell.State, previous.byNumber[cell.Number], len(feeds))
				feeds[index].number = cell.Number
				return err
			})
		}
		err := group.Wait()
		// A new client learns its cells, and the number of the first, only during the call.
		if latest := c.cells.GetMap(); !hasSameCells(current, latest) && ctx.Err() == nil {
			continue
		} else if err != nil {
			return nil, err
		}
		mismatch := compareCellFeeds(feeds)
		if mismatch == nil {
			return feeds, checkContinuity(previous, feeds)
		}
		if err := waiter.Wait(ctx, current, mismatch); err != nil {
			return nil, exportError(protocol.WithCode(protocol.Code_UNAVAILABLE, err))
		}
	}
}

func hasSameCells(left, right *cellMap) bool {
	return slices.EqualFunc(left.Cells, right.Cells, func(left, right routing.Cell[*cellClient]) bool {
		return left.State == right.State && left.Number == right.Number
	})
}

// compareCellFeeds returns an error if the answers are from before and after a hand-over or a change of the feed,
// or if a cell is missing from them.
func compareCellFeeds(feeds []cellFeed) error {
	var unreadableSlots [][]byte
	for _, feed := range feeds {
		first, other := feeds[0].response, feed.response
		if other.ResumeRevision != first.ResumeRevision || other.Feed.GetSharedID() != first.Feed.GetSharedID() {
			return errors.New("the cells have answered for different feeds")
		}
		// A cell that has taken back all slots covers them alone, but the earlier events of its keys are in another.
		for _, barrier := range other.Feed.GetEndBarriers() {
			if !slices.ContainsFunc(feeds, func(source cellFeed) bool { return source.number == barrier.Cell }) {
				return fmt.Errorf("the feed of cell %d continues that of the unknown cell %d", feed.number, barrier.Cell)
			}
		}
		unreadableSlots = append(unreadableSlots, other.UnreadableSlots)
	}
	return checkCoverage(unreadableSlots)
}

// checkContinuity returns an error unless feeds continue the history that previous names.
func checkContinuity(previous cellTexts, feeds []cellFeed) error {
	namedCount := 0
	for _, feed := range feeds {
		if previous.byNumber[feed.number] != "" {
			namedCount++
		}
	}
	if len(previous.byNumber) > 0 &&
		(previous.resumeRevision != feeds[0].response.ResumeRevision || namedCount < len(previous.byNumber)) {
		return newErrorf(ErrFeedReplaced, "cursor belongs to another cluster, or precedes a restore or the loss of a cell")
	}
	return nil
}

// newCellTexts returns the result of getText for each of feeds.
func newCellTexts(feeds []cellFeed, getText func(cellFeed) string) cellTexts {
	texts := cellTexts{resumeRevision: feeds[0].response.ResumeRevision, byNumber: map[uint32]string{}}
	for _, feed := range feeds {
		texts.byNumber[feed.number] = getText(feed)
	}
	return texts
}

// readFeed needs no admission, because a consumer has one read in progress.
func (c *cellClient) readFeed(ctx context.Context, request *protocol.ReadFeedRequest) (cellFeed, error) {
	request.SupportedVersion = protocol.SupportedClusterVersion
	response, err := routing.CallAny(ctx, c.router, protocol.MethodReadFeed, request)
	return cellFeed{request: request, response: response}, exportError(protocol.WithoutEffect(err))
}

// formatPosition returns the cursor of position within the cell.
func (f cellFeed) formatPosition(position *protocol.FeedPosition) string {
	return string(formatCursor(f.response.ClusterId, f.response.Feed.Id, position.Sequence, position.Digest))
}

// takeNextEvent removes the earliest event that no barrier holds back from feeds, advances the position of its cell's
// request, and returns that cell. It returns nil if there is none.
func takeNextEvent(feeds []cellFeed) (*protocol.FeedEvent, *cellFeed) {
	var earliest *cellFeed
	for index := range feeds {
		if events := feeds[index].response.Events; len(events) > 0 && isPassable(events[0], feeds) &&
			(earliest == nil || events[0].UnixMs < earliest.response.Events[0].UnixMs) {
			earliest = &feeds[index]
		}
	}
	if earliest == nil {
		return nil, nil
	}
	event, position := earliest.response.Events[0], earliest.request.Position
	earliest.response.Events = earliest.response.Events[1:]
	position.Sequence, position.Digest = position.Sequence+1, event.Digest
	return event, earliest
}

// isPassable reports whether the events that precede event have been taken from feeds.
func isPassable(event *protocol.FeedEvent, feeds []cellFeed) bool {
	return !slices.ContainsFunc(event.Barriers, func(barrier *protocol.FeedBarrier) bool {
		return !slices.ContainsFunc(feeds, func(feed cellFeed) bool {
			return feed.number == barrier.Cell && feed.request.Position.Sequence >= barrier.Position.GetSequence()
		})
	})
}

// skipOrphanedEvents advances the start of each feed past the events that precede a discarded barrier. They could
// otherwise follow newer events of their keys.
func skipOrphanedEvents(feeds []cellFeed) {
	for _, destination := range feeds {
		for _, barrier := range destination.response.Feed.StartBarriers {
			for _, source := range feeds {
				feed := source.response.Feed
				if source.number == barrier.Cell && barrier.Position.GetSequence() > feed.Start.Sequence {
					feed.Start = barrier.Position
				}
			}
		}
	}
}
