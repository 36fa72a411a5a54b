package disk

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestReadsSeeAdjacentDirectAndBufferedWrites(t *testing.T) {
	const pairCount = 64
	file, err := OS.OpenSparseFile(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	// The runtime aligns an allocation of this size to a page.
	expected := make([]byte, pairCount*(PageBytes+MinDirectWriteBytes))
	for index := range expected {
		expected[index] = byte(index%251 + 1)
	}
	require.NoError(t, file.Allocate(0, int64(len(expected))))

	var writtenBytes atomic.Int64
	var reader errgroup.Group
	reader.Go(func() error {
		actual := make([]byte, PageBytes)
		for end := int64(0); end < int64(len(expected)) && t.Context().Err() == nil; {
			if end = writtenBytes.Load(); end == 0 {
				continue
			}
			if _, err := file.ReadAt(actual, end-PageBytes); err != nil {
				return err
			}
			if !bytes.Equal(actual, expected[end-PageBytes:end]) {
				return fmt.Errorf("page before offset %d is stale", end)
			}
		}
		return nil
	})
	for range pairCount {
		for _, length := range []int64{PageBytes, MinDirectWriteBytes} {
			offset := writtenBytes.Load()
			require.NoError(t, file.WritePages(offset, expected[offset:offset+length]))
			writtenBytes.Add(length)
		}
	}
	require.NoError(t, reader.Wait())
	actual := make([]byte, len(expected))
	_, err = file.ReadAt(actual, 0)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestUncachedReadSeesUnsyncedWritesAtAnyAlignment(t *testing.T) {
	file, err := OS.OpenSparseFile(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	expected := bytes.Repeat([]byte("0123456789abcdef"), 4*PageBytes/16)
	require.NoError(t, file.WritePages(0, expected))
	require.NoError(t, file.Truncate(int64(len(expected)-5)))
	for _, offset := range []int{0, 7, PageBytes} {
		actual := make([]byte, 16*PageBytes)
		readBytes, err := file.ReadUncached(int64(offset), actual[:PageBytes], actual[PageBytes:])
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected[offset:len(expected)-5], actual[:readBytes])
	}
}
