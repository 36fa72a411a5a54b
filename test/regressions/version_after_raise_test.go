package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
)

func TestCallRightAfterRaiseUsesTheNewVersion(t *testing.T) {
	for name, checkCall := range map[string]func(*testing.T, *restoreFixture){
		"lifecycle rule": func(t *testing.T, f *restoreFixture) {
			require.NoError(t, f.store.SetLifecycle(t.Context(), bucket, client.LifecycleRule{ExpireAfter: 24 * time.Hour}))
		},
		"copy onto itself": func(t *testing.T, f *restoreFixture) {
			_, err := f.store.Copy(t.Context(), bucket, "photo", client.CopySource{Bucket: bucket, Key: "photo"}, nil)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableCluster(t, version0Config, func(t *testing.T, f *restoreFixture) {
				f.putContent("photo", generateContent(1, 100)) // The client caches version 0.
				require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.SupportedClusterVersion))
				checkCall(t, f)
			})
		})
	}
}
