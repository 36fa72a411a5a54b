package metadata

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

// ErrDamaged is wrapped by the error of a store whose content is wrong, so that only another coordinator's copy helps.
var ErrDamaged = errors.New("metadata is damaged")

// classifyDamage wraps ErrDamaged around an error of reading the store, unless its cause is the operating system, the
// log or another release.
func classifyDamage(err error) error {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if err == nil || isSystemError && !errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrDamaged) ||
		errors.Is(err, schema.ErrUnknownFormat) || errors.Is(err, state.ErrUnsupportedEntry) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// openSubstitute opens a database in place of the damaged one in directory. One that was built from the log and never
// flushed an entry is simply begun again, because the log still has all of it. No copy would be on offer before the
// cluster has formed.
func openSubstitute(
	options *Options, directory string, damage error, failure *pebbleguard.FailureLatch,
) (*database, error) {
	record, err := readRecord(options.FS, directory)
	if err != nil {
		return nil, err
	}
	isNew, err := isNewDirectory(options, directory, record)
	if err != nil {
		return nil, err
	}
	if !isNew && (!record.GetIsVerified() || record.FlushedIndex > 0 || record.Damage != "") {
		return openPlaceholder(damage, failure)
	}
	options.Logger.Error("metadata is rebuilt from the log", "error", damage)
	if err := disk.SetAside(options.FS, directory, options.EvidencePath); err != nil {
		return nil, err
	}
	return openDatabase(options, directory, &metadatapb.StoreRecord{IsVerified: true}, failure)
}

// openPlaceholder returns an empty database in memory that stands in for a damaged one. The damaged files stay as they
// are until a checkpoint replaces them, so a wrong diagnosis on every coordinator at once destroys nothing.
func openPlaceholder(damage error, failure *pebbleguard.FailureLatch) (*database, error) {
	options := newInspectionOptions(vfs.NewMem(), "")
	d, err := openDatabase(options, options.getDatabasePath(1), new(metadatapb.StoreRecord), failure)
	if err == nil {
		d.damage = damage
	}
	return d, err
}

// GetDamage returns nil unless the store is an empty placeholder, which only RestoreCheckpoint may change.
func (s *Store) GetDamage() error {
	return s.current.Load().damage
}

// Invalidate fails the store, and durably makes every later Open report it as damaged by cause (R19).
func (s *Store) Invalidate(cause error) error {
	return s.useDatabase(func(d *database) error { return d.invalidate(cause) })
}

func (d *database) invalidate(cause error) error {
	_ = d.failure.Set(fmt.Errorf("%w: %w", ErrDamaged, cause))
	return d.record.update(func(record *metadatapb.StoreRecord) {
		if record.Damage == "" {
			record.Damage = cause.Error()
		}
	})
}

// removeReplaced disposes of the directory of a closed database that a checkpoint has replaced.
func (s *Store) removeReplaced(replaced *database, directory string) error {
	if replaced.damage != nil {
		return disk.SetAside(s.options.FS, directory, s.options.EvidencePath)
	}
	return s.options.FS.RemoveAll(directory)
}
