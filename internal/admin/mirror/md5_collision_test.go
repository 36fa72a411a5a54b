package mirror

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/md5test"
)

func TestResyncOverwritesOtherContentWithTheSameMD5(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		expected, colliding := md5test.GetCollision(f)
		f.put("photo", bytes.NewReader(expected))
		_, err := f.store.Put(f.Context(), "copy", "photo", bytes.NewReader(colliding), nil)
		require.NoError(f, err)
		f.config.Resyncs = true
		require.ErrorIs(f, Run(f.Context(), f.config), ErrConflicts)
		f.config.DiscardsConflicts = true
		require.NoError(f, Run(f.Context(), f.config))

		object, err := f.store.Get(f.Context(), "copy", "photo", nil)
		require.NoError(f, err)
		defer object.Close()
		actual, err := io.ReadAll(object)
		require.NoError(f, err)
		require.Equal(f, expected, actual)
	})
}
