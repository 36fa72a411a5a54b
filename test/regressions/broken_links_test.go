package regressions

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestBrokenLinkBetweenFollowersIsAProblem(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		f.waitUntilHealthy()
		_, followers := f.splitCoordinators()
		f.cluster.Fabric.Block(followers[0].Name, followers[1].Name)
		time.Sleep(15 * time.Second)
		require.Contains(t, strings.Join(f.getReport().Problems, "\n"), followers[0].Address+" ("+followers[1].Address+")")
		f.cluster.Fabric.Heal()
		time.Sleep(10 * time.Second)
		require.Empty(t, f.getReport().Problems)
	})
}

func TestLeaderThatReceivesNoFullPacketsIsReplaced(t *testing.T) {
	runWithCluster(t, clustertest.Config{}, func(t *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		leader, _ := f.splitCoordinators()
		f.cluster.Fabric.SetImpairment(leader.Name, rpctest.Impairment{MaxWriteBytes: 9000})
		time.Sleep(20 * time.Second)
		successor, _ := f.splitCoordinators()
		require.NotEqual(t, leader.Name, successor.Name)
	})
}

func TestSlowRestartLoopIsReported(t *testing.T) {
	runWithCluster(t, clustertest.Config{CoordinatorCount: 1}, func(t *testing.T, f *fixture) {
		for range 5 {
			f.cluster.Volumes[0].Kill()
			f.cluster.Volumes[0].Start()
			time.Sleep(time.Minute)
		}
		const warning = "volumes that keep restarting: volume-1 (5 times)"
		require.Contains(t, f.getReport().Warnings, warning)
		time.Sleep(10 * time.Minute)
		require.NotContains(t, f.getReport().Warnings, warning)
	})
}
