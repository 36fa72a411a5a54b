package logging

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsWholeRecordsAndReportsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 10_000
		record := []byte(strings.Repeat("a", 999) + "\n")
		reader, output := io.Pipe()
		var reportedCount uint64
		w := NewWriter(output, func(count uint64) { reportedCount += count })
		for range recordCount {
			_, err := w.Write(record)
			require.NoError(t, err)
			synctest.Wait()
		}
		go func() {
			w.Close()
			output.Close()
		}()
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		writtenCount := 1 + maxPendingBytes/len(record)
		require.True(t, bytes.Equal(bytes.Repeat(record, writtenCount), written), "%d bytes were written", len(written))
		require.EqualValues(t, recordCount-writtenCount, w.CountDropped())
		require.Equal(t, w.CountDropped(), reportedCount)
	})
}

func TestWriteThroughSucceedsOnlyOnceTheOutputHasTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		w := NewWriter(&written, func(uint64) {})
		writeThrough := func(record string) error { return w.WriteThrough(func() { _, _ = w.Write([]byte(record)) }) }
		require.NoError(t, writeThrough("a\n"))
		require.NoError(t, writeThrough("b\n"))
		synctest.Wait()
		require.Equal(t, "a\nb\n", written.String())
		require.ErrorIs(t, writeThrough(strings.Repeat("c", maxPendingBytes+1)), errSlowOutput)
		w.Close()

		_, blockedOutput := io.Pipe()
		w = NewWriter(blockedOutput, func(uint64) {})
		require.ErrorIs(t, writeThrough("a\n"), errSlowOutput)
		blockedOutput.Close()
		require.NoError(t, writeThrough("b\n"))
		w.Close()
		require.EqualValues(t, 2, w.CountDropped())
	})
}

func TestWriteThroughFailsFastWhileAnEarlierWriteIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		defer output.Close()
		w := NewWriter(output, func(uint64) {})
		defer w.Close()
		writeRecord := func() { _, _ = w.Write([]byte("record\n")) }
		require.ErrorIs(t, w.WriteThrough(writeRecord), errSlowOutput)
		startTime := time.Now()
		err := w.WriteThrough(writeRecord)
		duration := time.Since(startTime)
		go func() { _, _ = io.Copy(io.Discard, reader) }()
		require.ErrorIs(t, err, errSlowOutput)
		require.Equal(t, minWriteInterval, duration)
		require.NoError(t, w.WriteThrough(writeRecord))
	})
}

func TestSyncWriterWaitsOnceForABlockedOutputAndKeepsItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		w := SyncWriter{NewWriter(output, func(uint64) {})}
		defer w.Close()
		defer output.Close()
		for range 2 {
			startTime := time.Now()
			for _, record := range []string{"a\n", "b\n", "c\n"} {
				_, err := w.Write([]byte(record))
				require.NoError(t, err)
			}
			require.Equal(t, syncWriteTimeout, time.Since(startTime))
			written := make([]byte, 6)
			_, err := io.ReadFull(reader, written)
			require.NoError(t, err)
			require.Equal(t, "a\nb\nc\n", string(written))
			synctest.Wait()
		}
	})
}

func TestSyncWriterReturnsOnceTheOutputHasTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDelay = syncWriteTimeout / 2
		reader, output := io.Pipe()
		w, startTime := SyncWriter{NewWriter(output, func(uint64) {})}, time.Now()
		defer w.Close()
		defer output.Close()
		go func() {
			time.Sleep(readDelay)
			_, _ = io.Copy(io.Discard, reader)
		}()
		_, err := w.Write([]byte("a\n"))
		require.NoError(t, err)
		require.Equal(t, readDelay, time.Since(startTime))
	})
}
