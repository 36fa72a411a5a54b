package main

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
	"time"

	"github.com/google/renameio/v2"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/base/disk"
)

// maxCursorDelay is how long the saved cursor stays before the last line, while no further read confirms that. The
// event is then saved in a second file, because the cursor of a quiet prefix would expire.
const maxCursorDelay = 5 * time.Second

// cursorWriter prints events, and saves no cursor past a line that a crash could remove from the output's buffers.
type cursorWriter struct {
	path    string
	printer eventPrinter
	// At most one of pipe and file is set.
	pipe *console.Pipe
	file *os.File
	// received follows the lines that the pipe's reader has read, the last at receiveTime. processed lacks that line,
	// because only a further read shows that the reader has finished it.
	received, processed, saved client.Cursor
	receiveTime                time.Time
	// lastEvent is that of the last line, and savedEvent the one in the second file. Either may be nil.
	lastEvent, savedEvent *client.Event
}

// newCursorWriter takes the output to which printer writes.
func newCursorWriter(path string, start client.Cursor, printer eventPrinter, output io.Writer) (*cursorWriter, error) {
	w := &cursorWriter{path: path, printer: printer, received: start}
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
		w.pipe = console.NewPipe(file, info.Mode())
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

func (w *cursorWriter) deliverPage(ctx context.Context, page client.EventPage) error {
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
	if err := w.printer.printPage(ctx, page); err != nil {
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
func (w *cursorWriter) deliverToPipe(ctx context.Context, page client.EventPage) error {
	for _, event := range page.Events {
		if w.printer.isSelected(event) {
			if err := w.printer.printEvent(event); err != nil {
				return err
			}
			if err := w.pipe.WaitUntilEmpty(ctx); err != nil {
				return fmt.Errorf("wait for the reader of standard output: %w", err)
			}
			w.processed, w.receiveTime, w.lastEvent = w.received, time.Now(), &event
		}
		w.received = event.Cursor
	}
	if w.received = page.Cursor; time.Since(w.receiveTime) > maxCursorDelay {
		return w.saveFinalCursor(false)
	}
	if w.savedEvent != nil && w.savedEvent.Sequence == w.lastEvent.Sequence {
		return w.saveState(w.savedEvent)
	}
	return w.saveState(nil)
}

// saveFinalCursor includes the last line that was read. The next run repeats it, unless this one isComplete and its
// reader is still running.
func (w *cursorWriter) saveFinalCursor(isComplete bool) error {
	if w.pipe == nil || w.processed == "" {
		return nil
	}
	if w.processed = w.received; isComplete && w.pipe.HasReader() {
		return w.saveState(nil)
	}
	return w.saveState(cmp.Or(w.lastEvent, w.savedEvent))
}

func (w *cursorWriter) getEventPath() string {
	return w.path + ".last-event"
}

// eventRecord is the content of the second file.
type eventRecord struct {
	Event *client.Event
	// Cursors holds the content of the cursor file before and after its next write.
	Cursors []client.Cursor
}

// loadEvent removes a record that has outlived its cursor file, because it may belong to another feed.
func (w *cursorWriter) loadEvent() error {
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
func (w *cursorWriter) saveState(unconfirmed *client.Event) (err error) {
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

func (w *cursorWriter) saveCursor() error {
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
