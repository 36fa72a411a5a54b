package clocks

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

const coordinatorPauseDuration = 40 * time.Second

// A paused process sees both of its clocks step.
func TestPauseAndRestartWithOneWrongClockMisdateNothing(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
		nodes := f.Cluster.Coordinators
		errors.stepWallClock(nodes[1], -time.Hour)
		time.Sleep(5 * time.Second)
		nodes[2].Kill()
		time.Sleep(5 * time.Second)
		for _, node := range nodes {
			errors.stepBothClocks(node, coordinatorPauseDuration)
		}
		time.Sleep(5 * time.Second)
		nodes[1].Kill()
		nodes[1].Start()
		time.Sleep(5 * time.Second)
		date := f.PutAndGetDate("photo", 100)
		require.WithinDuration(t, time.Now().Add(coordinatorPauseDuration), date, 100*time.Millisecond)
	})
}

// Either one clock source has jumped, or both members were paused and the other's clocks stood still. Each of the two
// dates is wrong in one of these cases.
func TestStepOfOneOfTwoClockSourcesRefusesWrites(t *testing.T) {
	for steppedIndex, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runWithClockSteps(t, clustertest.Config{}, func(t *testing.T, f *harness.Fixture, errors *clockErrors) {
				leader, followers := f.SplitCoordinators()
				stepped := []*clustertest.Node{leader, followers[0]}[steppedIndex]
				time.Sleep(5 * time.Second)
				followers[1].Kill()
				time.Sleep(2 * time.Second) // Its last reading would decide.
				errors.stepBothClocks(stepped, client.Day)
				time.Sleep(15 * time.Second)
				_, err := f.Store.Put(t.Context(), harness.Bucket, "photo", bytes.NewReader(make([]byte, 100)), nil)
				require.ErrorContains(t, err, "clocks")

				errors.stepWallClock(stepped, -client.Day)
				time.Sleep(5 * time.Second)
				requireCorrectDate(f, "photo")
			})
		})
	}
}

func TestDelayedHeartbeatsWithOneWrongClockMisdateNothing(t *testing.T) {
	runWithClockSteps(t, clustertest.Config{}, func(_ *testing.T, f *harness.Fixture, errors *clockErrors) {
		leader, followers := f.SplitCoordinators()
		errors.stepWallClock(followers[0], -time.Hour)
		time.Sleep(5 * time.Second)
		for index, node := range followers {
			f.Cluster.Fabric.Block(leader.Name, node.Name)
			f.Cluster.Fabric.Block(node.Name, leader.Name)
			f.Cluster.Fabric.Block(node.Name, followers[1-index].Name)
		}
		time.Sleep(3 * time.Second)
		for _, node := range followers {
			f.Cluster.Fabric.Unblock(leader.Name, node.Name)
		}
		time.Sleep(10 * time.Millisecond)
		leader.Kill()
		f.Cluster.Fabric.Heal()
		time.Sleep(5 * time.Second)
		requireCorrectDate(f, "photo")
	})
}
