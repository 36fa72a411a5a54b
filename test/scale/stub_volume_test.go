//go:build scale

package scale

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/test/testcluster"
)

const stubCapacityBytes = 16 << 40

var markDelay = flag.Duration("mark-delay", 0, "time that a stub volume takes to sync a mark")

// stubVolume is a volume as the coordinators see it: it registers, sends heartbeats, receives decisions and is a
// witness. It has no disk. A metadataLoad casts its votes, and a client's content goes to stubChunks.
type stubVolume struct {
	id           protocol.VolumeID
	registration *protocol.RegisterVolume
	epoch        atomic.Uint64
	// committedCount and auditedCount are the replicas that the volume has been given, and that audits have asked for.
	committedCount, auditedCount atomic.Uint64
	copiedCount, markCallCount   atomic.Uint64
	deletedCount                 atomic.Uint64
	membership                   atomic.Pointer[protocol.Membership]
	signer                       protocol.VoteSigner
	isStopped                    atomic.Bool
	isWritable                   atomic.Bool
}

func (g *group) startStubVolumes(count int) {
	for index := range count {
		g.volumes = append(g.volumes, g.startStubVolume(index))
	}
}

func (g *group) startStubVolume(index int) *stubVolume {
	t, ctx := g.t, g.t.Context()
	listener, err := g.network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	v := &stubVolume{registration: &protocol.RegisterVolume{
		SupportedVersion: protocol.SupportedClusterVersion,
		DiskId:           testcluster.GenerateContent(16), Address: listener.Addr().String(), Weight: 1,
		Name: fmt.Sprint("volume-", index+1), FailureDomain: fmt.Sprint("rack-", index%failureDomainCount+1),
	}}
	server := rpc.NewServer(slog.New(slog.DiscardHandler))
	v.addHandlers(server)
	v.addClientHandlers(server, &g.chunks)
	register, err := witness.Open(vfs.Default, t.TempDir())
	require.NoError(t, err)
	register.Serve(server)
	var services sync.WaitGroup
	t.Cleanup(services.Wait)
	services.Go(func() { assert.NoError(t, register.Run(ctx)) })
	services.Go(func() { server.Serve(ctx, listener) })

	response := g.registerVolume(v)
	v.id = response.Volume.VolumeId
	v.isWritable.Store(true)
	services.Go(func() { v.sendHeartbeats(ctx, g, response.ClusterId) })
	return v
}

func (g *group) registerVolume(v *stubVolume) *protocol.RegisterResponse {
	response, err := routing.CallLeader(g.t.Context(), g.admin.Router, protocol.MethodRegister, v.registration)
	require.NoError(g.t, err)
	v.epoch.Store(response.Volume.Epoch)
	return response
}

func (v *stubVolume) newVote(id protocol.TransactionID, checksum uint32) *protocol.Vote {
	_, sequence := protocol.SplitTransactionID(id)
	return &protocol.Vote{
		VolumeId: v.id, Epoch: v.epoch.Load(), LogPosition: sequence, Checksum: checksum,
		SupportedVersion: protocol.SupportedClusterVersion,
	}
}

func (v *stubVolume) newSignedVote(
	clusterID protocol.ClusterID, id protocol.TransactionID, checksum uint32,
) *protocol.Vote {
	vote := v.newVote(id, checksum)
	vote.Signature = v.signer.ComputeSignature(vote, v.registration.DiskId, clusterID, id)
	return vote
}

func (v *stubVolume) addHandlers(server *rpc.Server) {
	protocol.MethodApplyDecisions.HandleInline(server,
		func(_ context.Context, _ *protocol.DecisionsRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
			reply.Send(&protocol.Empty{}, nil)
		})
	protocol.MethodSyncMark.HandleInline(server,
		func(_ context.Context, _ *protocol.DecisionsRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.Empty]) {
			v.markCallCount.Add(1)
			if *markDelay == 0 {
				reply.Send(&protocol.Empty{}, nil)
			} else {
				time.AfterFunc(*markDelay, func() { reply.Send(&protocol.Empty{}, nil) })
			}
		})
	protocol.MethodCopy.HandleInline(server,
		func(_ context.Context, request *protocol.CopyRequest, _ *buffer.Buffer, reply rpc.Reply[*protocol.Vote]) {
			v.copiedCount.Add(1)
			reply.Send(v.newVote(request.Stage.TransactionId, request.Stage.Checksum), nil)
		})
	protocol.MethodDeleteReplicas.Handle(server,
		func(_ context.Context, request *protocol.DeleteReplicasRequest) (*protocol.Empty, error) {
			v.deletedCount.Add(uint64(len(request.TransactionIds)))
			return &protocol.Empty{}, nil
		})
	protocol.MethodRecordMembership.Handle(server,
		func(_ context.Context, membership *protocol.Membership) (*protocol.Empty, error) {
			v.membership.Store(&protocol.Membership{
				ClusterId: membership.ClusterId, Term: membership.Term, Index: membership.Index,
				Applied: membership.Applied, Proposed: membership.Proposed, HasCellList: membership.HasCellList,
			})
			return &protocol.Empty{}, nil
		})
	protocol.MethodGetMembership.Handle(server,
		func(context.Context, *protocol.GetMembershipRequest) (*protocol.MembershipReport, error) {
			diskHash := protocol.HashDiskID(v.registration.DiskId)
			return &protocol.MembershipReport{Membership: v.membership.Load(), DiskHash: diskHash}, nil
		})
	protocol.MethodGrantLease.Handle(server,
		func(context.Context, *protocol.LeaseRequest) (*protocol.Empty, error) { return &protocol.Empty{}, nil })
	protocol.MethodCheckReplicas.Handle(server,
		func(_ context.Context, request *protocol.CheckReplicasRequest) (*protocol.CheckReplicasResponse, error) {
			if v.isStopped.Load() {
				return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "volume %d has stopped", v.id)
			}
			v.auditedCount.Add(uint64(len(request.TransactionIds)))
			return &protocol.CheckReplicasResponse{Epoch: v.epoch.Load()}, nil
		})
}

func (v *stubVolume) sendHeartbeats(ctx context.Context, g *group, clusterID protocol.ClusterID) {
	client := rpc.NewClient(g.network)
	defer client.Close()
	for ; ctx.Err() == nil && !v.isStopped.Load(); time.Sleep(protocol.HeartbeatInterval) {
		heartbeat := &protocol.Heartbeat{
			SupportedVersion: protocol.SupportedClusterVersion,
			ClusterId:        clusterID, VolumeId: v.id, Epoch: v.epoch.Load(), IsWritable: v.isWritable.Load(),
			CapacityBytes: stubCapacityBytes, FreeBytes: stubCapacityBytes,
		}
		for _, address := range g.addresses {
			protocol.MethodHeartbeat.Start(client.GetPeer(address), heartbeat, nil,
				func(*protocol.HeartbeatResponse, *buffer.Buffer, error) {})
		}
	}
}
