package cluster

import (
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// The mark's file is a state file up to cluster version 2, and then a slot file. Either replaces the other atomically.
const (
	markFileName          = "mark"
	markSlotFormatVersion = 2
)

var markStateFile = statefile.File[storedMark]{Name: markFileName, FormatVersion: 1, OptionalBytes: 8}

// storedMark is the content of the mark's file. Its zero value means no mark.
type storedMark struct {
	ClusterID     protocol.ClusterID
	TermID, Index uint64
	Signature     uint64
}

// readMark sets isIncomplete if the file is missing or damaged. mark is then that of an intact slot, which may not be
// the latest, or none. The other volumes' marks still reveal a rollback.
func readMark(directory statefile.Directory) (mark storedMark, isIncomplete bool, err error) {
	if mark, err = markStateFile.Read(directory); errors.Is(err, disk.ErrCorrupt) {
		var content []byte
		content, err = disk.ReadSlotFile(directory.FS, directory.GetPath(markFileName), markSlotFormatVersion,
			binary.Size(mark))
		_, _ = binary.Decode(content, binary.LittleEndian, &mark) // It fails only without an intact slot.
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return mark, true, nil
	}
	return mark, false, err
}

// markFile writes the mark's file. Only usesSlots is safe for concurrent use.
type markFile struct {
	directory statefile.Directory
	slots     *disk.SlotFile
	// usesSlots is set once this process has raised the directory to the version of a cluster at version 3 (R18).
	usesSlots atomic.Bool
	// durableMark is the file's content, if isIntact.
	durableMark storedMark
	isIntact    bool
}

func newMarkFile(directory statefile.Directory, stored StoredState) *markFile {
	return &markFile{
		directory: directory, durableMark: stored.mark, isIntact: !stored.isMarkIncomplete,
		slots: disk.NewSlotFile(directory.FS, directory.GetPath(markFileName), markSlotFormatVersion),
	}
}

// write makes mark durable.
func (f *markFile) write(mark storedMark) (err error) {
	if f.isIntact && mark == f.durableMark {
		return nil
	}
	if f.usesSlots.Load() {
		content, _ := binary.Append(nil, binary.LittleEndian, mark) // Its size is fixed.
		err = f.slots.Write(content)
	} else {
		f.slots.Close()
		err = markStateFile.Write(f.directory, mark)
	}
	f.durableMark, f.isIntact = mark, err == nil
	return err
}

func (f *markFile) close() {
	f.slots.Close()
}
