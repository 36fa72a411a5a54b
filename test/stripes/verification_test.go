package stripes

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestConversionAvoidsAVolumeWhoseFragmentsFailVerification(t *testing.T) {
	const failure = "chunks stay replicated although 11 of the 12 volumes are intact"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "One faulty disk can keep chunks from being converted", Failure: failure,
	})
	runWithVolumes(t, 12, 3, func(t *testing.T, f *fixture) {
		const photoCount = 10
		f.putPhotos(photoCount)
		// A 5+4 stripe and its verifier need 10 volumes.
		injectIntoSegments(f.Cluster.Volumes[:1], disktest.Read, func() error { return syscall.EIO })
		f.setRule()
		time.Sleep(time.Minute)
		f.requireContents()
		status := f.getStatus().Stripes
		require.EqualValues(t, photoCount, status.ConvertedCount, "%s: %v", failure, status)
	})
}
