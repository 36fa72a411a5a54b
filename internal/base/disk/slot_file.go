package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// A slot file has two pages, which are overwritten alternately. Each starts with a slot and is padded with zeros. A
// slot has the layout of a state file, whose content starts with a sequence number:
//
//	magic "ZALS" | format version uint32 | sequence uint64 | content | CRC32C of all preceding bytes uint32
//
// A slot lies within one sector, so a power loss does not tear it, and one that fails its checksum is damaged.
const (
	slotCount         = 2
	slotSequenceBytes = 8
	slotOverheadBytes = stateFileHeaderBytes + slotSequenceBytes + crc32.Size
	maxSlotBytes      = 512
)

// SlotFile stores a small value of fixed size that changes often. Unlike WriteStateFile, an update takes one write and
// one sync, and changes no metadata of the file system. It is not safe for concurrent use.
type SlotFile struct {
	fs            FS
	path          string
	formatVersion uint32
	// file is nil before the first write and after a failed one.
	file     SparseFile
	writer   DurableWriter
	link     Link
	sequence uint64
}

// NewSlotFile returns the writer of the file at path. Its first write atomically replaces whatever is there.
func NewSlotFile(fs FS, path string, formatVersion uint32) *SlotFile {
	return &SlotFile{fs: fs, path: path, formatVersion: formatVersion}
}

// Write makes content durable. After a crash during the call, the file has either content or the previous value.
func (f *SlotFile) Write(content []byte) error {
	if slotOverheadBytes+len(content) > maxSlotBytes {
		panic(fmt.Sprintf("disk: content of %s has %d bytes, which exceeds a slot", f.path, len(content)))
	}
	f.sequence++
	page := buffer.Get(PageBytes)
	defer page.Release()
	clear(page.Bytes())
	content = append(binary.LittleEndian.AppendUint64(nil, f.sequence), content...)
	appendStateFile(page.Bytes()[:0], f.formatVersion, content)
	if f.file != nil && f.overwriteSlot(page.Bytes()) == nil {
		return nil
	}
	// A failed sync is not repeated on the same file (R11).
	f.Close()
	if err := f.replaceFile(page.Bytes()); err != nil {
		return fmt.Errorf("write %s: %w", f.path, err)
	}
	return nil
}

// overwriteSlot checks the link first, because a system call after the sync would wake the runtime's monitor thread a
// second time (journal/asynchronous-syncs.md).
func (f *SlotFile) overwriteSlot(page []byte) error {
	if err := f.link.Check(); err != nil {
		return err
	}
	offset := int64(f.sequence%slotCount) * PageBytes
	if isDurable, err := f.writer.TryWrite(offset, page); isDurable || err != nil {
		return err
	}
	if err := f.file.WritePages(offset, page); err != nil {
		return err
	}
	return f.file.Sync()
}

func (f *SlotFile) replaceFile(page []byte) (err error) {
	if err := replaceFile(f.fs, f.path, slices.Repeat(page, slotCount)); err != nil {
		return err
	}
	// The link comes first, so that it also detects a file that OpenSparseFile has created.
	if f.link, err = NewLink(f.fs, f.path); err != nil {
		return err
	}
	file, err := f.fs.OpenSparseFile(f.path)
	if err == nil {
		f.file, f.writer = file, OpenDurableWriter(file)
	}
	return err
}

// Close releases the file. A later Write replaces it.
func (f *SlotFile) Close() {
	if f.file != nil {
		_, _ = f.file.Close(), f.writer.Close() // Every successful write has been synced.
		f.file = nil
	}
}

// ReadSlotFile returns the latest value of contentBytes that a SlotFile stored with formatVersion. The error wraps
// os.ErrNotExist if the file is missing, and ErrCorrupt if a slot is damaged or unreadable. With ErrCorrupt, content is
// that of the intact slot, which may be the previous value, or nil if there is none.
func ReadSlotFile(fs vfs.FS, path string, formatVersion uint32, contentBytes int) (content []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, wrapReadError(path, err)
	}
	defer file.Close()
	var latestSequence uint64
	var damage error
	for index := range int64(slotCount) {
		slot := make([]byte, slotOverheadBytes+contentBytes)
		// The missing part of a truncated slot fails the checksum.
		if _, err = file.ReadAt(slot, index*PageBytes); err != nil && !errors.Is(err, io.EOF) {
			err = wrapReadError(path, err)
		} else {
			slot, _, err = decodeStateFile(path, slot, formatVersion, formatVersion)
		}
		switch {
		case errors.Is(err, ErrCorrupt):
			damage = fmt.Errorf("slot %d: %w", index, err)
		case err != nil:
			return nil, err
		case binary.LittleEndian.Uint64(slot) > latestSequence:
			latestSequence, content = binary.LittleEndian.Uint64(slot), slot[slotSequenceBytes:]
		}
	}
	return content, damage
}
