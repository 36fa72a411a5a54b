package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/md5test"
)

func (f *fixture) removeListedVersion(key string, index int) {
	f.t.Helper()
	options := &client.DeleteOptions{VersionID: f.listVersions(key)[index].VersionID}
	require.NoError(f.t, f.Delete(f.t.Context(), bucket, key, options))
}

func TestUndeleteDeletesOnlyKeysThatWereProvablyAbsent(t *testing.T) {
	t.Parallel()
	for version, createdAction := range map[protocol.ClusterVersion]client.UndeleteAction{1: "skip-unknown", 2: "delete"} {
		t.Run(string(createdAction), func(t *testing.T) {
			runWithCluster(t, clustertest.Config{InitialVersion: &version}, func(t *testing.T, store *fixture) {
				store.putContent("unversioned", []byte("original"))
				at := markTime()
				store.putContent("unversioned", []byte("edited"))
				store.setVersioning(client.VersioningEnabled)
				require.Equal(t, actionsByKey{"unversioned": "skip-unknown"},
					store.undeleteKeys("unversioned", client.UndeleteOptions{At: at, DeleteNewer: true}))

				store.putContent("expired", []byte("original"))
				store.deleteKeys("deleted")
				options := client.UndeleteOptions{Recursive: true, At: markTime(), DeleteNewer: true}
				for _, key := range []string{"expired", "deleted", "created"} {
					store.putContent(key, []byte("edited"))
				}
				store.removeListedVersion("expired", 1)
				require.Equal(t, actionsByKey{"expired": "skip-unknown", "deleted": "delete", "created": createdAction},
					store.undeleteKeys("", options))
				store.requireContent("expired", []byte("edited"))
			})
		})
	}
}

func TestUndeleteYieldsToPromotionsAndChangesOfTags(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{"until", "preview", "listing"} {
		t.Run("after "+phase, func(t *testing.T) {
			runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
				store.setVersioning(client.VersioningEnabled)
				store.putContent("promoted", []byte("original"))
				store.putContent("tagged", []byte("original"))
				options := client.UndeleteOptions{Recursive: true, At: markTime()}
				for _, key := range []string{"promoted", "promoted", "tagged"} {
					store.putContent(key, []byte("edited"))
				}
				changeKeys := func() {
					store.removeListedVersion("promoted", 0)
					require.NoError(t, store.SetTags(t.Context(), bucket, "tagged", map[string]string{"album": "7"}))
				}
				caller := store
				switch phase {
				case "until":
					options.Until = markTime()
					changeKeys()
				case "preview":
					options.Until, options.DryRun = time.Now(), true
					require.Equal(t, actionsByKey{"promoted": "copy", "tagged": "copy"}, store.undeleteKeys("", options))
					options.DryRun = false
					changeKeys()
				default:
					caller = store.connectWithListingHook(changeKeys)
				}
				require.Equal(t, actionsByKey{"promoted": "skip-changed", "tagged": "skip-changed"},
					caller.undeleteKeys("", options))
			})
		})
	}
}

func TestUndeleteRestoresContentWithTheSameMD5(t *testing.T) {
	original, colliding := md5test.GetCollision(t)
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		etag := store.putContent("cat", original).ETag
		options := client.UndeleteOptions{At: markTime()}
		require.Equal(t, etag, store.putContent("cat", colliding).ETag)
		require.Equal(t, actionsByKey{"cat": "copy"}, store.undeleteKeys("cat", options))
		require.Empty(t, store.undeleteKeys("cat", options))
		store.requireContent("cat", original)
	})
}

func TestDeleteAllVersionsKeepsANullMarkerThatFollowsItsListing(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("cat", []byte("null"))
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("numbered"))
		store.setVersioning(client.VersioningSuspended)
		require.NoError(t, store.EnableFeed(t.Context(), bucket, nil))
		eraser := store.connectWithListingHook(func() { store.deleteKeys("cat") })
		_, err := eraser.DeleteAllVersions(t.Context(), bucket, "cat", nil)
		require.NoError(t, err)
		for page, err := range store.WatchPages(t.Context(), bucket, client.FromOldest) {
			require.NoError(t, err)
			require.Len(t, page.Events, 2)
			require.Equal(t, client.EventDelete, page.Events[0].Kind)
			require.Equal(t, client.EventDeleteVersion, page.Events[1].Kind)
			break
		}
	})
}

func TestUndeleteRestoresNoVersionThatWasPromotedOnlyLater(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("photo"))
		currentTime := markTime()
		store.deleteKeys("cat")
		deletedTime := markTime()
		store.removeListedVersion("cat", 0)
		promotedTime := markTime()
		store.deleteKeys("cat")
		for at, expected := range map[time.Time]client.UndeleteAction{
			currentTime: "unmark", deletedTime: "skip-newer", promotedTime: "unmark",
		} {
			actual := store.undeleteKeys("cat", client.UndeleteOptions{At: at, DryRun: true})
			require.Equal(t, actionsByKey{"cat": expected}, actual)
		}
	})
}

func TestUndeleteKeepsAKeyThatWasErasedAndPutAgain(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("original"))
		options := client.UndeleteOptions{At: markTime(), DeleteNewer: true}
		store.removeListedVersion("cat", 0)
		store.putContent("cat", []byte("edited"))
		require.Equal(t, actionsByKey{"cat": "skip-unknown"}, store.undeleteKeys("cat", options))
	})
}

// hideAndPromoteTwice leaves "cat" deleted, and returns a time within and a time after its first deletion.
func (f *fixture) hideAndPromoteTwice() (hiddenTime, currentTime time.Time) {
	f.setVersioning(client.VersioningEnabled)
	f.putContent("cat", []byte("photo"))
	f.deleteKeys("cat")
	hiddenTime = markTime()
	f.removeListedVersion("cat", 0)
	currentTime = markTime()
	f.deleteKeys("cat")
	f.removeListedVersion("cat", 0)
	f.deleteKeys("cat")
	return hiddenTime, currentTime
}

func TestUndeleteRestoresAVersionThatWasCurrentBetweenTwoPromotions(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		_, currentTime := store.hideAndPromoteTwice()
		require.Equal(t, actionsByKey{"cat": "unmark"}, store.undeleteKeys("cat", client.UndeleteOptions{At: currentTime}))
	})
}

func TestUndeleteRestoresNoVersionThatWasHiddenTwoPromotionsAgo(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		hiddenTime, _ := store.hideAndPromoteTwice()
		actual := store.undeleteKeys("cat", client.UndeleteOptions{At: hiddenTime})
		require.Equal(t, actionsByKey{"cat": "skip-newer"}, actual)
	})
}

func TestUndeleteSkipsAKeyWhoseHiddenIntervalsWereDiscarded(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		hiddenTime, currentTime := store.hideAndPromoteTwice()
		for range 15 {
			store.removeListedVersion("cat", 0)
			store.deleteKeys("cat")
		}
		for at, expected := range map[time.Time]client.UndeleteAction{hiddenTime: "skip-unknown", currentTime: "unmark"} {
			actual := store.undeleteKeys("cat", client.UndeleteOptions{At: at, DryRun: true})
			require.Equal(t, actionsByKey{"cat": expected}, actual)
		}
	})
}

func TestUndeleteKeepsAKeyThatWasDeletedBeforeVersioning(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("cat", []byte("original"))
		options := client.UndeleteOptions{At: markTime(), DeleteNewer: true}
		store.deleteKeys("cat")
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("edited"))
		require.Equal(t, actionsByKey{"cat": "skip-unknown"}, store.undeleteKeys("cat", options))
	})
}

func TestUndeleteDeletesANewKeyAfterAnOldMarkerHasExpired(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.deleteKeys("dog")
		options := client.UndeleteOptions{At: markTime(), DeleteNewer: true}
		store.removeListedVersion("dog", 0)
		store.putContent("cat", []byte("photo"))
		require.Equal(t, actionsByKey{"cat": "delete"}, store.undeleteKeys("cat", options))
	})
}

func TestUndeleteKeepsAKeyOfARecreatedBucket(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.putContent("cat", []byte("original"))
		options := client.UndeleteOptions{At: markTime(), DeleteNewer: true}
		store.deleteKeys("cat")
		require.NoError(t, store.DeleteBucket(t.Context(), bucket))
		require.NoError(t, store.CreateBucket(t.Context(), bucket))
		store.setVersioning(client.VersioningEnabled)
		store.putContent("cat", []byte("original"))
		require.Equal(t, actionsByKey{"cat": "skip-unknown"}, store.undeleteKeys("cat", options))
	})
}

func TestUndeleteKeepsAKeyThatWasOverwrittenWhileVersioningWasSuspended(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.setVersioning(client.VersioningSuspended)
		store.putContent("cat", []byte("original"))
		options := client.UndeleteOptions{At: markTime(), DeleteNewer: true}
		store.putContent("cat", []byte("edited"))
		store.setVersioning(client.VersioningEnabled)
		require.Equal(t, actionsByKey{"cat": "skip-unknown"}, store.undeleteKeys("cat", options))
	})
}

func TestUndeleteKeepsAPutThatWasUndecidedAtItsStart(t *testing.T) {
	runWithDefaultCluster(t, func(t *testing.T, store *fixture) {
		store.setVersioning(client.VersioningEnabled)
		store.putContent("photo", []byte("original"))
		store.putContent("deleted", []byte("original"))
		options := client.UndeleteOptions{Recursive: true, At: markTime(), DryRun: true}
		for _, volume := range store.cluster.Volumes {
			store.cluster.Fabric.SetDelay(clientHost, volume.Name, 150*time.Millisecond)
		}
		var put sync.WaitGroup
		put.Go(func() { store.putContent("photo", []byte("slow write")) })
		time.Sleep(50 * time.Millisecond)
		operator := store.connect(client.Config{})
		operator.deleteKeys("deleted") // It logs the slow put's Prepare, and gets a higher version ID.

		options.Until = time.Now()
		operator.undeleteKeys("", options)
		put.Wait()
		options.DryRun = false
		require.Equal(t, actionsByKey{"photo": "skip-changed", "deleted": "unmark"}, operator.undeleteKeys("", options))
		operator.requireContent("photo", []byte("slow write"))
	})
}
