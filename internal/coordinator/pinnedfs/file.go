package pinnedfs

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// writer is a file that is open for writing. It is not safe for concurrent use, and does not support Read.
type writer struct {
	// File is the file as it was opened.
	vfs.File
	fs  *FS
	pin *pin
	// current is File or its latest copy. Only a restoration changes it.
	current vfs.File
	// offset is where the next Write goes.
	offset     int64
	isManifest bool
}

func (fs *FS) openWriter(name string, open func() (vfs.File, error)) (vfs.File, error) {
	if !fs.isKept(name) {
		return open()
	}
	w := &writer{fs: fs}
	err := fs.changeEntries(func() (err error) {
		defer fs.beginUnlinking(name)()
		if w.File, err = open(); err != nil {
			return err
		}
		if w.pin, err = fs.getOrAddPin(name, w.File); err != nil {
			return errors.Join(err, w.File.Close())
		}
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		w.current, w.pin.writers[w] = w.File, struct{}{}
		return nil
	}, name)
	if err != nil {
		return nil, err
	}
	return w, nil
}

// getOrAddPin keeps the pin of a file that was opened again, which may have other writers.
func (fs *FS) getOrAddPin(name string, opened vfs.File) (*pin, error) {
	info, err := opened.Stat()
	if err != nil {
		return nil, err
	}
	fs.mutex.Lock()
	held := fs.pins[filepath.Clean(name)]
	isSame := held != nil && disk.IsSameFile(held.info, info)
	fs.mutex.Unlock()
	if isSame {
		return held, nil
	}
	return fs.addPin(name)
}

// useCurrent calls function on the current file while no restoration runs.
func useCurrent[Result any](w *writer, function func(vfs.File) (Result, error)) (result Result, err error) {
	err = w.fs.runChange(func() error {
		result, err = function(w.current)
		return err
	})
	return result, err
}

func (w *writer) Write(data []byte) (int, error) {
	return useCurrent(w, func(file vfs.File) (int, error) {
		if w.isManifest {
			return w.appendToManifest(file, data)
		}
		return w.appendData(file, data)
	})
}

func (w *writer) appendData(file vfs.File, data []byte) (count int, err error) {
	if file == w.File {
		count, err = file.Write(data)
	} else {
		count, err = file.WriteAt(data, w.offset)
	}
	w.offset += int64(count)
	return count, err
}

func (w *writer) WriteAt(data []byte, offset int64) (int, error) {
	return useCurrent(w, func(file vfs.File) (int, error) { return file.WriteAt(data, offset) })
}

func (w *writer) Read([]byte) (int, error) {
	return 0, errors.ErrUnsupported
}

func (w *writer) ReadAt(destination []byte, offset int64) (int, error) {
	return useCurrent(w, func(file vfs.File) (int, error) { return file.ReadAt(destination, offset) })
}

func (w *writer) Stat() (vfs.FileInfo, error) {
	return useCurrent(w, vfs.File.Stat)
}

func (w *writer) Preallocate(offset, length int64) error {
	return w.fs.runChange(func() error { return w.current.Preallocate(offset, length) })
}

func (w *writer) Sync() error {
	_, err := w.syncLinked(vfs.File.Sync)
	return err
}

func (w *writer) SyncData() error {
	_, err := w.syncLinked(vfs.File.SyncData)
	return err
}

// SyncDataAndGetSize is SyncData followed by Stat, without the system call of the latter.
func (w *writer) SyncDataAndGetSize() (int64, error) {
	info, err := w.syncLinked(vfs.File.SyncData)
	if err == nil && info == nil {
		info, err = w.Stat()
	}
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (w *writer) SyncTo(length int64) (isFullSync bool, err error) {
	// A full sync would have to check the link, so none is reported.
	_, err = useCurrent(w, func(file vfs.File) (bool, error) { return file.SyncTo(length) })
	return false, err
}

// syncLinked checks the link after the sync, so that what it confirms was at the file's path while it was durable. Its
// result is that of statAndRestore.
func (w *writer) syncLinked(sync func(vfs.File) error) (vfs.FileInfo, error) {
	if err := w.fs.runChange(func() error { return sync(w.current) }); err != nil {
		return nil, err
	}
	w.fs.mutex.Lock()
	path := w.pin.path
	w.fs.mutex.Unlock()
	if path == "" {
		return nil, nil
	}
	return w.fs.statAndRestore(path)
}

func (w *writer) Close() error {
	return w.fs.runChange(func() error {
		w.fs.mutex.Lock()
		delete(w.pin.writers, w)
		w.fs.mutex.Unlock()
		return errors.Join(w.closeCopy(), w.File.Close())
	})
}

func (w *writer) closeCopy() error {
	if w.current == w.File {
		return nil
	}
	return w.current.Close()
}

// directory is an open directory, which a restoration may replace.
type directory struct {
	vfs.File
	fs            *FS
	path          string
	restoredCount uint64
}

func (d *directory) Sync() error {
	if err := errors.Join(d.File.Sync(), d.fs.restoreIfUnlinked(d.path)); err != nil {
		return err
	}
	if d.fs.GetRestoredCount() == d.restoredCount {
		return nil
	}
	if err := disk.SyncDirectory(d.fs.FS, d.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
