package disk

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetAside durably moves the file or directory at path to newPath, in place of whatever is there.
func SetAside(fs vfs.FS, path, newPath string) error {
	err := CreateDirectory(fs, fs.PathDir(newPath))
	if err == nil {
		err = fs.RemoveAll(newPath)
	}
	if err == nil {
		err = fs.Rename(path, newPath)
	}
	for _, name := range []string{newPath, path} {
		if err == nil {
			err = SyncDirectory(fs, fs.PathDir(name))
		}
	}
	if err != nil {
		return fmt.Errorf("move %s to %s: %w", path, newPath, err)
	}
	return nil
}
