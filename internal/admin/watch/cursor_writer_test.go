package watch

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

// keyRecorder is a Printer for an output that is no pipe.
type keyRecorder struct {
	Printer
	keys []string
}

func (r *keyRecorder) PrintPage(_ context.Context, page client.EventPage) error {
	for _, event := range page.Events {
		r.keys = append(r.keys, event.Object.Key)
	}
	return nil
}

func TestUnconfirmedEventIsRepeatedOnlyAtItsOwnCursor(t *testing.T) {
	for start, isRepeated := range map[client.Cursor]bool{"second": true, "third": true, "another feed": false} {
		printer, path := &keyRecorder{}, filepath.Join(t.TempDir(), "cursor")
		previous, event := &CursorWriter{path: path}, &client.Event{Object: client.ObjectInfo{Key: "avatar.jpg"}}
		for _, previous.processed = range []client.Cursor{"first", "second", "third"} {
			require.NoError(t, previous.saveState(event))
		}

		require.NoError(t, writeSyncedFile(path, []byte(start)))
		next, err := NewCursorWriter(path, start, printer, io.Discard)
		require.NoError(t, err)
		require.NoError(t, next.DeliverPage(t.Context(), client.EventPage{StartCursor: start, Cursor: start}))
		require.Equal(t, isRepeated, slices.Contains(printer.keys, "avatar.jpg"), start)
	}
}
