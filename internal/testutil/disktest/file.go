package disktest

import (
	"io"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// file implements vfs.File and disk.SparseFile.
type file struct {
	fs       *FS
	name     string
	node     *inode
	position int64
	isClosed bool
}

func (f *file) runOperation(kind OperationKind, action func() error) error {
	return f.fs.runOperation(kind, f.name, func() error {
		if f.isClosed {
			return os.ErrClosed
		}
		return action()
	})
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.isClosed = true
	return nil
}

func (f *file) Read(destination []byte) (int, error) {
	readBytes, err := f.ReadAt(destination, f.position)
	f.position += int64(readBytes)
	if readBytes > 0 {
		return readBytes, nil
	}
	return 0, err
}

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	return f.readPages(destination, offset, func(int64) map[int64]*page { return f.node.pages })
}

// ReadUncached returns the durable pages, and the dirty ones, which the kernel would write first.
func (f *file) ReadUncached(offset int64, buffers ...[]byte) (int, error) {
	content := slices.Concat(buffers...)
	defer func() {
		for _, buffer := range buffers {
			content = content[copy(buffer, content):]
		}
	}()
	return f.readPages(content, offset, func(pageIndex int64) map[int64]*page {
		if _, isDirty := f.node.dirtyPages[pageIndex]; isDirty {
			return f.node.pages
		}
		return f.node.durablePages
	})
}

func (f *file) readPages(
	destination []byte, offset int64, selectPages func(pageIndex int64) map[int64]*page,
) (readBytes int, err error) {
	err = f.runOperation(Read, func() error {
		available := destination[:min(int64(len(destination)), max(f.node.size-offset, 0))]
		for readBytes < len(available) {
			pageIndex, pageOffset := (offset+int64(readBytes))/disk.PageBytes, (offset+int64(readBytes))%disk.PageBytes
			if slices.Contains(f.node.unreadablePages, pageIndex) {
				return syscall.EIO
			}
			readBytes += copy(available[readBytes:], getPage(selectPages(pageIndex), pageIndex)[pageOffset:])
		}
		return nil
	})
	if err == nil && readBytes < len(destination) {
		err = io.EOF
	}
	return readBytes, err
}

func (f *file) Write(data []byte) (int, error) {
	writtenBytes, err := f.WriteAt(data, f.position)
	f.position += int64(writtenBytes)
	return writtenBytes, err
}

func (f *file) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.runOperation(Write, func() error {
		if err := f.allocatePages(offset, int64(len(data))); err != nil {
			return err
		}
		for writtenBytes < len(data) {
			position := offset + int64(writtenBytes)
			content := *f.node.pages[position/disk.PageBytes]
			writtenBytes += copy(content[position%disk.PageBytes:], data[writtenBytes:])
			f.node.setPage(position/disk.PageBytes, &content)
		}
		return nil
	})
	return writtenBytes, err
}

func (f *file) WritePages(offset int64, buffers ...[]byte) error {
	isUnaligned := func(buffer []byte) bool { return len(buffer)%disk.PageBytes != 0 }
	if offset%disk.PageBytes != 0 || slices.ContainsFunc(buffers, isUnaligned) {
		return syscall.EINVAL
	}
	_, err := f.WriteAt(slices.Concat(buffers...), offset)
	return err
}

func (f *file) Allocate(offset, length int64) error {
	return f.runOperation(Allocate, func() error { return f.allocatePages(offset, length) })
}

// allocatePages keeps what it has allocated when the disk fills up, as ext4 does.
func (f *file) allocatePages(offset, length int64) error {
	freeBytes := f.fs.capacityBytes - f.fs.root.sumAllocatedBytes()
	for index := offset / disk.PageBytes; index*disk.PageBytes < offset+length; index++ {
		if f.node.pages[index] == nil {
			if freeBytes -= disk.PageBytes; freeBytes < 0 {
				return syscall.ENOSPC
			}
			f.node.setPage(index, &zeroPage)
		}
		f.node.size = max(f.node.size, min((index+1)*disk.PageBytes, offset+length))
	}
	return nil
}

func (f *file) PunchHole(offset, length int64) error {
	return f.runOperation(Deallocate, func() error {
		if offset%disk.PageBytes != 0 || length%disk.PageBytes != 0 || length <= 0 {
			return syscall.EINVAL
		}
		for pageOffset := offset; pageOffset < min(offset+length, f.node.size); pageOffset += disk.PageBytes {
			f.node.setPage(pageOffset/disk.PageBytes, nil)
		}
		return nil
	})
}

func (f *file) Truncate(size int64) error {
	return f.runOperation(Deallocate, func() error {
		f.node.truncate(size)
		return nil
	})
}

// Sync fails as on Linux: the pages that it did not write stay readable, and no later Sync writes them.
func (f *file) Sync() error {
	return f.runSync(f.node.sync)
}

func (f *file) runSync(syncPages func()) error {
	err := f.runOperation(Sync, func() error {
		syncPages()
		return nil
	})
	if err != nil {
		f.fs.mutex.Lock()
		defer f.fs.mutex.Unlock()
		clear(f.node.dirtyPages)
	}
	return err
}

func (f *file) GetSize() (size, allocatedBytes int64, err error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return f.node.size, f.node.sumAllocatedBytes(), nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	info := fileInfo{name: path.Base(f.name), size: f.node.size, mode: 0o700, node: f.node}
	if f.node.isDirectory() {
		info.mode |= os.ModeDir
	}
	return info, nil
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }

type fileInfo struct {
	name string
	size int64
	mode os.FileMode
	node *inode
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() os.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (i fileInfo) Sys() any             { return i.node }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
