package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestDrainOfADomainIncludesItsLostVolumes(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{
		CoordinatorCount: 1, VolumeCount: 4, FailureDomainCount: 4, Environment: []string{"ZALSTORE_VOLUME_LOST_TIMEOUT=2s"},
	})
	lost := getReport(cluster).Volumes[0]
	index := slices.IndexFunc(cluster.Volumes, func(node *testcluster.Node) bool { return node.Name == lost.Name })
	cluster.Volumes[index].Kill()
	testcluster.WaitUntil(t, func() error {
		if volumes := getReport(cluster).Volumes; len(volumes) == 0 || volumes[0].State != health.StateLost {
			return fmt.Errorf("volume %s is not lost", lost.Name)
		}
		return nil
	})
	var volumes []health.VolumeReport
	cluster.RunJSON(&volumes, "volume", "drain", "--domain", lost.FailureDomain)
	require.Len(t, volumes, 1)
	require.Equal(t, health.StateDrained, volumes[0].State)
}
