package metadata

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
)

// VerifyTables checks every block of the store. scratchDirectory must not exist, and receives hard links meanwhile.
func (s *Store) VerifyTables(scratchDirectory string) error {
	_, err := s.CreateCheckpoint(scratchDirectory)
	if err == nil {
		err = verifyTables(&s.options, scratchDirectory)
	}
	return errors.Join(err, s.options.FS.RemoveAll(scratchDirectory))
}

// verifyTables checks every block in directory, so that a checkpoint does not spread its source's bit rot.
func verifyTables(options *Options, directory string) error {
	names, err := options.FS.List(directory)
	if err != nil {
		return err
	}
	pebbleOptions := newPebbleOptions(options, pebbleguard.NewFailureLatch())
	pebbleOptions.EnsureDefaults()
	for _, name := range names {
		if !pebbleguard.IsTablePath(name) {
			continue
		}
		if err := verifyTable(pebbleOptions, options.FS.PathJoin(directory, name)); err != nil {
			return fmt.Errorf("verify table %s: %w", name, err)
		}
	}
	return nil
}

func verifyTable(options *pebble.Options, path string) error {
	file, err := options.FS.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
