package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

func TestDurableWriteIsSyncedAndReplacesCachedPages(t *testing.T) {
	file, err := OS.OpenSparseFile(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	writer := OpenDurableWriter(file)
	defer writer.Close()
	synced, ok := writer.(syncedFile)
	if !ok {
		t.Skip("the file system of TMPDIR has no direct I/O")
	}
	flags, err := unix.FcntlInt(synced.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_DSYNC)

	require.NoError(t, file.WritePages(0, make([]byte, 2*PageBytes)))
	pages := buffer.Clone(bytes.Repeat([]byte{7}, 2*PageBytes)).Bytes()
	isDurable, err := writer.TryWrite(0, pages[1:PageBytes+1])
	require.NoError(t, err)
	require.False(t, isDurable, "the buffer is not aligned")
	isDurable, err = writer.TryWrite(PageBytes, pages[:PageBytes], pages[PageBytes:])
	require.NoError(t, err)
	require.True(t, isDurable)

	actual := make([]byte, 3*PageBytes)
	_, err = file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, append(make([]byte, PageBytes), pages...), actual)
}

func TestDurableWriterDeclinesAReplacedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	file, err := OS.OpenSparseFile(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.Remove(path))
	require.Equal(t, decliningWriter{}, OpenDurableWriter(file))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Equal(t, decliningWriter{}, OpenDurableWriter(file))
}
