package rollback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestRolledBackCoordinatorsAnswerNoReadOfDataKeysOrInventory(t *testing.T) {
	config := clustertest.Config{VolumeCount: harness.RollbackVolumeCount}
	harness.RunWithCluster(t, config, func(t *testing.T, f *harness.Fixture) {
		r := f.PrepareRollback()
		ctx, peer := t.Context(), f.Admin.RPC.GetPeer(f.Cluster.Coordinators[0].Address)
		current, err := protocol.MethodGetDataKey.Call(ctx, peer, &protocol.DataKey{})
		require.NoError(t, err)
		putKeysInSeparateEntries(f, "lost/", 40)
		revertNodes(r)
		time.Sleep(10 * time.Second)

		errorsByMethod := map[string]error{}
		rotated := &protocol.DataKey{RootKeyHash: current.RootKeyHash, Generation: current.Generation + 1}
		_, errorsByMethod["GetDataKey"] = protocol.MethodGetDataKey.Call(ctx, peer, rotated)
		_, errorsByMethod["GetRetainedDataKey"] = protocol.MethodGetRetainedDataKey.Call(
			ctx, peer, &protocol.DataKey{RootKeyHash: current.RootKeyHash + 1})
		_, errorsByMethod["ListInventory"] = protocol.MethodListInventory.Call(ctx, peer, &protocol.ListInventoryRequest{})
		_, errorsByMethod["GetInventory"] = protocol.MethodGetInventory.Call(ctx, peer, &protocol.GetInventoryRequest{})
		for method, err := range errorsByMethod {
			assert.ErrorContains(t, err, "the coordinators were rolled back", method)
		}
	})
}
