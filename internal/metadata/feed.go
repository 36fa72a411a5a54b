package metadata

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ReadFeed answers request at one applied index. The caller checks and sets the cluster ID.
func (s *Store) ReadFeed(request *protocol.ReadFeedRequest) (*protocol.ReadFeedResponse, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.ReadFeedResponse, error) {
		response, err := r.readFeed(request, &s.feedReaders)
		if err == nil {
			response.ResumeRevision = schema.GetCellState(r).ResumeRevision
			response.UnreadableSlots = schema.GetSlotTable(r).SelectSlots(protocol.SlotPhase.IsReadable).Complement().Encode()
		}
		return response, err
	})
}

func (r *reader) readFeed(request *protocol.ReadFeedRequest, readers *feedReaders) (*protocol.ReadFeedResponse, error) {
	feed := schema.GetFeed(r, request.Bucket)
	switch {
	case feed == nil && r.Get(schema.MakeBucketKey(request.Bucket)) == nil:
		return nil, toError(state.NewBucketNotFound(request.Bucket))
	case feed == nil:
		return nil, protocol.Errorf(protocol.Code_FEED_NOT_FOUND, "bucket %q has no change feed", request.Bucket)
	case request.ChecksHistory:
		return r.checkFeedHistory(feed, request, readers)
	case request.Position == nil:
		return &protocol.ReadFeedResponse{Feed: feed}, nil
	}
	if err := r.checkFeedPosition(feed, request); err != nil {
		return nil, err
	}
	events := r.readEvents(feed, request.Position.Sequence, getPageSize(request.MaxEventCount))
	return &protocol.ReadFeedResponse{Feed: feed, Events: events}, nil
}

// checkFeedHistory fails unless feed has had the position of request, if any. An expired position has no digest
// left, and may belong to a history that a rollback has undone. Its mark can only refute it, because a leader whose
// memory is reverted too keeps its term's ID. It stays expired unless readers has it.
func (r *reader) checkFeedHistory(
	feed *protocol.Feed, request *protocol.ReadFeedRequest, readers *feedReaders,
) (*protocol.ReadFeedResponse, error) {
	var err error
	if request.Position != nil {
		err = r.checkFeedPosition(feed, request)
	}
	if protocol.GetCode(err) == protocol.Code_CURSOR_EXPIRED && request.Mark != nil {
		if !state.HasAppliedMark(r, request.Mark) {
			return nil, protocol.Errorf(protocol.Code_FEED_REPLACED,
				"the cluster was rolled back to before log index %d, at which the feed of bucket %q was read",
				request.Mark.Index, request.Bucket)
		}
		if readers.hasCheckpoint(request.ReaderId, feed.Id, request.Position) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	row := schema.GetState(r)
	if row.TermId == 0 {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "the leader has not logged the ID of its term yet")
	}
	readers.recordCheckpoint(request.ReaderId, feed.Id, request.Position)
	readers.recordCheckpoint(request.ReaderId, feed.Id, feed.End)
	return &protocol.ReadFeedResponse{Feed: feed, Mark: &protocol.Mark{TermId: row.TermId, Index: row.AppliedIndex}}, nil
}

// checkFeedPosition returns an error unless the events of feed continue those that preceded the position of request.
func (r *reader) checkFeedPosition(feed *protocol.Feed, request *protocol.ReadFeedRequest) error {
	position, digest := request.Position, feed.Start.Digest
	switch {
	case request.FeedId != feed.Id:
		return protocol.Errorf(protocol.Code_FEED_REPLACED,
			"cursor belongs to another bucket, or to a feed of bucket %q that was removed", request.Bucket)
	case position.Sequence < feed.Start.Sequence:
		return protocol.Errorf(protocol.Code_CURSOR_EXPIRED,
			"cursor is too old: the feed of bucket %q has discarded the %d events that followed it",
			request.Bucket, feed.Start.Sequence-position.Sequence)
	case position.Sequence > feed.Start.Sequence && position.Sequence <= feed.End.Sequence:
		digest = r.getEvent(feed.Id, position.Sequence).Digest
	}
	if position.Sequence > feed.End.Sequence || position.Digest != digest {
		return protocol.Errorf(protocol.Code_FEED_REPLACED,
			"cursor follows events that the feed of bucket %q never had: the cluster was rolled back, or the cursor altered",
			request.Bucket)
	}
	return nil
}

func (r *reader) getEvent(feedID, sequence uint64) *protocol.FeedEvent {
	event := &protocol.FeedEvent{}
	if !schema.GetRecord(r, schema.MakeEventKey(feedID, sequence), event) {
		r.recordMissingEvent(feedID, sequence)
	}
	return event
}

// readEvents returns a page of the events that follow sequence.
func (r *reader) readEvents(feed *protocol.Feed, sequence uint64, maxCount int) []*protocol.FeedEvent {
	count := min(feed.End.Sequence-sequence, uint64(maxCount))
	rows := r.ScanRange(schema.MakeEventKey(feed.Id, sequence+1), schema.MakeEventKey(feed.Id, sequence+1+count))
	events := make([]*protocol.FeedEvent, 0, count)
	for event := range schema.DecodeRecords[protocol.FeedEvent](r, rows) {
		events = append(events, event)
	}
	if uint64(len(events)) != count {
		r.recordMissingEvent(feed.Id, sequence+1)
	}
	return events
}

func (r *reader) recordMissingEvent(feedID, sequence uint64) {
	r.RecordError(fmt.Errorf("feed %d lacks an event at or after sequence %d", feedID, sequence))
}
