package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

// A term above MaxTerm stopped every coordinator at every start.
func TestNoConsensusMessageExhaustsTheTerms(t *testing.T) {
	for name, sendLastTerm := range map[string]func(*harness.Fixture, *protocol.ClusterStatus){
		"report": func(f *harness.Fixture, status *protocol.ClusterStatus) {
			request := &consensuspb.ReportRequest{ClusterId: status.ClusterId, MinTerm: protocol.MaxTerm}
			_, _ = consensuspb.MethodReport.Call(f.T.Context(), f.Admin.RPC.GetPeer(status.LeaderAddress), request)
		},
		"raft": func(f *harness.Fixture, status *protocol.ClusterStatus) {
			f.SendRaftMessage(status.ClusterId, findFollowerAddress(f, status), status.LeaderAddress, &raftpb.Message{
				Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(protocol.MaxTerm)),
			})
		},
		"witness": func(f *harness.Fixture, _ *protocol.ClusterStatus) {
			for _, node := range f.Cluster.Volumes {
				peer := f.Admin.RPC.GetPeer(node.Address)
				query := new(consensuspb.WitnessRegister)
				register, err := consensuspb.MethodUpdateWitness.Call(f.T.Context(), peer, query)
				require.NoError(f.T, err)
				register.Term = protocol.MaxTerm
				_, _ = consensuspb.MethodUpdateWitness.Call(f.T.Context(), peer, register)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
				keys := f.PutKeys("before/", 5, 1000)
				time.Sleep(5 * time.Second)
				status, err := f.Admin.GetLeaderStatus(t.Context())
				require.NoError(t, err)
				sendLastTerm(f, status)
				time.Sleep(10 * time.Second)

				// Without its leader, the cluster also needs the witnesses to follow its term.
				leader, err := f.Cluster.FindLeader(t.Context())
				require.NoError(t, err)
				require.NoError(t, leader.Stop())
				time.Sleep(10 * time.Second)
				require.Zero(t, f.CountUnreadableKeys(append(keys, f.PutKeys("after/", 5, 1000)...)))
				require.Greater(t, f.GetReport().Term, uint64(protocol.MaxTermDistance), "the message was ignored")
				require.Less(t, f.GetReport().Term, uint64(2*protocol.MaxTermDistance))
			})
		})
	}
}

func findFollowerAddress(f *harness.Fixture, status *protocol.ClusterStatus) string {
	addresses := f.Cluster.CoordinatorAddresses
	return addresses[(slices.Index(addresses, status.LeaderAddress)+1)%len(addresses)]
}
