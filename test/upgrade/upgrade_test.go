package upgrade_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
)

var (
	stopGracefully = (*node).Stop
	// kill leaves the other release a log to replay.
	kill = (*node).Kill
)

func TestUpgradeRollbackAndRaise(t *testing.T) {
	t.Parallel()
	startMixedCluster(t).upgradeRollBackAndRaise(func(release) {})
}

// upgradeRollBackAndRaise calls onInstalled whenever all nodes have the same release.
func (c *mixedCluster) upgradeRollBackAndRaise(onInstalled func(release)) {
	t := c.t
	previousGateway, currentGateway := c.Gateways[0], c.Gateways[1]
	buckets := []*bucketContents{c.createBucketContents("before-upgrade", previousGateway, c.previous)}
	c.workload.writeLargeObjects()
	onInstalled(c.previous)

	c.logStep("both releases serve in every role")
	previousMember, currentMember := c.Coordinators[0], c.Coordinators[1]
	c.installRelease(c.current, stopGracefully, currentMember, c.Volumes[0], c.Volumes[1], currentGateway)
	c.transferLeadership(previousMember)
	buckets = append(buckets, c.createBucketContents("previous-leader", currentGateway, c.current))
	require.ErrorContains(t, c.NewClient().SetBucketLock(t.Context(), "previous-leader", client.DefaultRetention{}),
		"the coordinators run an earlier release")
	c.workload.writeLargeObjects()
	c.replaceVolume(c.Volumes[2], c.current)
	c.runWithoutWorkload(c.requireEqualRows)

	c.transferLeadership(currentMember)
	buckets = append(buckets, c.createBucketContents("current-leader", previousGateway, c.previous))
	c.workload.writeLargeObjects()
	c.replaceVolume(c.Volumes[1], c.previous)
	c.logStep("the previous release's Go client writes and verifies objects")
	c.newCommand(c.previous).MustRun(t, "bench", "--interface", "client", "--keys", "20", "--size", "40KB",
		"--concurrency", "2", "--put-percent", "40", "--delete-percent", "10", "--duration", "1s", "--verify-all")
	c.verifyBucketContents(buckets...)
	c.runWithoutWorkload(c.requireEqualRows)

	c.logStep("finishing the upgrade")
	c.installRelease(c.current, stopGracefully, c.getRunningNodes()...)
	buckets = append(buckets, c.createBucketContents("before-rollback", currentGateway, c.current))
	onInstalled(c.current)

	c.logStep("rolling back")
	c.transferLeadership(currentMember)
	c.installRelease(c.previous, kill, previousMember, c.Volumes[0])
	c.runWithoutWorkload(c.requireEqualRows)
	nodes := c.getRunningNodes()
	slices.Reverse(nodes)
	c.installRelease(c.previous, stopGracefully, nodes...)
	c.completeOpenUpload(buckets[len(buckets)-1], previousGateway)
	c.verifyBucketContents(buckets...)
	c.newCommand(c.previous).MustRun(t, "fsck", "--deep")
	c.runWithoutWorkload(func() {
		c.requireEqualRows()
		c.workload.verifyHistory(c.gatewayEndpoints[previousGateway])
	})
	onInstalled(c.previous)

	c.logStep("upgrading again")
	lastMember, lastVolume := c.Coordinators[2], c.Volumes[0]
	c.installRelease(c.current, stopGracefully, c.getRunningNodes(lastMember, lastVolume, previousGateway)...)
	for _, previousNode := range []*node{lastMember, lastVolume} {
		c.requireRaiseIsRefused(previousNode)
		c.installRelease(c.current, stopGracefully, previousNode)
	}
	c.raiseVersion(previousGateway)
	c.requireGatewayIsRefused(previousGateway, buckets[0])
	c.transferLeadership(currentMember)
	c.requireCoordinatorIsRefused(lastMember)
	c.requireVolumeIsRefused(lastVolume)

	c.logStep("reading what the previous release stored")
	c.installRelease(c.current, stopGracefully, previousGateway)
	c.verifyBucketContents(buckets...)
	onInstalled(c.current)
	c.completeOpenUpload(buckets[0], currentGateway)
	c.verifyBucketContents(buckets[0], c.createBucketContents("after-raise", currentGateway, c.current))
	c.workload.writeLargeObjects()
	c.workload.stopWorkers(c.workload.endpoints...)
	c.workload.verifyHistory(c.workload.endpoints[0], c.gatewayEndpoints[currentGateway])
	c.newCommand(c.current).MustRun(t, "fsck", "--deep")
	c.requireUsageMatchesListings()
	c.requireNoPanic()
}
