package metadata

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// runCursorStep prints the backlog of each cursor. An argument such as "advance a" first logs the checkpoint that
// follows the next event of that target. "wrong-digest a" and "wrong-id a" log an invalid one.
func (s *script) runCursorStep(text string) string {
	if verb, target, hasTarget := strings.Cut(text, " "); hasTarget {
		page, err := s.ReadNotifications(&protocol.ReadNotificationsRequest{Bucket: "photos", Target: target})
		require.NoError(s.t, err)
		checkpoint := page.Start
		checkpoint.Position.Sequence, checkpoint.Position.Digest = checkpoint.Position.Sequence+1, page.Events[0].Digest
		switch verb {
		case "wrong-digest":
			checkpoint.Position.Digest++
		case "wrong-id":
			checkpoint.CursorId++
		}
		s.mustSucceed(s.apply(&protocol.Command{Operation: &protocol.Command_AdvanceNotificationCursors{
			AdvanceNotificationCursors: &protocol.AdvanceNotificationCursors{
				Cursors: []*protocol.NotificationProgress{{Bucket: "photos", Target: target, Checkpoint: checkpoint}},
			},
		}}))
	}
	statuses, err := s.ListNotificationCursors(time.Time{})
	require.NoError(s.t, err)
	var items []string
	for _, status := range statuses {
		items = append(items, fmt.Sprintf("%s: %d waiting, %d lost", status.Target, status.BacklogCount,
			status.Loss.GetEventCount()))
	}
	return fmt.Sprintf("%q", items)
}
