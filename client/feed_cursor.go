package client

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Cursor is a position between two events of one feed. It is opaque text that any Client of the cluster accepts.
type Cursor string

// The cursors with which a new consumer starts.
const (
	// FromNow follows the latest event at the time of the first read.
	FromNow Cursor = "now"
	// FromOldest precedes the oldest event that the feed holds.
	FromOldest Cursor = "oldest"
)

// cursorFormat is that of one cell. It has a format version, the cluster ID, the feed ID, and the sequence and digest
// of a position.
const cursorFormat = "c1-%016x-%x-%d-%08x"

func formatCursor(clusterID protocol.ClusterID, feedID, sequence uint64, digest uint32) Cursor {
	return Cursor(fmt.Sprintf(cursorFormat, uint64(clusterID), feedID, sequence, digest))
}

// parseCursor returns the request for the events that follow cursor. It ignores surrounding white space.
func parseCursor(bucket string, cursor Cursor) (*protocol.ReadFeedRequest, error) {
	text, position := strings.TrimSpace(string(cursor)), &protocol.FeedPosition{}
	request := &protocol.ReadFeedRequest{Bucket: bucket, Position: position}
	_, err := fmt.Sscanf(text, cursorFormat, &request.ClusterId, &request.FeedId, &position.Sequence, &position.Digest)
	if err != nil || formatCursor(request.ClusterId, request.FeedId, position.Sequence, position.Digest) != Cursor(text) {
		return nil, newErrorf(ErrInvalidCursor,
			"cursor is %.80q, expected %q, %q or the cursor of an event, which starts with c1- or c2-",
			text, FromNow, FromOldest)
	}
	return request, nil
}

// A cursor or a checkpoint of several cells consists of cellsHeaderFormat with the resume revision, and for each cell
// cellSeparator, its number, a hyphen and its own text.
const (
	cellsHeaderFormat = "c2-%x"
	cellSeparator     = "."
)

// cellTexts holds a cursor or a checkpoint for each cell.
type cellTexts struct {
	// resumeRevision changes when the cells are reconciled after a loss of changes.
	resumeRevision uint64
	byNumber       map[uint32]string
}

// format returns only the text of cell 0 in a cluster that has never had another.
func (t cellTexts) format() string {
	if len(t.byNumber) == 1 && t.byNumber[0] != "" && t.resumeRevision == 0 {
		return t.byNumber[0]
	}
	text := fmt.Appendf(nil, cellsHeaderFormat, t.resumeRevision)
	for _, number := range slices.Sorted(maps.Keys(t.byNumber)) {
		text = fmt.Appendf(text, "%s%d-%s", cellSeparator, number, t.byNumber[number])
	}
	return string(text)
}

// parseCellTexts is the inverse of format. It ignores surrounding white space, and checks each text with validate.
func parseCellTexts(text string, validate func(string) error) (cellTexts, error) {
	text = strings.TrimSpace(text)
	texts, parts := cellTexts{byNumber: map[uint32]string{}}, strings.Split(text, cellSeparator)
	if _, err := fmt.Sscanf(parts[0], cellsHeaderFormat, &texts.resumeRevision); err != nil || len(parts) == 1 {
		return cellTexts{byNumber: map[uint32]string{0: text}}, validate(text)
	}
	for _, part := range parts[1:] {
		numberText, cellText, _ := strings.Cut(part, "-")
		number, _ := strconv.ParseUint(numberText, 10, 32) // The comparison below finds an error.
		if texts.byNumber[uint32(number)] = cellText; cellText == "" || validate(cellText) != nil {
			return cellTexts{}, newErrorf(ErrInvalidCursor, "cursor has the malformed part %.80q", part)
		}
	}
	if texts.format() != text {
		return cellTexts{}, newErrorf(ErrInvalidCursor, "cursor %.80q does not list its cells in ascending order", text)
	}
	return texts, nil
}
