package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func TestClientCannotCommitWithInventedVotes(t *testing.T) {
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

func TestPutWithUnsignedVotesSucceedsAcrossTheRaise(t *testing.T) {
	config := clustertest.Config{VolumeCount: 3, InitialVersion: new(protocol.ClusterVersion1)}
	runWithCluster(t, config, func(t *testing.T, f *fixture) {
		f.putKeys("before/", 1, 1000)
		for _, volume := range f.cluster.Volumes {
			f.cluster.Fabric.SetDelay(volume.Name, "client", 800*time.Millisecond)
		}
		result := make(chan error, 1)
		go func() {
			_, err := f.store.Put(t.Context(), bucket, "photo", strings.NewReader("content"), nil)
			result <- err
		}()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, f.admin.RaiseClusterVersion(t.Context(), protocol.ClusterVersion2))
		require.Empty(t, result, "the put ended before the raise")
		require.NoError(t, <-result)
		require.Equal(t, 2, f.countObjects())
	})
}
