package transfer

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const writebackBytes = 8 << 20

// writebackWriter starts the disk's writes during a download, so that the final sync does not wait for the whole file.
type writebackWriter struct {
	file                         *os.File
	writtenBytes, submittedBytes int64
}

func newWritebackWriter(file *os.File) io.Writer {
	return &writebackWriter{file: file}
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.writtenBytes += int64(count); w.writtenBytes-w.submittedBytes >= writebackBytes {
		// The final sync reports any failure, because a call without a WAIT flag does not consume the file's error.
		_ = unix.SyncFileRange(int(w.file.Fd()), w.submittedBytes, w.writtenBytes-w.submittedBytes,
			unix.SYNC_FILE_RANGE_WRITE)
		w.submittedBytes = w.writtenBytes
	}
	return count, err
}
