package disk

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

func TestAsyncReadFillsItsBuffersAndLeavesErrorsToTheBlockingRead(t *testing.T) {
	file, err := OS.OpenSparseFile(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	expected := bytes.Repeat([]byte("0123456789abcdef"), MinDirectWriteBytes/16)
	require.NoError(t, file.WritePages(0, expected))
	require.NoError(t, file.Sync())
	direct, actual := file.(dualFile).direct, make([]byte, len(expected))
	if _, err := unix.Preadv2(int(direct.Fd()), [][]byte{actual}, 0, unix.RWF_NOWAIT); err != nil {
		t.Skipf("file system refuses RWF_NOWAIT: %v", err)
	}
	clear(actual)
	require.Equal(t, len(expected), direct.tryReadAsync(0, [][]byte{actual[:PageBytes], actual[PageBytes:]}))
	require.True(t, bytes.Equal(expected, actual))

	require.NoError(t, file.Close())
	_, err = file.ReadUncached(0, actual)
	require.ErrorIs(t, err, os.ErrClosed)
}

// occupyAsyncContexts leaves no context free until the end of the test.
func occupyAsyncContexts(t *testing.T) {
	for range maxAsyncContextCount {
		if acquired := acquireAsyncContext(); acquired != nil {
			t.Cleanup(acquired.release)
		}
	}
}

func TestWritesAndSyncsSucceedAndFailWithAndWithoutAsyncContext(t *testing.T) {
	for name, hasContext := range map[string]bool{"asynchronous": true, "blocking": false} {
		t.Run(name, func(t *testing.T) {
			if !hasContext {
				occupyAsyncContexts(t)
			}
			path := filepath.Join(t.TempDir(), "segment")
			file, err := OS.OpenSparseFile(path)
			require.NoError(t, err)
			pages := buffer.Get(2 * MinDirectWriteBytes)
			defer pages.Release()
			expected := pages.Bytes()
			_, _ = rand.Read(expected)
			require.NoError(t, file.WritePages(PageBytes, expected[:PageBytes], expected[PageBytes:]))
			require.NoError(t, file.Sync())
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual[PageBytes:]))

			require.NoError(t, file.Close())
			require.Error(t, file.WritePages(0, expected))
			require.Error(t, file.Sync())
		})
	}
}

func TestErrorsOfWritesAndSyncsReachTheCaller(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	pages := buffer.Get(MinDirectWriteBytes)
	defer pages.Release()
	file := dualFile{osFile: osFile{File: full}, direct: osFile{File: full}}
	require.ErrorIs(t, file.WritePages(0, pages.Bytes()), unix.ENOSPC)
	require.ErrorIs(t, file.Sync(), unix.EINVAL)

	require.ErrorIs(t, file.convertAsyncResult("fdatasync", -int64(unix.EIO)), unix.EIO)
}
