package volume

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// stateFile is a state file in a volume's data directory that holds one Value of fixed size. Its fields are stored in
// order of declaration, in little-endian byte order.
type stateFile[Value any] struct {
	name          string
	formatVersion uint32
}

func (f stateFile[Value]) read(fs vfs.FS, directory string) (value Value, err error) {
	content, err := disk.ReadStateFile(fs, fs.PathJoin(directory, f.name), f.formatVersion)
	if err == nil {
		_, err = binary.Decode(content, binary.LittleEndian, &value)
	}
	return value, err
}

func (f stateFile[Value]) write(fs vfs.FS, directory string, value Value) error {
	content, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		return err
	}
	return disk.WriteStateFile(fs, fs.PathJoin(directory, f.name), f.formatVersion, content)
}
