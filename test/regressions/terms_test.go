package regressions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func (f *fixture) sendRaftMessage(clusterID protocol.ClusterID, sender, receiver string, message *raftpb.Message) {
	message.From, message.To = new(xxh3.HashString(sender)>>1+1), new(xxh3.HashString(receiver)>>1+1)
	encoded, err := proto.Marshal(message)
	require.NoError(f.t, err)
	request := &consensuspb.RaftMessage{ClusterId: clusterID, Message: encoded}
	require.NoError(f.t, consensuspb.MethodRaft.Send(f.admin.RPC.GetPeer(receiver), request, nil))
}

// A term above MaxTerm stopped every coordinator at every start.
func TestNoConsensusMessageExhaustsTheTerms(t *testing.T) {
	for name, sendLastTerm := range map[string]func(*fixture, *protocol.ClusterStatus){
		"report": func(f *fixture, status *protocol.ClusterStatus) {
			request := &consensuspb.ReportRequest{ClusterId: status.ClusterId, MinTerm: protocol.MaxTerm}
			_, _ = consensuspb.MethodReport.Call(f.t.Context(), f.admin.RPC.GetPeer(status.LeaderAddress), request)
		},
		"raft": func(f *fixture, status *protocol.ClusterStatus) {
			f.sendRaftMessage(status.ClusterId, f.findFollowerAddress(status), status.LeaderAddress, &raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(protocol.MaxTerm)),
			})
		},
		"witness": func(f *fixture, _ *protocol.ClusterStatus) {
			for _, node := range f.cluster.Volumes {
				peer := f.admin.RPC.GetPeer(node.Address)
				query := new(consensuspb.WitnessRegister)
				register, err := consensuspb.MethodUpdateWitness.Call(f.t.Context(), peer, query)
				require.NoError(f.t, err)
				register.Term = protocol.MaxTerm
				_, _ = consensuspb.MethodUpdateWitness.Call(f.t.Context(), peer, register)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
				keys := f.putKeys("before/", 5, 1000)
				time.Sleep(5 * time.Second)
				status, err := f.admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				sendLastTerm(f, status)
				time.Sleep(10 * time.Second)

				// Without its leader, the cluster also needs the witnesses to follow its term.
				leader, err := f.cluster.FindLeader(t.Context())
				require.NoError(t, err)
				require.NoError(t, leader.Stop())
				time.Sleep(10 * time.Second)
				require.Zero(t, f.countUnreadableKeys(append(keys, f.putKeys("after/", 5, 1000)...)))
				require.Greater(t, f.getReport().Term, uint64(protocol.MaxTermDistance), "the message was ignored")
				require.Less(t, f.getReport().Term, uint64(2*protocol.MaxTermDistance))
			})
		})
	}
}

func (f *fixture) findFollowerAddress(status *protocol.ClusterStatus) string {
	addresses := f.cluster.CoordinatorAddresses
	return addresses[(slices.Index(addresses, status.LeaderAddress)+1)%len(addresses)]
}
