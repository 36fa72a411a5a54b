package mirror

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// cancellingDestination ends the run at the first read of its comparison.
type cancellingDestination struct {
	Destination
	cancel context.CancelFunc
}

func (d cancellingDestination) Get(context.Context, string) (io.ReadCloser, error) {
	d.cancel()
	return nil, context.Canceled
}

func TestResyncThatIsStoppedDuringItsComparisonMustBeRepeated(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("kept", strings.NewReader("source"))
		f.put("lost", strings.NewReader("source"))
		require.NoError(f, Run(f.Context(), f.config))
		require.NoError(f, f.store.Delete(f.Context(), "copy", "lost", nil))

		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		stopped := f.config
		stopped.Destination = cancellingDestination{f.config.Destination, cancel}
		stopped.Resyncs, stopped.IsOnce = true, false
		require.NoError(f, Run(ctx, stopped))
		require.ErrorIs(f, Run(f.Context(), f.config), ErrNeedsResync)

		for _, resyncs := range []bool{true, false} {
			f.config.Resyncs = resyncs
			require.NoError(f, Run(f.Context(), f.config))
			require.Equal(f, f.listETags("source"), f.listETags("copy"))
		}
	})
}

func TestMirrorResumesAfterConflictsHaveRefusedAResync(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.createConflicts()
		f.recordDifferences()
		resync := f.config
		resync.Resyncs = true
		require.ErrorIs(f, Run(f.Context(), resync), ErrConflicts)
		require.NoError(f, Run(f.Context(), f.config))
		require.Contains(f, f.listETags("copy"), "missing")
	})
}
