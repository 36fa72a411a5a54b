package upgrade_test

import (
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The workload continues while no volume has the method that grants the lease.
func TestVolumesOfThePreviousReleaseKeepUpgradedCoordinatorsServing(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t)
	c.installRelease(c.current, stopGracefully, c.Coordinators...)
	time.Sleep(protocol.VolumeLeaseWait)
	c.verifyBucketContents(c.createBucketContents("after-lease", c.Gateways[0], c.previous))
}
