package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestBrokenLinkBetweenFollowersIsAProblem(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		f.WaitUntilHealthy()
		_, followers := f.SplitCoordinators()
		f.Cluster.Fabric.Block(followers[0].Name, followers[1].Name)
		time.Sleep(15 * time.Second)
		require.Contains(t, strings.Join(f.GetReport().Problems, "\n"), followers[0].Address+" ("+followers[1].Address+")")
		f.Cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		require.Empty(t, f.GetReport().Problems)
	})
}

func TestLeaderThatReceivesNoFullPacketsIsReplaced(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture) {
		time.Sleep(20 * time.Second)
		leader, _ := f.SplitCoordinators()
		f.Cluster.Fabric.SetImpairment(leader.Name, rpctest.Impairment{MaxWriteBytes: 9000})
		time.Sleep(20 * time.Second)
		successor, _ := f.SplitCoordinators()
		require.NotEqual(t, leader.Name, successor.Name)
	})
}

func TestSlowRestartLoopIsReported(t *testing.T) {
	harness.RunWithCluster(t, clustertest.Config{CoordinatorCount: 1}, func(t *testing.T, f *harness.Fixture) {
		for range 5 {
			f.Cluster.Volumes[0].Kill()
			f.Cluster.Volumes[0].Start()
			time.Sleep(time.Minute)
		}
		const warning = "volumes that keep restarting: volume-1 (5 times)"
		require.Contains(t, f.GetReport().Warnings, warning)
		time.Sleep(10 * time.Minute)
		require.NotContains(t, f.GetReport().Warnings, warning)
	})
}
