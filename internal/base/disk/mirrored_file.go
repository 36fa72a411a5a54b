package disk

import (
	"bytes"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MirrorSuffix ends the name of the second copy of a state file whose content cannot be derived from anything else.
const MirrorSuffix = ".copy"

// WriteMirroredFile is WriteStateFile for path and then for its second copy.
func WriteMirroredFile(fs vfs.FS, path string, formatVersion uint32, content []byte) error {
	if err := WriteStateFile(fs, path, formatVersion, content); err != nil {
		return err
	}
	return WriteStateFile(fs, path+MirrorSuffix, formatVersion, content)
}

// ReadMirroredFile returns the content of each intact copy, that of path first. Without one, the error wraps ErrCorrupt
// if either is damaged, and otherwise os.ErrNotExist.
func ReadMirroredFile(fs vfs.FS, path string, formatVersion uint32) (contents [][]byte, err error) {
	for _, copyPath := range []string{path, path + MirrorSuffix} {
		switch content, readErr := ReadStateFile(fs, copyPath, formatVersion); {
		case readErr == nil:
			contents = append(contents, content)
		case errors.Is(readErr, ErrCorrupt), errors.Is(readErr, os.ErrNotExist) && err == nil:
			err = readErr
		case !errors.Is(readErr, os.ErrNotExist):
			return nil, readErr
		}
	}
	if len(contents) > 0 {
		return contents, nil
	}
	return nil, err
}

// RepairMirroredFile writes content to each copy that lacks it. A full disk leaves that to the next call.
func RepairMirroredFile(fs vfs.FS, path string, formatVersion uint32, content []byte) error {
	for _, copyPath := range []string{path, path + MirrorSuffix} {
		if stored, err := ReadStateFile(fs, copyPath, formatVersion); err == nil && bytes.Equal(stored, content) {
			continue
		}
		if err := WriteStateFile(fs, copyPath, formatVersion, content); err != nil && !IsFull(err) {
			return err
		}
	}
	return nil
}

// IsCopyMissing reports whether a copy of a mirrored file has been deleted. It reads neither.
func IsCopyMissing(fs vfs.FS, path string) bool {
	_, firstErr := fs.Stat(path)
	_, secondErr := fs.Stat(path + MirrorSuffix)
	return errors.Is(errors.Join(firstErr, secondErr), os.ErrNotExist)
}
