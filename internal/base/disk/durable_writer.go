package disk

import "io"

// DurableWriter writes to a SparseFile and syncs with one request, which saves a wake-up of the process and the
// kernel's writeback (journal/durable-writes.md). It bypasses the page cache.
type DurableWriter interface {
	io.Closer
	// TryWrite is SparseFile.WritePages that also makes these pages durable, and nothing else of the file. If it returns
	// false, the caller writes and syncs them itself. An error may be that of the sync, even if IsFull accepts it, so the
	// write must not be repeated (R11).
	TryWrite(offset int64, buffers ...[]byte) (isDurable bool, err error)
}

// OpenDurableWriter returns a writer for file. It declines every write if the system or file has no such request.
func OpenDurableWriter(file SparseFile) DurableWriter {
	if opener, ok := file.(interface{ OpenDurableWriter() (DurableWriter, error) }); ok {
		if writer, err := opener.OpenDurableWriter(); err == nil {
			return writer
		}
	}
	return decliningWriter{}
}

type decliningWriter struct{}

func (decliningWriter) TryWrite(int64, ...[]byte) (bool, error) { return false, nil }
func (decliningWriter) Close() error                            { return nil }
