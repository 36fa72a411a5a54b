package faults_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/history"
	"github.com/zalvora/zalstore/test/testcluster"
)

func TestLeaderOutages(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	for _, fault := range outageFaults {
		leader, term, _ := s.findLeader()
		s.logStep("%s of %s", fault.name, leader.Name)
		heal := fault.inject(s, leader)
		s.waitForTermAfter(term)
		s.waitForService()
		heal()
	}
	s.verifyPromises()
}

func TestIsolatedCoordinatorServesNoStaleRead(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	s.isolateEachCoordinator()
	s.verifyPromises()
}

// isolateEachCoordinator separates first the leader and then a follower from the majority. The Go client reaches only
// the isolated coordinator, while the gateway keeps writing through the others.
func (s *scenario) isolateEachCoordinator() {
	for index := range 2 {
		leader, _, followers := s.findLeader()
		isolated := []*node{leader, followers[0]}[index]
		s.logStep("isolating %s", isolated.Name)
		heal := s.partition([]*node{isolated, goClientNode}, excludeNodes(s.Coordinators, isolated))
		startTime := s.recorder.GetTime()
		s.waitForOperations(s.stores[1:], startTime, minServedCount, selectSuccesses(isPayloadPut))
		s.recorder.List(s.t.Context(), s.stores[0], "")
		heal()
		s.waitForService()
	}
}

func TestLaggingFollowerCausesNoStaleRead(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	s.cutOffFollowers()
	s.verifyPromises()
}

func TestCutOffFollowerCausesNoStaleReadOfANewWrite(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	s.stopWorkload()
	s.readFromCutOffFollower(false)
	require.NoError(t, s.findViolations())
}

func TestCutOffFollowerCausesNoStaleReadWithoutTheLeader(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	s.stopWorkload()
	s.readFromCutOffFollower(true)
	require.NoError(t, s.findViolations())
}

// cutOffFollowers repeatedly keeps the log from a follower that all clients reach. Until it misses the leader, it
// offers them old rows.
func (s *scenario) cutOffFollowers() {
	for index := range 8 {
		_, _, followers := s.findLeader()
		isolated := followers[index%len(followers)]
		s.logStep("cutting off %s", isolated.Name)
		heal := s.partition([]*node{isolated}, excludeNodes(s.Coordinators, isolated))
		s.waitForService()
		heal()
		s.waitForService()
	}
}

// readFromCutOffFollower overwrites keys while a follower is cut off, and then reads them through the gateway. Both
// are paused during the writes, so that neither notices the partition first, however long the writes take. With
// pausesLeader, only the followers answer those reads.
func (s *scenario) readFromCutOffFollower(pausesLeader bool) {
	const keyCount = 16
	ctx := s.t.Context()
	var workers sync.WaitGroup
	overwriteKeys := func(seed int) {
		for index := range keyCount {
			write := history.Write{Key: fmt.Sprint("cut-off/", index)}
			content := history.Content{Seed: uint64(seed*keyCount + index), Size: 100}
			workers.Go(func() { s.recorder.Put(ctx, s.directStore, write, content) })
		}
		workers.Wait()
	}
	startReads := func() {
		for index := range keyCount {
			workers.Go(func() { s.recorder.Get(ctx, s.stores[1], fmt.Sprint("cut-off/", index), history.Range{}) })
		}
	}
	for index := range 8 {
		s.MustRun("status", "--wait", testcluster.WaitTimeout.String())
		leader, _, followers := s.findLeader()
		isolated := followers[index%len(followers)]
		overwriteKeys(2 * index)
		startReads()
		workers.Wait()

		s.logStep("reading beside %s", isolated.Name)
		s.Gateways[0].Pause()
		isolated.Pause()
		heal := s.partition([]*node{isolated}, excludeNodes(s.Coordinators, isolated))
		overwriteKeys(2*index + 1)
		if pausesLeader {
			leader.Pause()
		}
		startReads()
		isolated.Resume()
		s.Gateways[0].Resume()
		workers.Wait()
		if pausesLeader {
			leader.Resume()
		}
		heal()
	}
}

func TestPartialPartitions(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	leader, _, followers := s.findLeader()
	s.logStep("separating the leader from one follower")
	heal := s.partition([]*node{leader}, followers[:1])
	s.waitForService()
	s.waitForService()
	heal()

	leader, term, _ := s.findLeader()
	s.logStep("separating the leader from all volumes")
	heal = s.partition([]*node{leader}, s.Volumes)
	s.waitForTermAfter(term)
	s.waitForService()
	heal()

	leader, term, followers = s.findLeader()
	s.logStep("splitting the cluster, with clients that reach both sides")
	heal = s.partition(append([]*node{leader}, s.Volumes[:2]...), slices.Concat(followers, s.Volumes[2:]))
	s.waitForTermAfter(term)
	s.waitForService()
	heal()
	s.verifyPromises()
}

func TestKillTwoOfThreeCoordinatorsAndRestartOne(t *testing.T) {
	s := startScenario(t, scenarioOptions{})
	for _, killsLeader := range []bool{true, false} {
		leader, _, killed := s.findLeader()
		if killsLeader {
			killed[1] = leader
		}
		s.logStep("killing %s and %s", killed[0].Name, killed[1].Name)
		testcluster.KillNodes(killed...)
		s.expectRefusals(isRequest)
		killed[0].Start()
		s.waitForService()
		killed[1].Start()
	}
	s.verifyPromises()
}
