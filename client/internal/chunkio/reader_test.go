package chunkio

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

const fakeAddress = "node:1"

// storedReplica is what a faulty volume returns without checking it.
type storedReplica struct {
	table   protocol.BlockChecksums
	payload []byte
}

// startFakeCluster serves as the leader and as one volume per replica, whose index is its volume ID.
func startFakeCluster(t *testing.T, replicas []storedReplica) (*Reader, chan *protocol.MarkDamaged) {
	logger, fabric, reports := slog.New(slog.DiscardHandler), rpctest.NewFabric(), make(chan *protocol.MarkDamaged, 100)
	view := &protocol.View{
		Term: 1, LeaderAddress: fakeAddress, VolumesVersion: 1, ClusterVersion: protocol.SupportedClusterVersion,
	}
	for index := range replicas {
		view.Volumes = append(view.Volumes, &protocol.VolumeRoute{
			VolumeId: protocol.VolumeID(index), Address: fakeAddress,
		})
	}
	server := rpc.NewServer(logger)
	protocol.MethodGetView.Handle(server,
		func(context.Context, *protocol.ViewRequest) (*protocol.View, error) { return view, nil })
	protocol.MethodReportDamage.Handle(server,
		func(_ context.Context, report *protocol.MarkDamaged) (*protocol.Empty, error) {
			reports <- report
			return &protocol.Empty{}, nil
		})
	protocol.MethodRead.HandleWithPayload(server, func(_ context.Context, request *protocol.ReadRequest,
		_ *buffer.Buffer) (*protocol.ReadResponse, *buffer.Buffer, error) {
		replica := replicas[request.VolumeId]
		if replica.payload == nil {
			return nil, nil, protocol.Errorf(protocol.Code_REPLICA_NOT_FOUND, "no such replica")
		}
		return &protocol.ReadResponse{BlockChecksums: replica.table}, buffer.Wrap(replica.payload), nil
	})
	listener, err := fabric.NewHost("node").Listen(fakeAddress)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)

	rpcClient := rpc.NewClient(fabric.NewHost("client"))
	t.Cleanup(rpcClient.Close)
	router := routing.New(rpcClient, []string{fakeAddress})
	t.Cleanup(router.Close)
	router.RequestViews()
	synctest.Wait()
	return NewReader(rpcClient, router, logger), reports
}

func TestReadSkipsAndReportsDamagedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := bytes.Repeat([]byte("a"), 2*protocol.BlockBytes)
		foreign := bytes.Repeat([]byte("b"), 2*protocol.BlockBytes)
		table := protocol.AppendBlockChecksums(nil, content)
		replicas := []storedReplica{
			{table, content},
			{table, foreign},
			{protocol.AppendBlockChecksums(nil, foreign), foreign},
			{table, content[:protocol.BlockBytes]},
			{},
		}
		reader, reports := startFakeCluster(t, replicas)
		chunk := &protocol.Chunk{
			Size: uint32(len(content)), Checksum: protocol.ComputeChunkChecksum(content),
			Owner: &protocol.Owner{UploadId: 7},
		}
		blocks := BlockRange{Bucket: "photos", Key: "key", Chunk: chunk, End: len(content)}
		for damagedID := protocol.VolumeID(1); int(damagedID) < len(replicas); damagedID++ {
			chunk.Replicas = []*protocol.Replica{{VolumeId: damagedID}}
			_, err := reader.Read(t.Context(), blocks, protocol.UnavailableTimeout)
			require.ErrorIs(t, err, ErrAllReplicasDamaged)

			chunk.Replicas = append(chunk.Replicas, &protocol.Replica{VolumeId: 0})
			for range chunk.Replicas {
				payload, err := reader.Read(t.Context(), blocks, protocol.UnavailableTimeout)
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, payload.Bytes()))
				slices.Reverse(chunk.Replicas)
			}
			// One report is from the failed read, and one from the order that starts at the damaged replica.
			for range 2 {
				report := <-reports
				require.Equal(t, damagedID, report.VolumeId)
				require.Equal(t, "key", report.Replicas[0].Owner.Key)
				require.EqualValues(t, 7, report.Replicas[0].Owner.UploadId)
			}
		}
	})
}
