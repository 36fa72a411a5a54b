// Package watch delivers a feed's events to an output, and keeps a cursor file that omits none of them after a crash.
package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disk"
)

// maxCursorDelay is how long the saved cursor stays before the last line, while no further read confirms that. The
// event is then saved in a second file, because the cursor of a quiet prefix would expire.
const maxCursorDelay = 5 * time.Second

// Printer writes one line for each selected event. The lines have been written when its methods return.
type Printer interface {
	IsSelected(client.Event) bool
	PrintEvent(client.Event) error
	// PrintPage omits the events that are not selected.
	PrintPage(context.Context, client.EventPage) error
}

// ReadCursorFile returns fallback if path is empty or names no file.
func ReadCursorFile(path string, fallback client.Cursor) (client.Cursor, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fallback, nil
	}
	return client.Cursor(strings.TrimSpace(string(content))), err
}

// CursorWriter prints events, and saves no cursor past a line that a crash could remove from the output's buffers.
type CursorWriter struct {
	path    string
	printer Printer
	// At most one of pipe and file is set.
	pipe *pipe
	file *os.File
	// received follows the lines that the pipe's reader has read, the last at receiveTime. processed lacks that line,
	// because only a further read shows that the reader has finished it.
	received, processed, saved client.Cursor
	receiveTime                time.Time
	// lastEvent is that of the last line, and savedEvent the one in the second file. Either may be nil.
	lastEvent, savedEvent *client.Event
}

// NewCursorWriter takes the output to which printer writes.
func NewCursorWriter(path string, start client.Cursor, printer Printer, output io.Writer) (*CursorWriter, error) {
	w := &CursorWriter{path: path, printer: printer, received: start}
	file, isFile := output.(*os.File)
	if !isFile {
		return w, nil
	}
	switch info, err := file.Stat(); {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		w.file = file
		return w, terminateLastLine(file, info.Size())
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		w.pipe = newPipe(file, info.Mode())
	}
	return w, nil
}

// terminateLastLine adds the line feed that a partial write of an earlier run has omitted, so that the repeated event
// has its own line. It leaves a file that it cannot read unchanged.
func terminateLastLine(file *os.File, sizeBytes int64) (err error) {
	lastByte := []byte{'\n'}
	// A shell opens file only for writing.
	if reader, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil {
		defer reader.Close()
		_, _ = reader.ReadAt(lastByte, sizeBytes-1) // It also fails for an empty file.
	}
	if lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// DeliverPage prints page, and saves the cursor. The first call begins with the line that the previous run has left
// unconfirmed.
func (w *CursorWriter) DeliverPage(ctx context.Context, page client.EventPage) error {
	if w.processed == "" {
		// The first page has shown that the start is valid.
		if err := w.loadEvent(); err != nil {
			return err
		}
		w.received, w.processed = page.StartCursor, page.StartCursor
		if err := w.saveState(w.savedEvent); err != nil {
			return err
		}
		if w.savedEvent != nil {
			page.Events = slices.Insert(page.Events, 0, *w.savedEvent)
			page.Events[0].Cursor = w.processed
		}
	}
	if w.pipe != nil {
		return w.deliverToPipe(ctx, page)
	}
	if err := w.printer.PrintPage(ctx, page); err != nil {
		return err
	}
	if w.file != nil && len(page.Events) > 0 {
		if err := w.file.Sync(); err != nil {
			return err
		}
	}
	w.processed = page.Cursor
	return w.saveState(nil)
}

// deliverToPipe writes one line at a time, so that none waits in a buffer of the reader either.
func (w *CursorWriter) deliverToPipe(ctx context.Context, page client.EventPage) error {
	for _, event := range page.Events {
		if w.printer.IsSelected(event) {
			if err := w.printer.PrintEvent(event); err != nil {
				return err
			}
			if err := w.pipe.waitUntilEmpty(ctx); err != nil {
				return fmt.Errorf("wait for the reader of standard output: %w", err)
			}
			w.processed, w.receiveTime, w.lastEvent = w.received, time.Now(), &event
		}
		w.received = event.Cursor
	}
	if w.received = page.Cursor; time.Since(w.receiveTime) > maxCursorDelay {
		return w.SaveFinalCursor()
	}
	if w.savedEvent != nil && w.savedEvent.Sequence == w.lastEvent.Sequence && w.savedEvent.Cell == w.lastEvent.Cell {
		return w.saveState(w.savedEvent)
	}
	return w.saveState(nil)
}

// SaveFinalCursor includes the last line that was read from a pipe. The next run repeats it, because a reader that has
// failed on that line cannot be told from one that has processed it.
func (w *CursorWriter) SaveFinalCursor() error {
	if w.pipe == nil || w.processed == "" {
		return nil
	}
	w.processed = w.received
	return w.saveState(cmp.Or(w.lastEvent, w.savedEvent))
}

func (w *CursorWriter) getEventPath() string {
	return w.path + ".last-event"
}

// eventRecord is the content of the second file.
type eventRecord struct {
	Event *client.Event
	// Cursors holds the content of the cursor file before and after its next write.
	Cursors []client.Cursor
}

// loadEvent removes a record that has outlived its cursor file, because it may belong to another feed.
func (w *CursorWriter) loadEvent() error {
	var record eventRecord
	content, err := os.ReadFile(w.getEventPath())
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", w.getEventPath(), err)
	}
	if _, err := os.Stat(w.path); errors.Is(err, fs.ErrNotExist) || !slices.Contains(record.Cursors, w.received) {
		return os.RemoveAll(w.getEventPath())
	}
	w.savedEvent, w.saved = record.Event, w.received
	return nil
}

// saveState saves the cursor, after the event that the next run must repeat, which may be nil.
func (w *CursorWriter) saveState(unconfirmed *client.Event) (err error) {
	if unconfirmed == nil && w.savedEvent != nil {
		err = os.RemoveAll(w.getEventPath())
	} else if unconfirmed != w.savedEvent || unconfirmed != nil && w.processed != w.saved {
		record := eventRecord{Event: unconfirmed, Cursors: []client.Cursor{w.saved, w.processed}}
		content, _ := json.Marshal(record) // Every field can be encoded.
		err = writeSyncedFile(w.getEventPath(), content)
	}
	if err != nil {
		return err
	}
	w.savedEvent = unconfirmed
	return w.saveCursor()
}

func (w *CursorWriter) saveCursor() error {
	if w.processed == w.saved {
		return nil
	}
	if err := writeSyncedFile(w.path, []byte(w.processed+"\n")); err != nil {
		return fmt.Errorf("write --cursor-file: %w", err)
	}
	w.saved = w.processed
	return nil
}

func writeSyncedFile(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o666, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return disk.SyncDirectory(disk.OS, filepath.Dir(path))
}
