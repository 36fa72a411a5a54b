package consensus

import (
	"errors"
	"os"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// The incomplete marker is an empty state file that exists from a start without a log until the node has joined. The
// part of the log that it copies meanwhile must not pass for all that it once held.
const (
	incompleteMarkerName    = "incomplete"
	incompleteMarkerVersion = 1
)

// markIfEmpty reports whether the node has not joined since it last had no log, and makes that fact durable.
func (s *storage) markIfEmpty() (isIncomplete bool, err error) {
	path := s.getPath(incompleteMarkerName)
	if s.log.GetState().LastIndex == 0 {
		return true, disk.WriteStateFile(s.config.FS, path, incompleteMarkerVersion, nil)
	}
	if _, err = s.config.FS.Stat(path); errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return true, err
}

func (s *storage) removeIncompleteMarker() error {
	if err := s.config.FS.RemoveAll(s.getPath(incompleteMarkerName)); err != nil {
		return err
	}
	return disk.SyncDirectory(s.config.FS, s.config.Directory)
}
