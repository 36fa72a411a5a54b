package metadata

import (
	"time"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// NotificationPage holds consecutive events of a feed, for any target.
type NotificationPage struct {
	// Target has its secret.
	Target *protocol.NotificationTarget
	// Loss, unless nil, must be reported before the cursor may reach Start.
	Loss *protocol.EventLoss
	// Start precedes Events.
	Start       *protocol.NotificationCheckpoint
	Events      []*protocol.FeedEvent
	EndSequence uint64
}

// ReadNotifications returns the page that request asks for, at one applied index.
func (s *Store) ReadNotifications(request *protocol.ReadNotificationsRequest) (*NotificationPage, error) {
	return readStore(s, func(_ *database, r *reader) (*NotificationPage, error) {
		feed, target := schema.GetFeed(r, request.Bucket), schema.GetTarget(r, request.Target)
		cursor := feed.FindCursor(request.Target)
		if cursor == nil || !target.PermitsBucket(request.Bucket) {
			return nil, protocol.Errorf(protocol.Code_FEED_NOT_FOUND, "bucket %.64q sends no notifications to target %.64q",
				request.Bucket, request.Target)
		}
		page := &NotificationPage{Target: target, Start: request.Checkpoint, EndSequence: feed.End.Sequence}
		if !state.IsCheckpointValid(r, feed, cursor, request.Checkpoint) {
			page.Loss, page.Start = cursor.Loss, &protocol.NotificationCheckpoint{
				CursorId: cursor.Id, Position: state.GetFeedPosition(r, feed, cursor.Sequence),
			}
		}
		page.Events = r.readEvents(feed, page.Start.Position.Sequence, protocol.MaxBatchRecordCount)
		return page, nil
	})
}

// ListNotificationCursors describes the backlog of each cursor at now, in order of bucket and target.
func (s *Store) ListNotificationCursors(now time.Time) ([]*protocol.NotificationStatus, error) {
	return readStore(s, func(_ *database, r *reader) (statuses []*protocol.NotificationStatus, _ error) {
		var bucketNames []string
		var feeds []*protocol.Feed
		for key, value := range schema.ScanPrefix(r, schema.NewKey(schema.TableFeed)) {
			if feed := new(protocol.Feed); schema.CheckRow(r, key, feed.UnmarshalVT(value)) && len(feed.Cursors) > 0 {
				bucketNames, feeds = append(bucketNames, string(key[1:])), append(feeds, feed)
			}
		}
		for index, feed := range feeds {
			for _, cursor := range feed.Cursors {
				status := r.describeBacklog(feed, cursor, now)
				status.Bucket = bucketNames[index]
				statuses = append(statuses, status)
			}
		}
		return statuses, nil
	})
}

func (r *reader) describeBacklog(
	feed *protocol.Feed, cursor *protocol.NotificationCursor, now time.Time,
) *protocol.NotificationStatus {
	status := &protocol.NotificationStatus{
		Target: cursor.Target, BacklogCount: feed.End.Sequence - cursor.Sequence, Loss: cursor.Loss,
	}
	if status.BacklogCount > 0 {
		status.LagMillis = max(now.UnixMilli()-r.getEvent(feed.Id, cursor.Sequence+1).UnixMs, 0)
		meanEventBytes := float64(feed.GetBytes()) / float64(feed.End.Sequence-feed.Start.Sequence)
		status.BacklogRatio = max(float64(status.BacklogCount)*meanEventBytes/float64(feed.MaxBytes),
			float64(status.LagMillis)/1000/float64(feed.RetentionSeconds))
	}
	if loss := cursor.Loss; loss.GetIsHistoryLost() {
		status.LagMillis = max(status.LagMillis, now.UnixMilli()-loss.LastUnixMs)
	} else if loss != nil {
		status.LagMillis = max(status.LagMillis, now.UnixMilli()-loss.FirstUnixMs)
	}
	return status
}

// ListNotificationTargets returns the targets in order of name, with their secrets.
func (s *Store) ListNotificationTargets() ([]*protocol.NotificationTarget, error) {
	return readStore(s, func(_ *database, r *reader) ([]*protocol.NotificationTarget, error) {
		return schema.ListTargets(r), nil
	})
}

// GetNotificationTarget returns the target with its secret, or fails with Code_TARGET_NOT_FOUND.
func (s *Store) GetNotificationTarget(name string) (*protocol.NotificationTarget, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.NotificationTarget, error) {
		if target := schema.GetTarget(r, name); target != nil {
			return target, nil
		}
		return nil, toError(state.NewTargetNotFound(name))
	})
}
