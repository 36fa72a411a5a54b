package secrets

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestClientCannotCommitWithInventedVotes(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *harness.Fixture) {
		router := routing.New(connectAs(f, rpc.RoleClient), f.Cluster.CoordinatorAddresses)
		defer router.Close()
		original, err := router.LookUp(t.Context(), &protocol.LookupRequest{
			Bucket: harness.Bucket, Key: f.PutKeys("photo/", 1, 1000)[0], SupportedVersion: protocol.SupportedClusterVersion,
		})
		require.NoError(t, err)
		logTime, err := router.GetLogTime(t.Context())
		require.NoError(t, err)
		write := &protocol.ChunkWrite{
			Owner: &protocol.Owner{Bucket: harness.Bucket, Key: "forged"}, Size: 1000, Digests: original.Object.Digests,
			Encryption: original.Chunks[0].Encryption,
			Request: &protocol.Request{
				Id: make([]byte, protocol.RequestIDBytes), DeadlineLogTime: logTime + 10_000,
				SupportedVersion: protocol.SupportedClusterVersion,
			},
		}
		placement, err := routing.CallLeader(t.Context(), router, protocol.MethodBeginAtVersion1,
			&protocol.BeginRequest{Write: write})
		require.NoError(t, err)
		commit := &protocol.Commit{TransactionId: placement.TransactionId, Request: write.Request}
		for _, route := range placement.Volumes {
			commit.Votes = append(commit.Votes,
				&protocol.Vote{VolumeId: route.VolumeId, Epoch: 1, SupportedVersion: protocol.SupportedClusterVersion})
		}
		outcome, err := routing.CallLeader(t.Context(), router, protocol.MethodCommit, commit)
		require.False(t, err == nil && outcome.Code == protocol.Code_OK, "invented votes were accepted")
	})
}
