package disk

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestResidentReaderReadsOnlyCachedPagesAndTouchesNoInode(t *testing.T) {
	path, pageBytes := filepath.Join(t.TempDir(), "file"), os.Getpagesize()
	expected, actual := make([]byte, 4*pageBytes), make([]byte, 2*pageBytes)
	_, _ = rand.Read(expected)
	file, err := OS.OpenSparseFile(path)
	require.NoError(t, err)
	require.NoError(t, file.WritePages(0, expected))
	require.NoError(t, file.Sync())
	descriptor, reader := file.(dualFile).Fd(), NewResidentReader(file)
	if _, err := unix.Preadv2(int(descriptor), [][]byte{actual}, 0, unix.RWF_NOWAIT); err != nil ||
		unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0) != nil {
		require.False(t, reader.TryRead(actual, 0))
		t.Skip("kernel or file system lacks RWF_NOWAIT or cachestat")
	}
	require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Time{}))
	require.True(t, reader.TryRead(actual, 5))
	require.Equal(t, expected[5:][:len(actual)], actual)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.EqualValues(t, 1, status.Atim.Sec)
	require.False(t, reader.TryRead(actual, int64(3*pageBytes)), "the range ends after the file")

	require.NoError(t, unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED))
	if !isResident(descriptor, 0, pageBytes) { // tmpfs keeps its pages.
		require.False(t, reader.TryRead(actual, 0))
		require.False(t, isResident(descriptor, 0, pageBytes), "TryRead has started a disk read")
	}
	require.NoError(t, file.Close())
	require.False(t, reader.TryRead(actual, 0))
}
