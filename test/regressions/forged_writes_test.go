package regressions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

func TestClientCannotCommitWithInventedVotes(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "`client.secret` can commit a key without replicas", Failure: "invented votes were accepted",
	})
	runWithCluster(t, clustertest.Config{VolumeCount: 3}, func(t *testing.T, f *fixture) {
		router := routing.New(f.connectAs(rpc.RoleClient), f.cluster.CoordinatorAddresses)
		defer router.Close()
		original, err := router.LookUp(t.Context(), &protocol.LookupRequest{
			Bucket: bucket, Key: f.putKeys("photo/", 1, 1000)[0], SupportedVersion: protocol.SupportedClusterVersion,
		})
		require.NoError(t, err)
		logTime, err := router.GetLogTime(t.Context())
		require.NoError(t, err)
		write := &protocol.ChunkWrite{
			Owner: &protocol.Owner{Bucket: bucket, Key: "forged"}, Size: 1000, Digests: original.Object.Digests,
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
