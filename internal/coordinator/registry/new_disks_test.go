package registry

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

// The server stands in for a volume of the previous release, which takes the record even if it is fenced.
func TestRecordOfANewDiskCountsOnlyOnAnUnfencedVolume(t *testing.T) {
	const address, ownID, successorID = "volume:1", 7, 8
	for registerClusterID, isRecorded := range map[protocol.ClusterID]bool{0: true, ownID: true, successorID: false} {
		synctest.Test(t, func(t *testing.T) {
			fabric, server := rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
			protocol.MethodRecordMembership.Handle(server,
				func(context.Context, *protocol.Membership) (*protocol.Empty, error) { return &protocol.Empty{}, nil })
			consensuspb.MethodUpdateWitness.Handle(server,
				func(context.Context, *consensuspb.WitnessRegister) (*consensuspb.WitnessRegister, error) {
					return &consensuspb.WitnessRegister{ClusterId: registerClusterID}, nil
				})
			listener, err := fabric.NewHost("volume").Listen(address)
			require.NoError(t, err)
			go server.Serve(t.Context(), listener)
			client := rpc.NewClient(fabric.NewHost("leader"))
			defer client.Close()

			registry := &Registry{config: Config{Client: client, ClusterID: ownID}}
			volumes := []*liveness.Volume{{Volume: &protocol.Volume{Address: address}}}
			request := &protocol.RegisterVolume{DiskId: []byte("new disk"), Address: "volume:2"}
			require.Equal(t, isRecorded, registry.recordNewDisk(request, volumes) == nil, "cluster %d", registerClusterID)
		})
	}
}
