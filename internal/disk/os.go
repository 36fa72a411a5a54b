package disk

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OS is the operating system's file system.
var OS FS = osFS{FS: vfs.Default}

type osFS struct {
	vfs.FS
}

func (osFS) OpenSparseFile(name string) (SparseFile, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{File: file}, nil
}

type osFile struct {
	*os.File
}

// invokeSystemCall runs call on the file's descriptor, and again if a signal interrupts it.
func (f osFile) invokeSystemCall(name string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, syscall.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err = errors.Join(err, callErr); err != nil {
		return &os.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
