package volumes

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestVolumeAnswersMoreReadsThanFitItsSendQueue(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		replica := f.ListReplicas(f.PutKeys("video/", 1, protocol.MaxChunkBytes)[0])[0]
		volumes := f.Admin.Router.GetVolumes()
		peer := f.Admin.RPC.GetPeer(volumes.Routes[replica.VolumeId].Address)
		f.Cluster.Fabric.SetImpairment("operator", rpctest.Impairment{BytesPerSecond: 100 << 20})
		var reads sync.WaitGroup
		for range 24 {
			reads.Go(func() {
				_, payload, err := protocol.MethodRead.CallWithPayload(t.Context(), peer, &protocol.ReadRequest{
					ClusterId: volumes.ClusterID, VolumeId: replica.VolumeId, TransactionId: replica.TransactionId,
				}, nil)
				defer payload.Release()
				assert.NoError(t, err)
				assert.Equal(t, protocol.MaxChunkBytes, payload.Len())
			})
		}
		reads.Wait()
	})
}
