package chunkstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// markerFileName is a mirrored state file that holds the marker. Its format version is that of the whole store.
const markerFileName = "marker"

// loadMarker gives both copies of the file the store's marker, which is new if there is no record to match.
func loadMarker(fs vfs.FS, directory string) (marker, error) {
	loaded, err := readMarker(fs, directory)
	if errors.Is(err, errNoRecords) {
		_, _ = rand.Read(loaded[:]) // It never fails.
		loaded[0] |= 1              // A search skips zeros fastest if the first byte differs.
		return loaded, disk.WriteMirroredFile(fs, fs.PathJoin(directory, markerFileName), formatVersion, loaded[:])
	} else if err != nil {
		return marker{}, err
	}
	return loaded, disk.RepairMirroredFile(fs, fs.PathJoin(directory, markerFileName), formatVersion, loaded[:])
}

// restoreMarker writes the marker again if it has been deleted while the store was running.
func (s *Store) restoreMarker() error {
	path := s.fs.PathJoin(s.directory, markerFileName)
	if !disk.IsCopyMissing(s.fs, path) {
		return nil
	}
	if err := s.directoryLink.Check(); err != nil {
		return err
	}
	return disk.RepairMirroredFile(s.fs, path, formatVersion, s.marker[:])
}

func readMarker(fs vfs.FS, directory string) (marker, error) {
	contents, err := disk.ReadMirroredFile(fs, fs.PathJoin(directory, markerFileName), formatVersion)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		derived, searchErr := deriveMarker(fs, directory)
		if searchErr != nil {
			return marker{}, fmt.Errorf("%w, and %w", err, searchErr)
		}
		return derived, nil
	} else if err != nil {
		return marker{}, err
	}
	if len(contents[0]) != markerBytes {
		return marker{}, fmt.Errorf("%w: marker has %d bytes, expected %d",
			disk.ErrCorrupt, len(contents[0]), markerBytes)
	}
	return marker(contents[0]), nil
}
