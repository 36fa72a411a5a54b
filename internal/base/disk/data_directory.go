package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockFileName = "LOCK"
	// RoleFileName is a state file that holds the role's name. Its format version is that of the directory layout.
	RoleFileName = "ROLE"
	// A directory has firstDirectoryVersion plus the highest cluster version that its node has followed (R18).
	firstDirectoryVersion = 1
	lastDirectoryVersion  = 4
)

// LockDataDirectory creates directory if necessary and locks it until the result is closed. It fails if another
// process holds the lock, if the directory belongs to another role or format version, or if it is new and its file
// system is not mounted. It makes the directory's content durable, because that may be a copy that nobody has synced.
func LockDataDirectory(fs vfs.FS, directory, role string) (io.Closer, error) {
	if directory == "" {
		return nil, errors.New("data directory is not set")
	}
	if _, err := fs.Stat(fs.PathJoin(directory, RoleFileName)); errors.Is(err, os.ErrNotExist) {
		if err := checkMounted(fs, directory); err != nil {
			return nil, err
		}
	}
	if err := CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	// This precedes the lock, which closing any descriptor of its file would release.
	if err := errors.Join(syncTree(fs, directory), syncAncestors(fs, directory)); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(directory, lockFileName))
	if _, isOpenError := errors.AsType[*os.PathError](err); isOpenError {
		return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("data directory %s is locked by another process: %w", directory, err)
	}
	if err := claimRole(fs, directory, role); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// ReadRole returns the role to which a data directory belongs.
func ReadRole(fs vfs.FS, directory string) (string, error) {
	path := fs.PathJoin(directory, RoleFileName)
	role, _, err := readVersionedStateFile(fs, path, firstDirectoryVersion, lastDirectoryVersion)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		err = fmt.Errorf("%s is not a data directory: %w", directory, err)
	}
	return string(role), err
}

// CheckRole returns nil if directory is an existing data directory of role.
func CheckRole(fs vfs.FS, directory, role string) error {
	storedRole, err := ReadRole(fs, directory)
	if err == nil && storedRole != role {
		return fmt.Errorf("data directory %s belongs to a %s, not to a %s", directory, storedRole, role)
	}
	return err
}

// claimRole replaces a missing or damaged role file. Every other file has its own version, and the node raises the
// directory's version again.
func claimRole(fs vfs.FS, directory, role string) error {
	err := CheckRole(fs, directory, role)
	if isDamagedOrMissing(err) {
		return WriteStateFile(fs, fs.PathJoin(directory, RoleFileName), firstDirectoryVersion, []byte(role))
	}
	return err
}

func isDamagedOrMissing(err error) bool {
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, ErrCorrupt)
}

// RaiseDirectoryVersion durably gives a locked data directory at least the format version of clusterVersion, after
// which a release that does not support clusterVersion refuses it. It replaces a role file that has been damaged
// since the lock was taken.
func RaiseDirectoryVersion(fs vfs.FS, directory, role string, clusterVersion uint32) error {
	path := fs.PathJoin(directory, RoleFileName)
	_, version, err := readVersionedStateFile(fs, path, firstDirectoryVersion, lastDirectoryVersion)
	if isDamagedOrMissing(err) {
		version, err = 0, nil
	}
	switch {
	case clusterVersion > lastDirectoryVersion-firstDirectoryVersion:
		return fmt.Errorf("cluster version is %d, but this build supports only %d",
			clusterVersion, lastDirectoryVersion-firstDirectoryVersion)
	case err != nil || version >= firstDirectoryVersion+clusterVersion:
		return err
	default:
		return WriteStateFile(fs, path, firstDirectoryVersion+clusterVersion, []byte(role))
	}
}

// IsDirectoryRaised reports whether RaiseDirectoryVersion has raised directory above cluster version 0.
func IsDirectoryRaised(fs vfs.FS, directory string) (bool, error) {
	path := fs.PathJoin(directory, RoleFileName)
	_, version, err := readVersionedStateFile(fs, path, firstDirectoryVersion, lastDirectoryVersion)
	return version > firstDirectoryVersion, err
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(fs.PathJoin(directory))
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != directory {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	_, statErr := fs.Stat(directory)
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	// An existing directory is synced too, because its creator may have crashed before this step.
	err := SyncDirectory(fs, parent)
	switch {
	case !errors.Is(err, os.ErrPermission):
		return err
	case statErr == nil:
		return nil // This user cannot open parent, so another one has created directory.
	default:
		return errors.Join(err, fs.Remove(directory))
	}
}
