package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestPutAfterDeleteLowersNoDate(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{CoordinatorCount: 1}, func(t *testing.T, f *fixture, errors *clockErrors) {
		first, node := f.putAndGetDate("photo", 100), f.cluster.Coordinators[0]
		require.NoError(t, f.store.Delete(t.Context(), bucket, "photo", nil))
		errors.stepWallClock(node, -2*time.Second)
		require.Equal(t, first, f.putAndGetDate("photo", 100))
	})
}

func TestVersionsOfOneSecondAreMarked(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		getCurrent := func(key string) (info client.ObjectInfo) {
			object, err := f.store.Get(t.Context(), bucket, key, &client.GetOptions{Check: func(found client.ObjectInfo) error {
				info = found
				return nil
			}})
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
					f.putAndGetDate(key, 100)
				case 'd':
					require.NoError(t, f.store.Delete(t.Context(), bucket, key, nil))
				case 'r':
					options := &client.DeleteOptions{VersionID: getCurrent(key).VersionID}
					require.NoError(t, f.store.Delete(t.Context(), bucket, key, options))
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
			require.NoError(t, f.store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
		}
		for steps, expected := range map[string]bool{"ppr": true, "p pr": false, "p prp": true} {
			check("removed/", steps, expected)
		}
	})
}
