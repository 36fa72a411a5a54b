package logging

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestWriteThroughFailsIfTheOutputIsClosed(t *testing.T) {
	const failure = "the delete may run without its record"
	knownbug.ExpectFailure(t, knownbug.Bug{Title: "The log omits deletes while its output fails", Failure: failure})
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		require.NoError(t, reader.Close())
		writer := NewWriter(output, func(uint64) {})
		err := writer.WriteThrough(func() { _, _ = writer.Write([]byte(`{"msg":"delete begins"}` + "\n")) })
		writer.Close()
		require.Error(t, err, failure)
	})
}
