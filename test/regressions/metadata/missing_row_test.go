package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestCoordinatorWithoutRowDoesNotReportItsKeyAsAbsent(t *testing.T) {
	const failure = "the coordinator reports an existing key as absent"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Metadata damage that passes every checksum gives wrong answers", Failure: failure,
	})
	harness.RunWithStores(t, func(t *testing.T, f harness.StoreFixture) {
		keys, damaged := f.PutKeys("photo/", 10, 1000), f.Cluster.Coordinators[0]
		stopAfterFlush(f, damaged)
		removeObjectRow(f, damaged, keys[0])
		damaged.Start()
		time.Sleep(5 * time.Second)
		_, err := protocol.MethodLookup.Call(t.Context(), f.Admin.RPC.GetPeer(damaged.Address),
			&protocol.LookupRequest{Bucket: harness.Bucket, Key: keys[0], SupportedVersion: protocol.SupportedClusterVersion})
		require.NotEqual(t, protocol.Code_KEY_NOT_FOUND, protocol.GetCode(err), failure)
	})
}
