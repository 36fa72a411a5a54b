package witness

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func startWitness(t *testing.T, fs *disktest.FS) (rpc.Peer, *errgroup.Group) {
	host := rpctest.NewFabric().NewHost("witness")
	listener, err := host.Listen("witness")
	require.NoError(t, err)
	witness, err := Open(fs, "/")
	require.NoError(t, err)
	client, server := rpc.NewClient(host), rpc.NewServer(slog.New(slog.DiscardHandler))
	t.Cleanup(client.Close)
	witness.Serve(server)
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() error { return witness.Run(ctx) })
	go server.Serve(ctx, listener)
	return client.GetPeer("witness"), group
}

func enrollWitness(t *testing.T, peer rpc.Peer, clusterID protocol.ClusterID) uint64 {
	response, err := consensuspb.MethodEnrollWitness.Call(t.Context(), peer,
		&consensuspb.EnrollWitnessRequest{ClusterId: clusterID})
	require.NoError(t, err)
	return response.RegisterId
}

// updateWitness returns the reply in the form of a register without cluster ID.
func updateWitness(ctx context.Context, peer rpc.Peer, request register) (register, error) {
	response, err := consensuspb.MethodUpdateWitness.Call(ctx, peer, request.toMessage())
	return register{
		registerID: response.GetRegisterId(), term: response.GetTerm(),
		positionTerm: response.GetPosition().GetTerm(), positionIndex: response.GetPosition().GetIndex(),
	}, err
}

func TestRegisterOnlyAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		peer, _ := startWitness(t, fs)
		id := enrollWitness(t, peer, 1)
		recorded := register{registerID: id, term: 2, positionTerm: 2, positionIndex: 10}
		fenced := register{registerID: id, term: 3, positionTerm: 2, positionIndex: 10}
		for _, step := range []struct{ request, expected register }{
			{recorded, recorded},
			{register{registerID: id, term: 2, positionTerm: 2, positionIndex: 9}, recorded},
			{register{registerID: id, term: 3}, fenced},
			{register{registerID: id, term: 2, positionTerm: 2, positionIndex: 11}, fenced},
			{register{registerID: id + 1, term: 9}, fenced},
		} {
			actual, err := updateWitness(t.Context(), peer, step.request)
			require.NoError(t, err)
			require.Equal(t, step.expected, actual)
			fs = fs.Crash(nil)
			peer, _ = startWitness(t, fs)
		}
		require.Equal(t, id, enrollWitness(t, peer, 1))
		require.NotEqual(t, id, enrollWitness(t, peer, 2))
	})
}

func TestFailedSyncStopsTheWitnessAndKeepsItsRegister(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := disktest.New()
		peer, group := startWitness(t, fs)
		id := enrollWitness(t, peer, 1)
		_, err := updateWitness(t.Context(), peer, register{registerID: id, term: 1})
		require.NoError(t, err)
		fs.SetInjector(func(operation disktest.Operation) error {
			if operation.Kind == disktest.Sync {
				return syscall.EIO
			}
			return nil
		})
		_, err = updateWitness(t.Context(), peer, register{registerID: id, term: 2})
		require.Error(t, err)
		require.ErrorIs(t, group.Wait(), syscall.EIO)

		for seed := range uint64(50) {
			recovered, err := Open(fs.Crash(rand.New(rand.NewPCG(seed, 0))), "/")
			require.NoError(t, err)
			require.Equal(t, id, recovered.state.registerID)
			require.Contains(t, []uint64{1, 2}, recovered.state.term)
		}
	})
}

func TestUnknownVersionIsRefused(t *testing.T) {
	slot := [slotBytes]byte(encodeSlot(1, register{}))
	slot[8]++
	binary.LittleEndian.PutUint64(slot[:], xxh3.Hash(slot[8:]))
	_, _, err := decodeSlot(slot)
	require.ErrorContains(t, err, "format version is 2")
}
