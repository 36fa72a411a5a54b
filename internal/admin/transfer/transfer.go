// Package transfer implements the object commands of the command line: copies between files and objects, and the
// deletion of a prefix.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
)

// interruptDelay separates the end of a pipe from the commit. Ctrl-C also ends the pipe's writer, possibly before this
// process has handled its own signal.
const interruptDelay = 100 * time.Millisecond

// StartProgress returns a writer that receives a copy of the transferred bytes. totalBytes is 0 if unknown.
type StartProgress func(totalBytes int64) io.Writer

// Upload stores the rest of file, which may be a pipe. If options.Headers is nil, the content type is derived from the
// extension of key. A regular file that changes its size meanwhile is not stored.
func Upload(
	ctx context.Context, store *client.Client, file *os.File, bucket, key string, options client.PutOptions,
	startProgress StartProgress,
) (client.ObjectInfo, error) {
	info, err := file.Stat()
	if err != nil {
		return client.ObjectInfo{}, err
	}
	if info.IsDir() {
		return client.ObjectInfo{}, fmt.Errorf("%s is a directory, expected a file", file.Name())
	}
	if offset, err := file.Seek(0, io.SeekCurrent); err == nil && info.Mode().IsRegular() {
		options.Size = max(info.Size()-offset, 0)
	}
	if contentType := mime.TypeByExtension(path.Ext(key)); contentType != "" && options.Headers == nil {
		options.Headers = map[string]string{"content-type": contentType}
	}
	// A read of a terminal or pipe cannot be interrupted, so another goroutine makes it.
	body, pipe := io.Pipe()
	defer body.Close()
	defer context.AfterFunc(ctx, func() { pipe.CloseWithError(context.Cause(ctx)) })()
	progress := startProgress(options.Size)
	go func() {
		_, err := io.CopyBuffer(pipe, io.TeeReader(file, progress), make([]byte, 1<<20))
		if err == nil && !info.Mode().IsRegular() && !async.Sleep(ctx, interruptDelay) {
			err = context.Cause(ctx)
		}
		pipe.CloseWithError(err)
	}()
	return store.Put(ctx, bucket, key, body, &options)
}

// Download writes the content of a version to output. An empty versionID selects the current one.
func Download(
	ctx context.Context, store *client.Client, bucket, key string, versionID client.VersionID, output io.Writer,
	startProgress StartProgress,
) (client.ObjectInfo, error) {
	object, err := store.Get(ctx, bucket, key, &client.GetOptions{VersionID: versionID})
	if err != nil {
		return client.ObjectInfo{}, err
	}
	defer object.Close()
	_, err = object.WriteTo(io.MultiWriter(output, startProgress(object.Size)))
	return object.ObjectInfo, err
}

// WriteFile calls write and atomically replaces the file at filePath with its output. After any failure the file is
// unchanged. A symbolic link is followed, and a device or pipe is written directly. A file that is named by its
// descriptor is written through it, because the shell has already truncated it if that was intended.
func WriteFile(filePath string, write func(io.Writer) error) error {
	if info, err := os.Stat(filePath); err == nil && (!info.Mode().IsRegular() || resolveDescriptorPath(filePath) != "") {
		file, err := openInPlace(filePath, info)
		if err != nil {
			return err
		}
		defer file.Close()
		return write(file)
	}
	if target, err := filepath.EvalSymlinks(filePath); err == nil {
		filePath = target
	}
	directory, permissions := filepath.Dir(filePath), renameio.WithPermissions(0o666)
	if existing, err := os.Stat(filePath); err == nil {
		permissions = renameio.WithStaticPermissions(existing.Mode().Perm())
	} else if !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("create %s: %w", filePath, err)
	}
	// renameio appends to the name that it is given, and that of filePath may have the maximum length.
	file, err := renameio.NewPendingFile(
		filepath.Join(directory, "zalstore"), renameio.WithTempDir(directory), permissions)
	if err != nil {
		return fmt.Errorf("create %s: %w", filePath, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(newWritebackWriter(file.File)); err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filePath)
}
