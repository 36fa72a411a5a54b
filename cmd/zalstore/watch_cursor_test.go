package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

func TestUnconfirmedEventIsRepeatedOnlyAtItsOwnCursor(t *testing.T) {
	for start, isRepeated := range map[client.Cursor]bool{"second": true, "third": true, "another feed": false} {
		var output strings.Builder
		command, path := &cobra.Command{}, filepath.Join(t.TempDir(), "cursor")
		command.SetOut(&output)
		printer := eventPrinter{output: console.AddJSONFlag(command)}
		previous, event := &cursorWriter{path: path}, &client.Event{Object: client.ObjectInfo{Key: "avatar.jpg"}}
		for _, previous.processed = range []client.Cursor{"first", "second", "third"} {
			require.NoError(t, previous.saveState(event))
		}

		require.NoError(t, writeSyncedFile(path, []byte(start)))
		next, err := newCursorWriter(path, start, printer, &output)
		require.NoError(t, err)
		require.NoError(t, next.deliverPage(t.Context(), client.EventPage{StartCursor: start, Cursor: start}))
		require.Equal(t, isRepeated, strings.Contains(output.String(), "avatar.jpg"), start)
	}
}
