package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The fixture's destination is the first site, which has acknowledged writes that never reached the second site.
func TestReturnToTheFirstSiteKeepsUnmirroredWrites(t *testing.T) {
	runWithEachDestination(t, smallCluster, func(t *testing.T, f *mirrorFixture) {
		firstSite, secondSite := f.destination, f.source
		mustPutText(t, firstSite, "unmirrored", "only copy")
		mustPutText(t, firstSite, "edited", "later edit")
		mustPutText(t, secondSite, "edited", "first edit")
		mustPutText(t, secondSite, "new", "photo")
		expected := f.mustDescribe(f.destinationStore)

		preview := f.runOnce("--resync", "--dry-run")
		require.Zero(t, preview.ExitCode, preview.Stderr)
		require.Contains(t, preview.Stdout, `{"difference":"only-in-source","key":"new"}`)
		require.Contains(t, preview.Stdout, `{"missing_count":1,"conflict_count":2,"keeps_versions":false}`)
		refusal := f.runOnce("--resync")
		requireFailure(t, refusal, exitFailure, "the destination has 2 objects")
		require.Contains(t, refusal.Stdout, `{"difference":"only-in-destination","key":"unmirrored"}`)
		require.Contains(t, refusal.Stdout, `{"difference":"other-content","key":"edited"}`)
		require.Equal(t, expected, f.mustDescribe(f.destinationStore))
		require.NoFileExists(t, f.statePath)

		firstSite.MustRun("bucket", "versioning", "enable", "photos")
		f.mustRunOnce("--resync")
		require.Equal(t, "first edit", firstSite.MustRun("get", "photos/edited", "-"))
		require.Equal(t, "photo", firstSite.MustRun("get", "photos/new", "-"))
		require.Equal(t, "later edit", firstSite.MustRun("get", "photos/edited", "-", "--version-id", "null"))
		require.Equal(t, "only copy", firstSite.MustRun("get", "photos/unmirrored", "-", "--version-id", "null"))
	})
}
