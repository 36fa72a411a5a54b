package harness

import (
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
)

func (f *Fixture) RequireStagedBytes() {
	time.Sleep(time.Second)
	require.NotZero(f.T, f.GetReport().Usage.StagedBytes)
}

func (f *Fixture) GetReport() *health.Report {
	report, err := f.Admin.ProbeCluster(f.T.Context())
	require.NoError(f.T, err)
	return report
}

func (f *Fixture) GetVolumeReport(node *clustertest.Node) health.VolumeReport {
	volumes := f.GetReport().Volumes
	index := slices.IndexFunc(volumes, func(volume health.VolumeReport) bool { return volume.Name == node.Name })
	return volumes[index]
}

func (f *Fixture) FindVolumeNode(name string) *clustertest.Node {
	index := slices.IndexFunc(f.Cluster.Volumes, func(node *clustertest.Node) bool { return node.Name == name })
	return f.Cluster.Volumes[index]
}

// ListWitnessMajority returns a majority of the witnesses in at most 2 failure domains, so that no key is on 3 of them.
func (f *Fixture) ListWitnessMajority() (nodes []*clustertest.Node) {
	witnessesByDomain, witnessCount := map[string][]*clustertest.Node{}, 0
	for _, report := range f.GetReport().Volumes {
		if report.IsWitness {
			witnessesByDomain[report.FailureDomain] = append(
				witnessesByDomain[report.FailureDomain], f.FindVolumeNode(report.Name))
			witnessCount++
		}
	}
	for _, groupSize := range []int{4, 3, 2, 1} {
		for _, group := range witnessesByDomain {
			if len(group) == groupSize {
				nodes = append(nodes, group...)
			}
		}
	}
	return nodes[:witnessCount/2+1]
}

// DescribeProblems returns what 'zalstore status' says is wrong, with or without a leader.
func (f *Fixture) DescribeProblems() string {
	report, err := f.Admin.GetReport(f.T.Context())
	if err != nil {
		return err.Error()
	}
	return strings.Join(report.Problems, "\n")
}

// SplitCoordinators returns the leader and the other coordinators.
func (f *Fixture) SplitCoordinators() (leader *clustertest.Node, followers []*clustertest.Node) {
	leader, err := f.Cluster.FindLeader(f.T.Context())
	require.NoError(f.T, err)
	isLeader := func(node *clustertest.Node) bool { return node == leader }
	return leader, slices.DeleteFunc(slices.Clone(f.Cluster.Coordinators), isLeader)
}

func (f *Fixture) ListVolumeIDs(nodes []*clustertest.Node) (ids []protocol.VolumeID) {
	for _, node := range nodes {
		ids = append(ids, f.GetVolumeReport(node).ID)
	}
	return ids
}

func (f *Fixture) GetRaftReport(node *clustertest.Node) *consensuspb.Report {
	report, err := consensuspb.MethodReport.Call(
		f.T.Context(), f.Admin.RPC.GetPeer(node.Address), &consensuspb.ReportRequest{})
	require.NoError(f.T, err)
	return report
}

func (f *Fixture) WaitUntilHealthy() {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(time.Second) {
		report, err := f.Admin.ProbeCluster(f.T.Context())
		if err == nil && report.IsHealthy {
			return
		}
		require.True(f.T, time.Now().Before(deadline), "error %v, report %+v", err, report)
	}
}

func (f *Fixture) FindFollower() *clustertest.Node {
	if node := f.Cluster.Coordinators[0]; node.Address != f.GetReport().Leader {
		return node
	}
	return f.Cluster.Coordinators[1]
}
