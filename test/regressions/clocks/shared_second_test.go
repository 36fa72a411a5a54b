package clocks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestPutAfterDeleteLowersNoDate(t *testing.T) {
	config := clustertest.Config{CoordinatorCount: 1}
	runWithClockSteps(t, config, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
		first, node := f.PutAndGetDate("photo", 100), f.Cluster.Coordinators[0]
		require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, "photo", nil))
		errors.stepWallClock(node, -2*time.Second)
		require.Equal(t, first, f.PutAndGetDate("photo", 100))
	})
}

func TestVersionsOfOneSecondAreMarked(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		getCurrent := func(key string) (info client.ObjectInfo) {
			options := &client.GetOptions{Check: func(found client.ObjectInfo) error {
				info = found
				return nil
			}}
			object, err := f.Store.Get(t.Context(), harness.Bucket, key, options)
			require.NoError(t, err)
			require.NoError(t, object.Close())
			return info
		}
		// In steps, p is a put, d a delete, r the removal of the current version and a space the next second.
		check := func(prefix, steps string, expected bool) {
			key := prefix + steps
			for _, step := range " " + steps {
				switch step {
				case 'p':
					f.PutAndGetDate(key, 100)
				case 'd':
					require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, nil))
				case 'r':
					options := &client.DeleteOptions{VersionID: getCurrent(key).VersionID}
					require.NoError(t, f.Store.Delete(t.Context(), harness.Bucket, key, options))
				default:
					time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
				}
			}
			require.Equal(t, expected, getCurrent(key).SharesSecond, key)
		}
		for _, prefix := range []string{"unversioned/", "versioned/"} {
			for steps, expected := range map[string]bool{
				"p": false, "pp": true, "pdp": true, "pp p": false, "p dp": false, "pd p": false,
			} {
				check(prefix, steps, expected)
			}
			require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		}
		for steps, expected := range map[string]bool{"ppr": true, "p pr": false, "p prp": true} {
			check("removed/", steps, expected)
		}
	})
}
