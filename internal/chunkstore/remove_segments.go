package chunkstore

import (
	"errors"
	"os"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// RemoveSegments durably deletes the files that hold the replicas of the closed store in directory. Unlike RemoveAll,
// it follows a directory that is a symbolic link, and leaves its other files.
func RemoveSegments(fs disk.FS, directory string) error {
	segmentIDs, err := listSegmentIDs(fs, directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, segmentID := range segmentIDs {
		err = errors.Join(err, fs.Remove(getSegmentPath(fs, directory, segmentID)))
	}
	return errors.Join(err, disk.SyncDirectory(fs, directory))
}
