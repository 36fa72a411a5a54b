package recovery

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestReinstatementOfMovedObjectKeepsItsLock(t *testing.T) {
	harness.RunWithRestorableCluster(t, harness.ShortGraceConfig, func(t *testing.T, f *harness.RestoreFixture) {
		ctx, content := t.Context(), harness.GenerateContent(1, 100)
		require.NoError(t, f.Store.SetVersioning(ctx, harness.Bucket, client.VersioningEnabled))
		require.NoError(t, f.Store.SetBucketLock(ctx, harness.Bucket, client.DefaultRetention{}))
		newRetention := func(duration time.Duration) client.Retention {
			return client.Retention{Mode: client.RetentionCompliance, Until: time.Now().Add(duration).Truncate(time.Second)}
		}
		retention, shortRetention := newRetention(1000*time.Hour), newRetention(30*time.Second)
		testCases := map[string]struct{ stored, listed, expected client.ObjectLock }{
			"held": {stored: client.ObjectLock{HasLegalHold: true}, expected: client.ObjectLock{HasLegalHold: true}},
			"retained": {
				stored: client.ObjectLock{Retention: retention}, listed: client.ObjectLock{HasLegalHold: true},
				expected: client.ObjectLock{Retention: retention, HasLegalHold: true},
			},
			"expired": {stored: client.ObjectLock{Retention: shortRetention}},
		}
		f.RunWithoutVolumes(f.Cluster.Volumes[3:], func() {
			for key, testCase := range testCases {
				_, err := f.Store.Put(ctx, harness.Bucket, key, bytes.NewReader(content), &client.PutOptions{Lock: testCase.stored})
				require.NoError(t, err)
			}
		})
		path, _ := f.CreateBackup()
		f.EmptyVolumes(f.Cluster.Volumes[:3])
		f.RestoreCluster(path)
		time.Sleep(time.Until(shortRetention.Until))

		entries, _ := f.RecoverWrites()
		for key, testCase := range testCases {
			entry := entries[key][0]
			entry.Lock.ObjectLock = testCase.listed
			require.Empty(t, reinstate(f, entry))
			actual := f.RequireObject(harness.Bucket, key, content).Lock
			require.Equal(t, testCase.expected.HasLegalHold, actual.HasLegalHold, key)
			require.Equal(t, testCase.expected.Retention.Mode, actual.Retention.Mode, key)
			require.WithinDuration(t, testCase.expected.Retention.Until, actual.Retention.Until, 0, key)
		}
	})
}
