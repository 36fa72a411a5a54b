// Package statefile reads and writes the small files of fixed size in a volume's data directory.
package statefile

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// Directory is a volume's data directory.
type Directory struct {
	FS   disk.FS
	Path string
}

// GetPath returns the path of the file or subdirectory name.
func (d Directory) GetPath(name string) string {
	return d.FS.PathJoin(d.Path, name)
}

// File is a state file in a volume's data directory that holds one Value of fixed size. Its fields are stored in
// order of declaration, in little-endian byte order.
type File[Value any] struct {
	Name          string
	FormatVersion uint32
	// OptionalBytes is the size of the last fields, which are zero if an earlier release has written the file. Such a
	// release ignores them.
	OptionalBytes int
	// Merge, if not nil, makes the file mirrored. It returns the value to use if both copies are intact. Either may be
	// the older one.
	Merge func(first, second Value) Value
	// Fallback, if not nil, replaces a mirrored file of which no copy is intact.
	Fallback *Value
}

// Read returns the stored value. The error is os.ErrNotExist or disk.ErrCorrupt if no copy is intact.
func (f File[Value]) Read(directory Directory) (value Value, err error) {
	path, contents := directory.GetPath(f.Name), make([][]byte, 1)
	if f.Merge == nil {
		contents[0], err = disk.ReadStateFile(directory.FS, path, f.FormatVersion)
	} else {
		contents, err = disk.ReadMirroredFile(directory.FS, path, f.FormatVersion)
	}
	values := make([]Value, len(contents))
	for index := 0; err == nil && index < len(contents); index++ {
		padded := slices.Concat(contents[index], make([]byte, f.OptionalBytes))
		_, err = binary.Decode(padded, binary.LittleEndian, &values[index])
	}
	switch {
	case err != nil:
		return value, err
	case len(values) == 1:
		return values[0], nil
	default:
		return f.Merge(values[0], values[1]), nil
	}
}

// Write durably replaces the stored value.
func (f File[Value]) Write(directory Directory, value Value) error {
	writeFile := disk.WriteStateFile
	if f.Merge != nil {
		writeFile = disk.WriteMirroredFile
	}
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		return err
	}
	return writeFile(directory.FS, directory.GetPath(f.Name), f.FormatVersion, content)
}

// Repair gives both copies of a mirrored file the value that Read returns, if there is one.
func (f File[Value]) Repair(directory Directory) error {
	value, err := f.Read(directory)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case errors.Is(err, disk.ErrCorrupt) && f.Fallback != nil:
		value = *f.Fallback
	case err != nil:
		return err
	}
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		return err
	}
	return disk.RepairMirroredFile(directory.FS, directory.GetPath(f.Name), f.FormatVersion, content)
}

// IsCopyMissing reports whether a copy of a mirrored file does not exist.
func (f File[Value]) IsCopyMissing(directory Directory) bool {
	return disk.IsCopyMissing(directory.FS, directory.GetPath(f.Name))
}
