package inject

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// DiskFault is a kind of disk fault.
type DiskFault string

// Values of DiskFault.
const (
	// SlowSync delays each sync by slowSyncDuration, so that a kill is likely to find unsynced writes.
	SlowSync    DiskFault = "slow-sync"
	StalledSync DiskFault = "stalled-sync"
	// StalledKeySync stalls only the sync of a segment to which a replica of StalledKey has been written.
	StalledKeySync DiskFault = "stalled-key-sync"
	FailedSync     DiskFault = "failed-sync"
	// FullDisk fails every creation of a file and every write, except to a volume's segments.
	FullDisk DiskFault = "full-disk"
)

// StalledKey is the object key that triggers StalledKeySync.
const StalledKey = "key-whose-sync-stalls"

const slowSyncDuration = 100 * time.Millisecond

// GetDiskFault returns a fault of the disk of h.
func (h Host) GetDiskFault(kind DiskFault) Fault {
	return h.getFault(string(kind))
}

func (h Host) injectSyncFaults() error {
	if h.GetDiskFault(SlowSync).trigger() {
		time.Sleep(slowSyncDuration)
	}
	h.GetDiskFault(StalledSync).waitUntilStopped(nil)
	if h.GetDiskFault(FailedSync).trigger() {
		return syscall.EIO
	}
	return nil
}

func (h Host) injectFileFaults(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		return h.injectSyncFaults()
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if h.GetDiskFault(FullDisk).trigger() {
			return syscall.ENOSPC
		}
	}
	return nil
}

type faultyFS struct {
	vfs.FS
	base disk.FS
	host Host
}

func (h Host) wrapFS(base disk.FS) disk.FS {
	return faultyFS{FS: errorfs.Wrap(base, errorfs.InjectorFunc(h.injectFileFaults)), base: base, host: h}
}

func (f faultyFS) OpenSparseFile(name string) (disk.SparseFile, error) {
	file, err := f.base.OpenSparseFile(name)
	if err != nil {
		return nil, err
	}
	return &volatileFile{SparseFile: file, host: f.host, dirtyPages: make(map[int64][]byte)}, nil
}

func (f faultyFS) RetainsHoles(path string) bool {
	return f.base.RetainsHoles(path)
}

func (f faultyFS) CountInodes(path string) (totalCount, freeCount uint64, err error) {
	return f.base.CountInodes(path)
}
