package secrets

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestNewVolumeRefusesTheSealOfAForeignRootKey(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(2 * protocol.HeartbeatInterval)
		f.GetReport()
		key, err := chunkcipher.NewDataKey(chunkcipher.KeyID{RootKeyHash: 1, Generation: 1}, make([]byte, 32))
		require.NoError(t, err)
		content, volumes := make([]byte, 1000), f.Admin.Router.GetVolumes()
		seal := key.Encrypt(content, content)
		peer := connectAs(f, rpc.RoleClient).GetPeer(volumes.Routes[1].Address)
		_, _, err = protocol.MethodStage.CallWithPayload(t.Context(), peer, &protocol.StageRequest{
			ClusterId: volumes.ClusterID, VolumeId: 1, TransactionId: protocol.NewTransactionID(1, 1), Seal: seal,
			Owner:    &protocol.Owner{Bucket: harness.Bucket, Key: "key"},
			Checksum: protocol.ComputeCRC32C(protocol.NewBlockChecksums(content, seal)),
		}, buffer.Wrap(content))
		require.ErrorContains(t, err, "seal has root key")
	})
}
