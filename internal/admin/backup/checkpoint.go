package backup

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const checkpointDirectory = "/"

// Summary describes a verified backup. Its JSON form is the output of 'zalstore backup --json'.
type Summary struct {
	ClusterID    string    `json:"cluster_id"`
	Created      time.Time `json:"created"`
	AppliedIndex uint64    `json:"applied_index"`
	ObjectCount  uint64    `json:"object_count"`
	Size         int64     `json:"size"`
	// Source is the coordinator from which Create copied the backup.
	Source string `json:"source,omitempty"`
}

// VerifyFile checks the checksum of the backup at path, and reads every metadata row in it.
func VerifyFile(ctx context.Context, path string, onProgress func(message string)) (*Summary, error) {
	f, err := Open(ctx, path, onProgress)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	fs, err := f.newCheckpointFS(ctx, "verifying the metadata")
	if err != nil {
		return nil, err
	}
	summary := &Summary{ClusterID: protocol.FormatClusterID(f.ClusterID), Created: f.Created, AppliedIndex: f.AppliedIndex, Size: f.size}
	summary.ObjectCount, err = metadata.VerifyCheckpoint(fs, checkpointDirectory)
	return summary, err
}

// Dump writes the header and then each metadata row as a line of JSON.
func (f *File) Dump(ctx context.Context, output io.Writer) error {
	fs, err := f.newCheckpointFS(ctx, "reading")
	if err != nil {
		return err
	}
	if err := json.NewEncoder(output).Encode(f.Header); err != nil {
		return err
	}
	return metadata.DumpCheckpoint(fs, checkpointDirectory, output)
}

// Extract creates directory with the files of the checkpoint.
func (f *File) Extract(ctx context.Context, destination vfs.FS, directory string) error {
	source, err := f.newCheckpointFS(ctx, "extracting")
	if err != nil {
		return err
	}
	if err := disk.CreateDirectory(destination, directory); err != nil {
		return err
	}
	for _, file := range f.Files {
		err := vfs.CopyAcrossFS(source, source.PathJoin(checkpointDirectory, file.Name), destination, destination.PathJoin(directory, file.Name))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkpointFS lets Pebble read a backup in place, so that verifying one needs no disk space. The embedded file
// system holds an empty file for each section.
type checkpointFS struct {
	vfs.FS
	sections map[string]*io.SectionReader
}

func (f *File) newCheckpointFS(ctx context.Context, activity string) (vfs.FS, error) {
	fs := &checkpointFS{FS: vfs.NewMem(), sections: map[string]*io.SectionReader{}}
	reader, offset := f.newProgressReader(ctx, activity), f.contentOffset
	for _, file := range f.Files {
		placeholder, err := fs.Create(fs.PathJoin(checkpointDirectory, file.Name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = placeholder.Close()
		}
		if err != nil {
			return nil, err
		}
		fs.sections[file.Name] = io.NewSectionReader(reader, offset, file.Size)
		offset += file.Size
	}
	return fs, nil
}

func (fs *checkpointFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	if section := fs.sections[fs.PathBase(path)]; section != nil && err == nil {
		return sectionFile{File: file, section: io.NewSectionReader(section.Outer())}, nil
	}
	return file, err
}

func (fs *checkpointFS) Stat(path string) (vfs.FileInfo, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

type sectionFile struct {
	vfs.File
	section *io.SectionReader
}

func (f sectionFile) Read(destination []byte) (int, error) {
	return f.section.Read(destination)
}

func (f sectionFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.section.ReadAt(destination, offset)
}

func (f sectionFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sectionInfo{FileInfo: info, size: f.section.Size()}, err
}

type sectionInfo struct {
	vfs.FileInfo
	size int64
}

func (i sectionInfo) Size() int64 {
	return i.size
}
