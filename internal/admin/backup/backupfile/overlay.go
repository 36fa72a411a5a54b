package backupfile

import (
	"crypto/rand"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const referenceBytes = 26 // The length of rand.Text.

// OverlayFS is a file system in memory whose files may refer to sections of a backup, so that reading or restoring one
// needs no disk space. A reference is the content of its file, and so follows renames and links.
type OverlayFS struct {
	vfs.FS
	// sections maps a reference to its *io.SectionReader.
	sections sync.Map
}

// NewOverlayFS returns an empty file system.
func NewOverlayFS() *OverlayFS {
	return &OverlayFS{FS: vfs.NewMem()}
}

func (fs *OverlayFS) newReference(section *io.SectionReader) io.Reader {
	reference := rand.Text()[:referenceBytes]
	fs.sections.Store(reference, section)
	return strings.NewReader(reference)
}

// Open implements vfs.FS.
func (fs *OverlayFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, err
	}
	reference := make([]byte, referenceBytes)
	_, _ = file.ReadAt(reference, 0) // A directory or a shorter file is no reference.
	if section, isReference := fs.sections.Load(string(reference)); isReference {
		return sectionFile{File: file, section: io.NewSectionReader(section.(*io.SectionReader).Outer())}, nil
	}
	return file, nil
}

// Stat implements vfs.FS.
func (fs *OverlayFS) Stat(path string) (vfs.FileInfo, error) {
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
