package logging

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestSlowReaderReceivesTheRecordOfEveryExpiry(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "The log can omit expiries", Failure: "Should be zero"})
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		defer output.Close()
		time.AfterFunc(time.Second, func() { _, _ = io.Copy(io.Discard, reader) })
		writer := NewWriter(output, func(uint64) {})
		record := []byte(`{"msg":"expired","key":"` + strings.Repeat("k", 1000) + `"}` + "\n")
		for range 3 * maxPendingBytes / len(record) {
			_, _ = writer.Write(record)
		}
		writer.Close()
		require.Zero(t, writer.CountDropped())
	})
}
