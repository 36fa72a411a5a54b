package volume

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// stateFile is a state file in a volume's data directory that holds one Value of fixed size. Its fields are stored in
// order of declaration, in little-endian byte order.
type stateFile[Value any] struct {
	name          string
	formatVersion uint32
	// optionalBytes is the size of the last fields, which are zero if an earlier release has written the file. Such a
	// release ignores them.
	optionalBytes int
	// merge, if not nil, makes the file mirrored. It returns the value to use if both copies are intact. Either may be
	// the older one.
	merge func(first, second Value) Value
	// fallback, if not nil, replaces a mirrored file of which no copy is intact.
	fallback *Value
}

func (f stateFile[Value]) read(fs vfs.FS, directory string) (value Value, err error) {
	path, contents := fs.PathJoin(directory, f.name), make([][]byte, 1)
	if f.merge == nil {
		contents[0], err = disk.ReadStateFile(fs, path, f.formatVersion)
	} else {
		contents, err = disk.ReadMirroredFile(fs, path, f.formatVersion)
	}
	values := make([]Value, len(contents))
	for index := 0; err == nil && index < len(contents); index++ {
		padded := slices.Concat(contents[index], make([]byte, f.optionalBytes))
		_, err = binary.Decode(padded, binary.LittleEndian, &values[index])
	}
	switch {
	case err != nil:
		return value, err
	case len(values) == 1:
		return values[0], nil
	default:
		return f.merge(values[0], values[1]), nil
	}
}

func (f stateFile[Value]) write(fs vfs.FS, directory string, value Value) error {
	writeFile := disk.WriteStateFile
	if f.merge != nil {
		writeFile = disk.WriteMirroredFile
	}
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		return err
	}
	return writeFile(fs, fs.PathJoin(directory, f.name), f.formatVersion, content)
}

// repair gives both copies of a mirrored file the value that read returns, if there is one.
func (f stateFile[Value]) repair(fs vfs.FS, directory string) error {
	value, err := f.read(fs, directory)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case errors.Is(err, disk.ErrCorrupt) && f.fallback != nil:
		value = *f.fallback
	case err != nil:
		return err
	}
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		return err
	}
	return disk.RepairMirroredFile(fs, fs.PathJoin(directory, f.name), f.formatVersion, content)
}
