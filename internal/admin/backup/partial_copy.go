package backup

import (
	"bytes"
	"context"
	"io"
	"os"
	"strings"

	"github.com/zalvora/zalstore/internal/admin/backup/backupfile"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// comparedTailBytes covers the end of a table's index, its properties and its footer.
const comparedTailBytes = 16 << 10

// partialCopy is the temporary file of one attempt. A coordinator that restarts forgets its checkpoint, but tables
// never change, so its next checkpoint has most of those that have been copied.
type partialCopy struct {
	file   *os.File
	tables map[backupfile.FileInfo]*io.SectionReader
}

// remove accepts nil, and a file that has been renamed.
func (c *partialCopy) remove() {
	if c != nil {
		_, _ = c.file.Close(), os.Remove(c.file.Name())
	}
}

func (c *partialCopy) countTables() int {
	if c == nil {
		return 0
	}
	return len(c.tables)
}

// recordFile follows the last write of the content of info.
func (c *partialCopy) recordFile(info backupfile.FileInfo) error {
	endOffset, err := c.file.Seek(0, io.SeekCurrent)
	if err == nil && strings.HasSuffix(info.Name, ".sst") {
		c.tables[info] = io.NewSectionReader(c.file, endOffset-info.Size, info.Size)
	}
	return err
}

// findTable returns the content of a file of from, or nil if c, which may be nil, lacks it. A coordinator that has
// rebuilt its store uses names again, so the ends of the two files are compared too.
func (c *partialCopy) findTable(ctx context.Context, from *source, fileIndex int) (io.Reader, error) {
	info := from.header.Files[fileIndex]
	if c == nil || c.tables[info] == nil {
		return nil, nil
	}
	offset := max(info.Size-comparedTailBytes, 0)
	expected, err := from.readPart(ctx,
		&consensuspb.ReadCheckpointRequest{CheckpointId: from.checkpointID, FileIndex: uint32(fileIndex), Offset: offset})
	if err != nil {
		return nil, sourceError{err}
	}
	defer expected.Release()
	actual := make([]byte, expected.Len())
	if _, err := c.tables[info].ReadAt(actual, offset); err != nil || !bytes.Equal(actual, expected.Bytes()) {
		return nil, err
	}
	return c.tables[info], nil
}
