// Package backupfile writes and reads the file that holds a backup of the metadata.
package backupfile

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A backup file has this layout, with little-endian integers:
//
//	"ZBAK" | format version uint32 | header bytes uint32 | Header as JSON | content of each of Header.Files |
//	SHA-256 of all preceding bytes
const (
	magic         = "ZBAK"
	formatVersion = 1
	prefixBytes   = 12
	// maxHeaderBytes admits about a million files.
	maxHeaderBytes = 64 << 20
)

// Header describes a backup.
type Header struct {
	ClusterID    protocol.ClusterID `json:"cluster_id,string"`
	Coordinators []string           `json:"coordinators"`
	// PredecessorIDs holds the clusters that ClusterID has replaced (R17). Earlier releases ignore it.
	PredecessorIDs []protocol.ClusterID `json:"predecessor_ids,omitempty"`
	// The backup has every write that was acknowledged before Created.
	Created      time.Time `json:"created"`
	AppliedIndex uint64    `json:"applied_index"`
	Recount      Recount   `json:"recount,omitzero"`
	// Files make up a checkpoint of the metadata store.
	Files []FileInfo `json:"files"`
}

// Recount is the protocol.Recount on which the coordinators agreed. The zero value means that they had none.
type Recount struct {
	Epoch      uint64 `json:"epoch"`
	Difference uint64 `json:"difference,string"`
}

// FileInfo describes one file of a checkpoint.
type FileInfo struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// GetContentBytes returns the total size of Files.
func (h *Header) GetContentBytes() (totalBytes int64) {
	for _, file := range h.Files {
		totalBytes += file.Size
	}
	return totalBytes
}

// Encode writes a backup, whose files writeContent supplies, to output.
func Encode(output io.Writer, header *Header, writeContent func(io.Writer) error) error {
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return err
	}
	prefix := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	prefix = binary.LittleEndian.AppendUint32(prefix, uint32(len(encodedHeader)))
	hasher := sha256.New()
	hashed := io.MultiWriter(output, hasher)
	if _, err := hashed.Write(append(prefix, encodedHeader...)); err != nil {
		return err
	}
	if err := writeContent(hashed); err != nil {
		return err
	}
	_, err = output.Write(hasher.Sum(nil))
	return err
}

// File is an open backup whose checksum has been verified.
type File struct {
	Header
	file                *os.File
	size, contentOffset int64
	onProgress          func(message string)
}

// Open reads the whole backup at path and verifies its checksum. The methods of the result also report to onProgress.
func Open(ctx context.Context, path string, onProgress func(message string)) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, onProgress: onProgress}
	if err = f.readHeader(); err == nil {
		err = f.verifyChecksum(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read backup %s: %w", path, err), file.Close())
	}
	return f, nil
}

// GetSize returns the size of the file in bytes.
func (f *File) GetSize() int64 {
	return f.size
}

// Close releases the file.
func (f *File) Close() error {
	return f.file.Close()
}

func (f *File) readHeader() error {
	prefix, err := io.ReadAll(io.LimitReader(f.file, prefixBytes))
	if err != nil {
		return err
	}
	if len(prefix) < prefixBytes || !bytes.HasPrefix(prefix, []byte(magic)) {
		return fmt.Errorf("it starts with %q, so it is not an uncompressed Zalstore backup", prefix)
	}
	if version := binary.LittleEndian.Uint32(prefix[4:]); version != formatVersion {
		return fmt.Errorf("format version is %d, this release reads %d", version, formatVersion)
	}
	headerBytes := int64(binary.LittleEndian.Uint32(prefix[8:]))
	if err := json.NewDecoder(io.LimitReader(f.file, min(headerBytes, maxHeaderBytes))).Decode(&f.Header); err != nil {
		return fmt.Errorf("header is damaged: %w", err)
	}
	for _, file := range f.Files {
		if file.Size < 0 || !filepath.IsLocal(file.Name) || filepath.Base(file.Name) != file.Name {
			return fmt.Errorf("header is damaged: it lists file %q with %d bytes", file.Name, file.Size)
		}
	}
	if f.size, err = f.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	f.contentOffset = prefixBytes + headerBytes
	if expected := f.contentOffset + f.GetContentBytes() + sha256.Size; f.size != expected {
		return fmt.Errorf("it is truncated or damaged: it has %d bytes, expected %d", f.size, expected)
	}
	return nil
}

func (f *File) verifyChecksum(ctx context.Context) error {
	hasher, expected := sha256.New(), make([]byte, sha256.Size)
	content := io.NewSectionReader(f.newProgressReader(ctx, "verifying the checksum"), 0, f.size-sha256.Size)
	if _, err := io.Copy(hasher, content); err != nil {
		return err
	}
	if _, err := f.file.ReadAt(expected, f.size-sha256.Size); err != nil {
		return err
	}
	if actual := hasher.Sum(nil); !bytes.Equal(actual, expected) {
		return fmt.Errorf("it is damaged: SHA-256 is %x, expected %x", actual, expected)
	}
	return nil
}
