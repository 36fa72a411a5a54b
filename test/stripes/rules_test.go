package stripes

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// listStripedKeys also requires that the listing agrees with each object's own description.
func (f *fixture) listStripedKeys() (keys []string) {
	for listed, err := range f.Store.ListAll(f.T.Context(), harness.Bucket, "") {
		require.NoError(f.T, err)
		require.Equal(f.T, f.RequireObject(harness.Bucket, listed.Key, f.contents[listed.Key]).IsStriped, listed.IsStriped)
		if listed.IsStriped {
			keys = append(keys, listed.Key)
		}
	}
	return keys
}

func TestRulesConvertOnlyWhatTheirFiltersMatch(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		for key, size := range map[string]int{
			"default/large": 128 << 10, "default/small": 128<<10 - 1, "sized/large": 64 << 10, "sized/small": 60_000,
			"disabled/a": photoBytes, "future/a": photoBytes, "past/a": photoBytes, "other": photoBytes,
		} {
			f.putObject(key, size)
		}
		tags := map[string]string{"class": "cold"}
		f.contents["tagged"] = f.contents["other"]
		_, err := f.Store.Put(t.Context(), harness.Bucket, "tagged", bytes.NewReader(f.contents["tagged"]),
			&client.PutOptions{Tags: tags})
		require.NoError(t, err)
		atOnce, today := &client.Transition{}, time.Now().UTC().Truncate(client.Day)
		f.SetRules(
			client.LifecycleRule{ID: "default", Prefix: "default/", Transition: atOnce},
			client.LifecycleRule{ID: "sized", Prefix: "sized/", MinSize: 1, Transition: atOnce},
			client.LifecycleRule{ID: "disabled", Prefix: "disabled/", Disabled: true, Transition: atOnce},
			client.LifecycleRule{ID: "future", Prefix: "future/", Transition: &client.Transition{On: today.Add(client.Day)}},
			client.LifecycleRule{ID: "past", Prefix: "past/", Transition: &client.Transition{On: today}},
			client.LifecycleRule{ID: "tagged", Tags: tags, Transition: atOnce},
		)
		time.Sleep(3 * time.Minute)
		require.Equal(t, []string{"default/large", "past/a", "sized/large", "tagged"}, f.listStripedKeys())
	})
}

func TestObjectIsConvertedAtItsAgeAndOverwriteIsReplicated(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		f.SetRules(client.LifecycleRule{ID: "old", Transition: &client.Transition{After: 2 * time.Minute}})
		f.putObject("photo", photoBytes)
		time.Sleep(110 * time.Second)
		require.Empty(t, f.listStripedKeys())
		time.Sleep(3 * time.Minute)
		require.Equal(t, []string{"photo"}, f.listStripedKeys())
		f.putObject("photo", photoBytes)
		require.Empty(t, f.listStripedKeys())
	})
}

func TestNoncurrentTransitionSparesCurrentAndNewestVersions(t *testing.T) {
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Store.SetVersioning(t.Context(), harness.Bucket, client.VersioningEnabled))
		for range 4 {
			f.putObject("photo", photoBytes)
		}
		f.SetRules(client.LifecycleRule{ID: "old", NoncurrentTransition: &client.Transition{KeepNoncurrent: 1}})
		time.Sleep(3 * time.Minute)
		page, err := f.Store.ListVersions(t.Context(), harness.Bucket, nil)
		require.NoError(t, err)
		var areStriped []bool
		for _, version := range page.Versions {
			areStriped = append(areStriped, version.IsStriped)
		}
		require.Equal(t, []bool{false, false, true, true}, areStriped)
	})
}

func TestConversionPausesUntilAnOverdueBackupIsTaken(t *testing.T) {
	const maxBackupAge = 30 * time.Second
	runWithVolumes(t, 6, 6, func(t *testing.T, f *fixture) {
		// The first round has no backup at all, and the second an old one.
		for round := range 2 {
			time.Sleep(maxBackupAge)
			f.putObject(fmt.Sprint("photo-", round), photoBytes)
			f.SetRules(client.LifecycleRule{ID: fmt.Sprint("rule-", round), Transition: &client.Transition{}})
			time.Sleep(20 * time.Second)
			status := f.getStatus().Stripes
			require.EqualValues(t, round, status.Counts.CountChunks())
			require.EqualValues(t, photoBytes, status.BacklogBytes)
			require.Contains(t, status.PauseReason, "no backup was recorded")
			require.True(t, status.AwaitsBackup)

			f.CreateBackup()
			require.Empty(t, f.waitForStripes(round+1).PauseReason)
		}
		f.requireIntact()
	}, func(config *clustertest.Config) {
		config.ConfigureCoordinator = func(config *coordinator.Config) { config.MaxBackupAge = maxBackupAge }
	})
}
