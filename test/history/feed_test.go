package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newFeedRead returns a read that reaches the end of the feed, with an event for each of changes.
func newFeedRead(firstSequence int64, changes ...Operation) Operation {
	read := Operation{Kind: KindWatch, Outcome: OutcomeOK, ReachesFeedEnd: true}
	for index, change := range changes {
		read.Events = append(read.Events, Event{
			Sequence: firstSequence + int64(index), Kind: change.Kind, Key: change.Key, ETag: change.ETag,
			VersionID: change.VersionID,
		})
	}
	return read
}

func TestCheckOfFeed(t *testing.T) {
	putA, putB, remove := newSuccess(KindPut, ":a"), newSuccess(KindPut, ":b"), newSuccess(KindDelete, "")
	put1, put2, remove2 := newSuccess(KindPut, "1:a"), newSuccess(KindPut, "2:b"), newSuccess(KindDeleteVersion, "2")
	unknownA, refusedA := newOperation(KindPut, "a", OutcomeUnknown), newOperation(KindPut, "a", OutcomeRefused)
	read, list, listB := newFeedRead, newVersionListing, newVersionListing("null:b")

	for name, test := range map[string]struct {
		operations []Operation
		expected   string
	}{
		"complete":             {[]Operation{putA, read(1, putA), remove, remove, putB, read(2, remove, putB), listB}, ""},
		"unknown put applied":  {[]Operation{unknownA, putB, read(1, putA, putB), listB}, ""},
		"unknown put did not":  {[]Operation{unknownA, putB, read(1, putB), listB}, ""},
		"expiry":               {[]Operation{expireCurrent, putA, delayUntil(11, read(1, putA, remove)), list()}, ""},
		"gap in the sequence":  {[]Operation{putA, read(1, putA), putB, read(3, putB), listB}, "not have sequence 2"},
		"missing put":          {[]Operation{putA, putB, read(1, putB), listB}, "0 events, expected at least 1"},
		"missing delete":       {[]Operation{putA, remove, read(1, putA), list()}, "replay gives"},
		"missing expiry":       {[]Operation{expireCurrent, putA, delayUntil(11, read(1, putA)), list()}, "replay gives"},
		"missing tags":         {[]Operation{putB, newSuccess(KindTag, ""), read(1, putB), listB}, "expected at least 1"},
		"repeated event":       {[]Operation{putB, read(1, putB, putB), listB}, "only 1 requests"},
		"event of a refusal":   {[]Operation{refusedA, putB, read(1, putA, putB), listB}, "only 0 requests"},
		"delete of absent key": {[]Operation{remove, putB, read(1, remove, putB), listB}, "cannot follow"},
		"wrong order":          {[]Operation{putA, putB, remove, read(1, putB, putA, remove), list()}, "follows a change"},
		"stale read":           {[]Operation{putB, read(1), read(1, putB), listB}, "follows a change or a read"},
		"null version without versioning": {
			[]Operation{putA, newSuccess(KindDeleteVersion, "null"), read(1, putA, remove), list()}, "",
		},
		"previous version becomes current": {
			[]Operation{enable, put1, put2, remove2, read(1, put1, put2, remove2, put1), list("1:a")}, "",
		},
		"previous version has no event": {
			[]Operation{enable, put1, put2, remove2, read(1, put1, put2, remove2, remove), list("1:a")}, "does not report",
		},
	} {
		t.Run(name, func(t *testing.T) {
			enableFeed := Operation{Kind: KindConfigure, EnablesFeed: true, Outcome: OutcomeOK}
			actual := checkSequence(append([]Operation{enableFeed}, test.operations...)...)
			if test.expected == "" {
				require.NoError(t, actual)
			} else {
				require.ErrorIs(t, actual, ErrWrongFeed)
				require.ErrorContains(t, actual, test.expected)
			}
		})
	}
}

func TestCheckOfFeedWithMoves(t *testing.T) {
	enableFeed := Operation{Kind: KindConfigure, EnablesFeed: true, MovesSlots: true, Outcome: OutcomeOK}
	putA, putB, listB := newSuccess(KindPut, ":a"), newSuccess(KindPut, ":b"), newVersionListing("null:b")

	require.NoError(t, checkSequence(enableFeed, putA, newFeedRead(1, putA), putB, newFeedRead(3, putB), listB))
	require.ErrorContains(t, checkSequence(enableFeed, putA, newFeedRead(2, putA), putB, newFeedRead(2, putB), listB),
		"not have sequence 3")
	require.ErrorContains(t, checkSequence(enableFeed, putA, putB, newFeedRead(2, putB), listB), "expected at least 1")
}
