package notify

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestNotificationsAreRefusedUntilTheRaiseAndThenNeedNoRestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, ctx := &fixture{t: t}, t.Context()
		f.cells = clustertest.StartSeparateCells(t, 1,
			clustertest.Config{CoordinatorCount: 1, VolumeCount: 3, InitialVersion: new(protocol.ClusterVersion2)})
		f.connectClients()
		f.startGateway("gateway")
		require.NoError(t, f.store.CreateBucket(ctx, bucket))
		f.putText("source", "text")
		copyObject := func() {
			_, err := f.store.Copy(ctx, bucket, "copy", client.CopySource{Bucket: bucket, Key: "source"}, nil)
			require.NoError(t, err)
		}
		copyObject()
		require.ErrorContains(t, f.addTarget("a"), "needs cluster version 3")
		require.ErrorContains(t, f.store.SetNotifications(ctx, bucket, newRule("a", "", allEvents...)),
			"needs cluster version 3")

		_, err := routing.CallLeader(ctx, f.admin.Router, protocol.MethodRaiseClusterVersion,
			&protocol.RaiseClusterVersionRequest{ClusterVersion: protocol.ClusterVersion3})
		require.NoError(t, err)
		require.NoError(t, f.addTarget("a"))
		f.setRules(newRule("a", "", allEvents...))
		time.Sleep(deliveryTime)
		copyObject()
		time.Sleep(deliveryTime)
		require.Equal(t, []string{"ObjectCreated:Copy copy"}, f.a.ListEvents())
	})
}
