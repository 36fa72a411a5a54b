package stripes

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestConversionAvoidsAVolumeWhoseFragmentsFailVerification(t *testing.T) {
	// A 5+4 stripe and its verifier need 10 of the 12 volumes. With 8+3, the faulty volume must be the verifier.
	for shape, domainCount := range map[string]int{"5+4": 3, "8+3": 12} {
		t.Run(shape, func(t *testing.T) {
			runWithVolumes(t, 12, domainCount, func(t *testing.T, f *fixture) {
				const photoCount = 10
				f.putPhotos(photoCount)
				injectIntoSegments(f.Cluster.Volumes[:1], disktest.Read, func() error { return syscall.EIO })
				f.setRule()
				time.Sleep(time.Minute)
				f.requireContents()
				status := f.getStatus().Stripes
				require.EqualValues(t, photoCount, status.ConvertedCount, "%v", status)
			})
		})
	}
}
