package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestRolledBackCoordinatorsAnswerNoReadOfDataKeysOrInventory(t *testing.T) {
	runWithCluster(t, clustertest.Config{VolumeCount: rollbackVolumeCount}, func(t *testing.T, f *fixture) {
		r := f.prepareRollback()
		ctx, peer := t.Context(), f.admin.RPC.GetPeer(f.cluster.Coordinators[0].Address)
		current, err := protocol.MethodGetDataKey.Call(ctx, peer, &protocol.DataKey{})
		require.NoError(t, err)
		f.putKeysInSeparateEntries("lost/", 40)
		r.revertNodes()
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
