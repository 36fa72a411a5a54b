package disktest

import (
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// durableWriter syncs only the pages that it writes. An injector sees a Write and a Sync.
type durableWriter struct {
	*file
}

// OpenDurableWriter serves disk.OpenDurableWriter.
func (f *file) OpenDurableWriter() (disk.DurableWriter, error) {
	return durableWriter{&file{fs: f.fs, name: f.name, node: f.node}}, nil
}

func (w durableWriter) TryWrite(offset int64, buffers ...[]byte) (isDurable bool, err error) {
	content := slices.Concat(buffers...)
	if err := w.WritePages(offset, content); err != nil {
		return false, err
	}
	err = w.runSync(func() { w.node.syncRange(offset, offset+int64(len(content))) })
	return err == nil, err
}

func (n *inode) syncRange(startOffset, endOffset int64) {
	for index := startOffset / disk.PageBytes; index*disk.PageBytes < endOffset; index++ {
		setOrDelete(n.durablePages, index, n.pages[index])
		delete(n.dirtyPages, index)
	}
	n.durableSize = max(n.durableSize, min(endOffset, n.size))
}
