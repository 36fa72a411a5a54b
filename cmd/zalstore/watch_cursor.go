package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/base/disk"
)

// processingTimeout is the time after which a reader that is still running is taken to have processed its last line.
// Without it, the saved cursor of a quiet prefix would expire.
const processingTimeout = 5 * time.Second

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
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		w.pipe = console.NewPipe(file, info.Mode())
	}
	return w, nil
}

func (w *cursorWriter) deliverPage(ctx context.Context, page client.EventPage) error {
	if w.processed == "" {
		// The first page has shown that the start is valid.
		if w.processed = w.received; len(page.Events) == 0 {
			w.processed = page.Cursor
		}
		if err := w.saveCursor(); err != nil {
			return err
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
	return w.saveCursor()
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
			w.processed, w.receiveTime = w.received, time.Now()
		}
		w.received = event.Cursor
	}
	if w.received = page.Cursor; time.Since(w.receiveTime) > processingTimeout {
		return w.saveFinalCursor()
	}
	return w.saveCursor()
}

// saveFinalCursor includes the last line that was read, unless the reader has ended, perhaps because of it.
func (w *cursorWriter) saveFinalCursor() error {
	if w.pipe != nil && w.processed != "" && w.pipe.HasReader() {
		w.processed = w.received
	}
	return w.saveCursor()
}

func (w *cursorWriter) saveCursor() error {
	if w.processed == w.saved {
		return nil
	}
	err := renameio.WriteFile(w.path, []byte(w.processed+"\n"), 0o666, renameio.WithTempDir(filepath.Dir(w.path)))
	if err == nil && w.saved == "" {
		// A lost rename otherwise only repeats events, but a run without the file would start at --from.
		err = disk.SyncDirectory(disk.OS, filepath.Dir(w.path))
	}
	if err != nil {
		return fmt.Errorf("write --cursor-file: %w", err)
	}
	w.saved = w.processed
	return nil
}
