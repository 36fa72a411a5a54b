package notifications

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// notifierTimeout is the silence after which a gateway loses its cursors.
	notifierTimeout = 6 * protocol.NotifierReportInterval
	// claimPeriod is how long a new leader assigns no cursor, so that each gateway can claim those that it serves.
	claimPeriod = 2 * protocol.NotifierReportInterval
	// failureTimeout is how long a gateway may fail to deliver before another one tries, whose network may differ.
	failureTimeout   = 10 * time.Second
	maxNotifierCount = 4096
)

type cursorName struct{ bucket, target string }

// notifier is a gateway that reports to this leader.
type notifier struct {
	name       string
	reportTime time.Time
	// hasFailed means that a cursor was taken from it. Balancing gives it none, because it may reach no target.
	hasFailed bool
	// tests holds the messages for its next reply.
	tests []*protocol.WebhookMessage
}

// assignment is the leader's memory of one cursor.
type assignment struct {
	// owner is nil until the cursor is assigned.
	owner *notifier
	// failureTime is when owner first reported the failure that lasts, or zero.
	failureTime time.Time
	lastError   string
	// proposed is the last checkpoint that was proposed without an error.
	proposed *protocol.NotificationCheckpoint
}

// assignmentTable gives each cursor one gateway. Nothing but the number of duplicates depends on that.
type assignmentTable struct {
	startTime time.Time
	notifiers map[uint64]*notifier
	cursors   map[cursorName]*assignment
}

func newAssignmentTable() *assignmentTable {
	return &assignmentTable{startTime: time.Now(), notifiers: map[uint64]*notifier{}}
}

// recordReport returns the sender, or nil if it has stopped or there are too many.
func (t *assignmentTable) recordReport(report *protocol.NotifierReport) *notifier {
	sender := t.notifiers[report.Id]
	if report.HasStopped || sender == nil && len(t.notifiers) >= maxNotifierCount {
		delete(t.notifiers, report.Id)
		return nil
	}
	if sender == nil {
		sender = &notifier{}
		t.notifiers[report.Id] = sender
	}
	sender.name, sender.reportTime = protocol.TruncateNotifierText(report.Name), time.Now()
	for _, progress := range report.Cursors {
		cursor := t.cursors[cursorName{progress.Bucket, progress.Target}]
		if cursor != nil && (cursor.owner == nil || cursor.owner == sender) {
			cursor.owner = sender
			cursor.recordProgress(progress)
		}
	}
	return sender
}

func (a *assignment) recordProgress(progress *protocol.NotificationProgress) {
	switch {
	case progress.Error != "":
		if a.lastError = protocol.TruncateNotifierText(progress.Error); a.failureTime.IsZero() {
			a.failureTime = time.Now()
		}
	case progress.Checkpoint != nil:
		a.lastError, a.failureTime = "", time.Time{}
	}
}

// setCursors keeps what is known about those of statuses, and forgets all others.
func (t *assignmentTable) setCursors(statuses []*protocol.NotificationStatus) {
	previous := t.cursors
	t.cursors = make(map[cursorName]*assignment, len(statuses))
	for _, status := range statuses {
		name := cursorName{status.Bucket, status.Target}
		if t.cursors[name] = previous[name]; previous[name] == nil {
			t.cursors[name] = &assignment{}
		}
	}
}

// listLiveNotifiers first forgets the silent ones.
func (t *assignmentTable) listLiveNotifiers() []*notifier {
	maps.DeleteFunc(t.notifiers, func(_ uint64, n *notifier) bool { return time.Since(n.reportTime) > notifierTimeout })
	return slices.Collect(maps.Values(t.notifiers))
}

// assignCursors replaces the owners that are gone or failing, and moves at most one further cursor to balance them.
func (t *assignmentTable) assignCursors() {
	live, cursorCounts := t.listLiveNotifiers(), map[*notifier]int{}
	for _, n := range live {
		cursorCounts[n] = 0
	}
	for _, cursor := range t.cursors {
		if _, isLive := cursorCounts[cursor.owner]; isLive {
			cursorCounts[cursor.owner]++
		} else {
			cursor.owner = nil
		}
	}
	if len(live) == 0 || len(t.cursors) == 0 || time.Since(t.startTime) < claimPeriod {
		return
	}
	findLeastLoaded := func() *notifier {
		return slices.MinFunc(live, func(a, b *notifier) int { return cursorCounts[a] - cursorCounts[b] })
	}
	leastLoaded, isBalanced := findLeastLoaded(), false
	for _, cursor := range t.cursors {
		next := leastLoaded
		switch {
		case cursor.owner == nil:
		case !cursor.failureTime.IsZero() && time.Since(cursor.failureTime) > failureTimeout && len(live) > 1:
			offset := 1 + rand.IntN(len(live)-1)
			next, cursor.owner.hasFailed = live[(slices.Index(live, cursor.owner)+offset)%len(live)], true
		case !isBalanced && !leastLoaded.hasFailed && cursorCounts[cursor.owner] > cursorCounts[leastLoaded]+1:
			isBalanced = true
		default:
			continue
		}
		cursorCounts[cursor.owner]--
		cursorCounts[next]++
		cursor.owner, cursor.failureTime, leastLoaded = next, time.Time{}, findLeastLoaded()
	}
}

// listCursorsOf returns NotifierAssignments.Cursors.
func (t *assignmentTable) listCursorsOf(owner *notifier) (cursors []*protocol.NotificationProgress) {
	for name, cursor := range t.cursors {
		if cursor.owner == owner {
			cursors = append(cursors, &protocol.NotificationProgress{Bucket: name.bucket, Target: name.target})
		}
	}
	return cursors
}
