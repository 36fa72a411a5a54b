package consensus_test

import (
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestMajorityStartsBesideMemberWithHungDiskAndUnsyncedEntry(t *testing.T) {
	runWithCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		leader, followers := c.waitForRoles()
		unblocked := make(chan struct{})
		func() {
			defer close(unblocked)
			leader.fs.SetInjector(func(disktest.Operation) error {
				<-unblocked
				return nil
			})
			c.kill(followers...)
			c.startWrite(leader)
			time.Sleep(5 * time.Second)
			c.start(followers...)
			c.write(1)
		}()
		c.waitForConvergence()
	})
}
