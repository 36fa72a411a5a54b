package backupfile

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
)

// Extract creates directory with the files of the checkpoint. An OverlayFS receives only references to them, which are
// valid until f is closed or ctx is done.
func (f *File) Extract(ctx context.Context, fs vfs.FS, directory string) error {
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return err
	}
	overlay, isOverlay := fs.(*OverlayFS)
	reader, offset := f.newProgressReader(ctx, "reading the metadata"), f.contentOffset
	buffer := make([]byte, 1<<20)
	for _, info := range f.Files {
		section := io.NewSectionReader(reader, offset, info.Size)
		offset += info.Size
		var content io.Reader = section
		if isOverlay {
			content = overlay.newReference(section)
		}
		file, err := fs.Create(fs.PathJoin(directory, info.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(file, content, buffer)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
