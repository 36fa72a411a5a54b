package upgrade_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/test/testcluster"
)

// The workload continues while no volume has the method that grants the lease.
func TestVolumesOfThePreviousReleaseKeepUpgradedCoordinatorsServing(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.installRelease(c.current, stopGracefully, c.Coordinators...)
	time.Sleep(protocol.VolumeLeaseWait)
	c.verifyBucketContents(c.createBucketContents("after-lease", c.Gateways[0], c.previous))
}

// A volume that is ahead answers no poll, but the dismissal needs the lease.
func TestRollbackIsDismissedBesideVolumesOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := formCluster(t, protocol.ClusterVersion2)
	c.installOnNodes(c.Coordinators...)
	c.waitUntilHealthy(c.current)
	earlier := c.createBucketContents("earlier", c.Gateways[0], c.previous)

	nodes := slices.Concat(c.Coordinators, c.Volumes)
	testcluster.KillNodes(nodes...)
	snapshots := map[*node]string{}
	for _, n := range nodes {
		snapshots[n] = n.SnapshotData()
		n.Start()
	}
	c.waitUntilHealthy(c.current)
	c.createBucketContents("later", c.Gateways[0], c.previous)

	// The coordinators start on their snapshots only if no witness has recorded a later position.
	testcluster.KillNodes(nodes...)
	for _, n := range c.Volumes {
		require.NoError(t, os.Rename(filepath.Join(snapshots[n], "witness"), filepath.Join(n.DataDirectory, "witness")))
		n.Start()
	}
	for _, n := range c.Coordinators {
		n.RestoreData(snapshots[n])
		n.Start()
	}
	testcluster.WaitUntil(t, func() error {
		status, err := c.admin.GetLeaderStatus(t.Context())
		isAhead := func(volume *protocol.VolumeStatus) bool { return volume.Volume.IsAhead() }
		if err == nil && !quorum.HoldsForAll(status.Volumes, isAhead) {
			return errors.New("not every volume is ahead")
		}
		return err
	})
	// The restarted coordinators hold no lease from before the volumes were found to be ahead.
	c.installOnNodes(c.Coordinators...)
	c.WaitForLeader()

	c.newCommand(c.current).MustRun(t, "volume", "dismiss", "--yes")
	c.waitUntilHealthy(c.current)
	c.verifyBucketContents(earlier)
}
