package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A state file has this layout, with little-endian integers:
//
//	magic "ZALS" | format version uint32 | content | CRC32C of all preceding bytes uint32
const (
	stateFileMagic       = "ZALS"
	stateFileHeaderBytes = len(stateFileMagic) + 4
	// TemporarySuffix ends the name of a state file that is still being written.
	TemporarySuffix = ".tmp"
)

// ErrCorrupt is wrapped by the error for a state file that fails verification.
var ErrCorrupt = errors.New("file is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// WriteStateFile atomically replaces the file at path. content is durable on return.
func WriteStateFile(fs vfs.FS, path string, formatVersion uint32, content []byte) error {
	if err := replaceFile(fs, path, encodeStateFile(formatVersion, content)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// WriteStateFileWithoutSync writes a file that a crash may leave missing, corrupt or unchanged.
func WriteStateFileWithoutSync(fs vfs.FS, path string, formatVersion uint32, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeStateFile(formatVersion, content))
	return errors.Join(err, file.Close())
}

func encodeStateFile(formatVersion uint32, content []byte) []byte {
	return appendStateFile(make([]byte, 0, stateFileHeaderBytes+len(content)+crc32.Size), formatVersion, content)
}

// appendStateFile encodes into the capacity of the empty slice encoded.
func appendStateFile(encoded []byte, formatVersion uint32, content []byte) []byte {
	encoded = binary.LittleEndian.AppendUint32(append(encoded, stateFileMagic...), formatVersion)
	encoded = append(encoded, content...)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

func replaceFile(fs vfs.FS, path string, encoded []byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(encoded); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadStateFile returns the content that WriteStateFile stored with formatVersion. The error wraps os.ErrNotExist if
// the file is missing, and ErrCorrupt if it is damaged or unreadable.
func ReadStateFile(fs vfs.FS, path string, formatVersion uint32) ([]byte, error) {
	content, _, err := readVersionedStateFile(fs, path, formatVersion, formatVersion)
	return content, err
}

// readVersionedStateFile is ReadStateFile for the format versions from minVersion to maxVersion.
func readVersionedStateFile(
	fs vfs.FS, path string, minVersion, maxVersion uint32,
) (content []byte, version uint32, err error) {
	encoded, err := readFile(fs, path)
	if err != nil {
		return nil, 0, wrapReadError(path, err)
	}
	return decodeStateFile(path, encoded, minVersion, maxVersion)
}

// wrapReadError adds ErrCorrupt to an error that means that the disk cannot read the file at path.
func wrapReadError(path string, err error) error {
	if IsDamaged(err) {
		return fmt.Errorf("read %s: %w: %w", path, ErrCorrupt, err)
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// decodeStateFile verifies encoded, which was read from path.
func decodeStateFile(
	path string, encoded []byte, minVersion, maxVersion uint32,
) (content []byte, version uint32, err error) {
	checksumOffset := len(encoded) - crc32.Size
	if checksumOffset < stateFileHeaderBytes || string(encoded[:len(stateFileMagic)]) != stateFileMagic {
		return nil, 0, fmt.Errorf("read %s: %w: no state file header in %d bytes", path, ErrCorrupt, len(encoded))
	}
	expected := binary.LittleEndian.Uint32(encoded[checksumOffset:])
	if actual := crc32.Checksum(encoded[:checksumOffset], castagnoliTable); actual != expected {
		return nil, 0, fmt.Errorf("read %s: %w: checksum %08x, expected %08x", path, ErrCorrupt, actual, expected)
	}
	version = binary.LittleEndian.Uint32(encoded[len(stateFileMagic):])
	if version < minVersion || version > maxVersion {
		return nil, 0, fmt.Errorf("read %s: format version is %d, but this build supports only %d",
			path, version, maxVersion)
	}
	return encoded[stateFileHeaderBytes:checksumOffset], version, nil
}

func readFile(fs vfs.FS, path string) (content []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content = make([]byte, info.Size())
	_, err = io.ReadFull(file, content)
	return content, err
}
