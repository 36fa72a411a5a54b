package state

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// A cursor passes an event for its target in two ways only (R35): advanceNotificationCursor follows the target's
// acknowledgement, and passDiscardedEvent records the event in the loss that the next batch reports.

// updateCursors gives the feed of b one cursor for each target of its rules. A new cursor starts at the feed's end.
func (m *Machine) updateCursors(b *bucket) {
	var cursors []*protocol.NotificationCursor
	for _, target := range protocol.ListRuleTargets(b.Description.Notifications.GetRules()) {
		cursor := b.feed.FindCursor(target)
		if cursor == nil {
			cursor = &protocol.NotificationCursor{Target: target, Id: m.allocateID(), Sequence: b.feed.End.Sequence}
			m.RaiseSequencerEpoch(m.unixMillis) // The feed may have replaced one with higher sequence numbers.
		}
		cursors = append(cursors, cursor)
	}
	if !slices.Equal(cursors, b.feed.Cursors) {
		m.buckets.changeFeed(b).Cursors = cursors
	}
}

// IsCheckpointValid reports whether delivery for cursor, which belongs to f, may continue at checkpoint. Every event
// that f has discarded precedes a valid checkpoint, so the target has received it or a record of its loss.
func IsCheckpointValid(
	r schema.Reader, f *protocol.Feed, cursor *protocol.NotificationCursor, checkpoint *protocol.NotificationCheckpoint,
) bool {
	sequence := checkpoint.GetPosition().GetSequence()
	return checkpoint.GetCursorId() == cursor.Id && cursor.Sequence <= sequence && sequence <= f.End.Sequence &&
		checkpoint.Position.EqualVT(GetFeedPosition(r, f, sequence))
}

// GetFeedPosition requires a sequence from the start to the end of f.
func GetFeedPosition(r schema.Reader, f *protocol.Feed, sequence uint64) *protocol.FeedPosition {
	event := &protocol.FeedEvent{Digest: f.Start.Digest}
	if sequence > f.Start.Sequence {
		event.Digest = 0
		schema.GetRecord(r, schema.MakeEventKey(f.Id, sequence), event)
	}
	return &protocol.FeedPosition{Sequence: sequence, Digest: event.Digest}
}

func validateCursorAdvance(advance *protocol.AdvanceNotificationCursors) error {
	return validateRange("number of cursors", len(advance.Cursors), 0, protocol.MaxNotificationCursorCount)
}

func (m *Machine) advanceNotificationCursors(advance *protocol.AdvanceNotificationCursors) *protocol.Outcome {
	for _, progress := range advance.Cursors {
		if b := m.buckets.byName[progress.GetBucket()]; b != nil && b.feed != nil {
			m.advanceNotificationCursor(b, progress)
		}
	}
	return &protocol.Outcome{}
}

func (m *Machine) advanceNotificationCursor(b *bucket, progress *protocol.NotificationProgress) {
	cursor := b.feed.FindCursor(progress.Target)
	if cursor != nil && IsCheckpointValid(m.batch, b.feed.Feed, cursor, progress.Checkpoint) {
		m.buckets.changeFeed(b)
		cursor.Sequence, cursor.Loss = progress.Checkpoint.Position.Sequence, nil
	}
}

// passDiscardedEvent moves the cursors that precede event, which f has just discarded.
func (f *feed) passDiscardedEvent(event *protocol.FeedEvent) {
	for _, cursor := range f.Cursors {
		if cursor.Sequence >= f.Start.Sequence {
			continue
		}
		if cursor.Sequence = f.Start.Sequence; event.Notification.FindRule(cursor.Target) != nil {
			if cursor.Loss == nil {
				cursor.Loss = &protocol.EventLoss{FirstUnixMs: event.UnixMs}
			}
			cursor.Loss.EventCount++
			cursor.Loss.LastUnixMs = max(cursor.Loss.LastUnixMs, event.UnixMs)
		}
	}
}

// reportLostHistory makes every target learn that changes may have been undone, including ones that it has received.
func (m *Machine) reportLostHistory() {
	if m.state.ClusterVersion < protocol.ClusterVersion3 {
		return
	}
	m.RaiseSequencerEpoch(m.unixMillis)
	for _, b := range m.listBucketsWithFeeds() {
		for _, cursor := range m.buckets.changeFeed(b).Cursors {
			cursor.Id = m.allocateID()
			cursor.Loss = &protocol.EventLoss{
				EventCount: cursor.Loss.GetEventCount(), IsHistoryLost: true,
				LastUnixMs: max(int64(m.state.SequencerEpoch), m.unixMillis), // The first entry of a restore has no date.
			}
		}
	}
}

// RaiseSequencerEpoch gives later events greater sequencers than those of any history that ended before unixMillis.
// With a cell list, the settings revision does that instead. Outside a command, it is only for a store that belongs to
// no group.
func (m *Machine) RaiseSequencerEpoch(unixMillis int64) {
	if !m.cells.HasCellList() && m.state.ClusterVersion >= protocol.ClusterVersion3 {
		m.state.SequencerEpoch = max(m.state.SequencerEpoch+1, uint64(max(unixMillis, 0)))
	}
}

// getSequencerEpoch returns EventNotification.Epoch for a change of name.
func (m *Machine) getSequencerEpoch(name ObjectName) uint64 {
	if !m.cells.HasCellList() {
		return m.state.SequencerEpoch
	}
	return m.slots.row.FindRange(slot.Compute(name.Bucket, name.Key)).GetEpoch()
}
