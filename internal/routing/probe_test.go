package routing

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const silentAddress = "silent:1"

// serialDialer completes one handshake at a time, as a client with one core does. All addresses but silentAddress lead
// to one server.
type serialDialer struct {
	rpc.Network
	core chan struct{}
}

func (d serialDialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == silentAddress {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	d.core <- struct{}{}
	defer func() { <-d.core }()
	time.Sleep(2 * time.Millisecond)
	return d.Network.Dial(ctx, "volume:1")
}

func TestProbesOfManyCellsFailOnlyForSilentVolumes(t *testing.T) {
	const cellCount, volumesPerCell, silentID = 16, 188, 1
	synctest.Test(t, func(t *testing.T) {
		fabric, server := rpctest.NewFabric(), rpc.NewServer(slog.New(slog.DiscardHandler))
		protocol.MethodPollVotes.HandleInline(server, func(
			_ context.Context, _ *protocol.PollVotesRequest, payload *buffer.Buffer,
			reply rpc.Reply[*protocol.PollVotesResponse],
		) {
			payload.Release()
			reply.Send(&protocol.PollVotesResponse{}, nil)
		})
		listener, err := fabric.NewHost("volume").Listen("volume:1")
		require.NoError(t, err)
		var serving, probes sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
		client := rpc.NewClient(serialDialer{fabric.NewHost("client"), make(chan struct{}, 1)})
		defer client.Close()

		prober := NewVolumeProber(client)
		for cell := range cellCount {
			volumeAddresses := map[protocol.VolumeID]string{silentID: silentAddress}
			for id := protocol.VolumeID(silentID + 1); id <= volumesPerCell; id++ {
				volumeAddresses[id] = fmt.Sprintf("cell-%d:%d", cell, id)
			}
			probes.Go(func() {
				failures := prober.ProbeVolumes(t.Context(), protocol.ClusterID(cell+1), volumeAddresses)
				assert.Equal(t, 1, len(failures), "failed probes in cell %d", cell)
				assert.Error(t, failures[silentID])
			})
		}
		probes.Wait()
	})
}
