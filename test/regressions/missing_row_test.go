package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestCoordinatorWithoutRowDoesNotReportItsKeyAsAbsent(t *testing.T) {
	const failure = "the coordinator reports an existing key as absent"
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Metadata damage that passes every checksum gives wrong answers", Failure: failure,
	})
	runWithStores(t, func(t *testing.T, f storeFixture) {
		keys, damaged := f.putKeys("photo/", 10, 1000), f.cluster.Coordinators[0]
		f.stopAfterFlush(damaged)
		f.removeObjectRow(damaged, keys[0])
		damaged.Start()
		time.Sleep(5 * time.Second)
		_, err := protocol.MethodLookup.Call(t.Context(), f.admin.RPC.GetPeer(damaged.Address),
			&protocol.LookupRequest{Bucket: bucket, Key: keys[0], SupportedVersion: protocol.SupportedClusterVersion})
		require.NotEqual(t, protocol.Code_KEY_NOT_FOUND, protocol.GetCode(err), failure)
	})
}
