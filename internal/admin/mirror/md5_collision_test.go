package mirror

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/internal/testutil/md5test"
)

func TestResyncOverwritesOtherContentWithTheSameMD5(t *testing.T) {
	const failure = "the destination differs from the source"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "`mirror --resync` keeps other content with the same MD5", Failure: failure,
	})
	runWithBuckets(t, func(f *fixture) {
		expected, colliding := md5test.GetCollision(f)
		f.put("photo", bytes.NewReader(expected))
		_, err := f.store.Put(f.Context(), "copy", "photo", bytes.NewReader(colliding), nil)
		require.NoError(f, err)
		f.config.Resyncs = true
		require.NoError(f, Run(f.Context(), f.config))

		object, err := f.store.Get(f.Context(), "copy", "photo", nil)
		require.NoError(f, err)
		defer object.Close()
		actual, err := io.ReadAll(object)
		require.NoError(f, err)
		require.Equal(f, expected, actual, failure)
	})
}
