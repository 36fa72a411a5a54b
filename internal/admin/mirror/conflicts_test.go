package mirror

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

type kindsByKey = map[string]DifferenceKind

var expectedConflicts = kindsByKey{
	"added": OnlyInDestination, "overwritten": OtherContent, "tagged": OtherMetadata, "with-header": OtherMetadata,
}

// recordDifferences returns the map that receives the differences of the following runs.
func (f *fixture) recordDifferences() kindsByKey {
	kinds := kindsByKey{}
	f.config.OnDifference = func(difference Difference) { kinds[difference.Key] = difference.Kind }
	return kinds
}

func (f *fixture) putCopy(key, content string, options *client.PutOptions) {
	_, err := f.store.Put(f.Context(), "copy", key, strings.NewReader(content), options)
	require.NoError(f, err)
}

// createConflicts mirrors some keys, and then writes expectedConflicts to the destination and "missing" to the source.
func (f *fixture) createConflicts() {
	for _, key := range []string{"equal", "overwritten", "tagged", "with-header"} {
		f.put(key, strings.NewReader("source"))
	}
	require.NoError(f, Run(f.Context(), f.config))
	f.put("missing", strings.NewReader("source"))
	f.putCopy("added", "unique", nil)
	f.putCopy("overwritten", "unique", nil)
	f.putCopy("with-header", "source", &client.PutOptions{Headers: map[string]string{"x-amz-meta-owner": "unique"}})
	require.NoError(f, f.store.SetTags(f.Context(), "copy", "tagged", map[string]string{"album": "unique"}))
}

func (f *fixture) listCopyVersions() (versions []client.ObjectInfo) {
	for version, err := range f.store.ListAllVersions(f.Context(), "copy", "") {
		require.NoError(f, err)
		if !version.IsDeleteMarker {
			info, err := f.store.HeadVersion(f.Context(), "copy", version.Key, version.VersionID)
			require.NoError(f, err)
			versions = append(versions, client.ObjectInfo{Key: info.Key, ETag: info.ETag, Headers: info.Headers})
		}
	}
	return versions
}

// runWithEachListing calls test with conflicts, and with a configuration whose next run lists all keys.
func runWithEachListing(t *testing.T, test func(*fixture)) {
	for name, causeListing := range map[string]func(*fixture){
		"resync":         func(f *fixture) { f.config.Resyncs = true },
		"first run":      func(f *fixture) { f.config.StatePath, f.config.Resyncs = f.config.StatePath+".new", true },
		"expired cursor": (*fixture).expireCursors,
		"replaced feed": func(f *fixture) {
			require.NoError(f, f.store.DisableFeed(f.Context(), "source"))
			require.NoError(f, f.store.EnableFeed(f.Context(), "source", nil))
			f.config.Resyncs = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBuckets(t, func(f *fixture) {
				f.createConflicts()
				causeListing(f)
				test(f)
			})
		})
	}
}

func TestListingStopsAtConflictsUntilTheyAreDiscarded(t *testing.T) {
	runWithEachListing(t, func(f *fixture) {
		expected := f.listCopyVersions()
		for range 2 {
			conflicts := f.recordDifferences()
			err := Run(f.Context(), f.config)
			require.Equal(f, expected, f.listCopyVersions())
			require.ErrorIs(f, err, ErrConflicts)
			require.Equal(f, expectedConflicts, conflicts)
		}
		f.config.DiscardsConflicts = true
		require.NoError(f, Run(f.Context(), f.config))
		require.Equal(f, f.listETags("source"), f.listETags("copy"))
	})
}

func TestListingKeepsConflictsAsVersions(t *testing.T) {
	runWithEachListing(t, func(f *fixture) {
		require.NoError(f, f.store.SetVersioning(f.Context(), "copy", client.VersioningEnabled))
		expected := f.listCopyVersions()
		require.NoError(f, Run(f.Context(), f.config))
		require.Equal(f, f.listETags("source"), f.listETags("copy"))
		require.Subset(f, f.listCopyVersions(), expected)
		result, err := Compare(f.Context(), f.config)
		require.NoError(f, err)
		require.Equal(f, Comparison{KeepsVersions: true}, result)
	})
}

func TestResumedListingStopsAtConflictsAfterVersioningWasSuspended(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.createConflicts()
		require.NoError(f, f.store.SetVersioning(f.Context(), "copy", client.VersioningEnabled))
		f.config.Resyncs = true
		stop := f.start(func(client.ObjectInfo) { time.Sleep(10 * time.Second) })
		time.Sleep(5 * time.Second)
		stop()
		require.NoError(f, f.store.SetVersioning(f.Context(), "copy", client.VersioningSuspended))
		f.config.Resyncs = false
		conflicts := f.recordDifferences()
		require.ErrorIs(f, Run(f.Context(), f.config), ErrConflicts)
		require.Equal(f, OtherContent, conflicts["overwritten"])
	})
}

func TestResyncWithoutConflictsNeedsNoFlag(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("equal", strings.NewReader("source"))
		f.put("missing", strings.NewReader("source"))
		f.putCopy("equal", "source", nil)
		f.putCopy("kept", "unique", nil)
		require.NoError(f, f.store.SetTags(f.Context(), "source", "equal", map[string]string{"album": "7"}))
		f.config.Resyncs, f.config.SkipsDeletes = true, true
		require.NoError(f, Run(f.Context(), f.config))
		require.Len(f, f.listETags("copy"), 3)
	})
}

func TestCompareListsDifferencesAndChangesNothing(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.createConflicts()
		require.NoError(f, f.store.DisableFeed(f.Context(), "source"))
		expected, differences := f.listCopyVersions(), f.recordDifferences()
		result, err := Compare(f.Context(), f.config)
		require.NoError(f, err)
		require.Equal(f, Comparison{MissingCount: 1, ConflictCount: len(expectedConflicts)}, result)
		require.Equal(f, OnlyInSource, differences["missing"])
		delete(differences, "missing")
		require.Equal(f, expectedConflicts, differences)
		require.Equal(f, expected, f.listCopyVersions())
	})
}

// unreadableDestination fails each Get with the next of errs, and then with none.
type unreadableDestination struct {
	Destination
	errs *[]error
}

func (d unreadableDestination) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if len(*d.errs) == 0 {
		return d.Destination.Get(ctx, key)
	}
	err := (*d.errs)[0]
	*d.errs = (*d.errs)[1:]
	return nil, err
}

func TestComparisonWaitsThroughAnOutageAndReportsAnUnreadableObject(t *testing.T) {
	runWithBuckets(t, func(f *fixture) {
		f.put("photo", strings.NewReader("source"))
		f.putCopy("photo", "source", nil)
		errs := []error{client.ErrUnreadable, client.ErrUnavailable, client.ErrUnavailable}
		f.config.Destination, f.config.Resyncs = unreadableDestination{f.config.Destination, &errs}, true
		conflicts := f.recordDifferences()
		require.ErrorIs(f, Run(f.Context(), f.config), ErrConflicts)
		require.Equal(f, kindsByKey{"photo": Unreadable}, conflicts)
		require.NoError(f, Run(f.Context(), f.config))
		require.Empty(f, errs)
	})
}
