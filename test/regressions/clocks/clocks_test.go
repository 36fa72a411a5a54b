package clocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/test/regressions/harness"
)

func TestOneWrongClockDatesNoObject(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError func(*clustertest.Node, time.Duration)) {
		leader, followers := f.SplitCoordinators()
		for _, wrong := range []*clustertest.Node{leader, followers[0]} {
			for _, clockError := range []time.Duration{time.Minute, -time.Minute, 10 * 365 * 24 * time.Hour} {
				setError(wrong, clockError)
				for _, delay := range []time.Duration{0, 5 * time.Second} {
					time.Sleep(delay)
					date := f.PutAndGetDate(fmt.Sprint(wrong.Name, clockError, delay), 100)
					require.WithinDuration(t, time.Now(), date, time.Second, "%s is wrong by %v",
						wrong.Name, clockError)
				}
			}
			setError(wrong, 0)
			time.Sleep(5 * time.Second)
		}

		followers[0].Kill()
		setError(leader, -time.Minute)
		time.Sleep(time.Minute)
		require.WithinDuration(t, time.Now(), f.PutAndGetDate("while a follower is down", 100), time.Second)
	})
}

func TestDatesRisePerKeyWhenMostClocksAreSetBack(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError func(*clustertest.Node, time.Duration)) {
		setAllErrors := func(clockError time.Duration) {
			for _, node := range f.Cluster.Coordinators {
				setError(node, clockError)
			}
			time.Sleep(5 * time.Second)
		}
		setAllErrors(time.Hour)
		first := f.PutAndGetDate("photo", 100)
		require.WithinDuration(t, time.Now().Add(time.Hour), first, time.Second)
		setAllErrors(0)
		for _, size := range []int{0, 100, protocol.MaxChunkBytes + 1} {
			require.Equal(t, first, f.PutAndGetDate("photo", size), "size %d", size)
		}
		require.WithinDuration(t, time.Now(), f.PutAndGetDate("other", 100), time.Second)
	})
}

func TestOneWrongClockDatesNoObjectAfterTheLeaderDies(t *testing.T) {
	harness.RunWithClockErrors(t, func(t *testing.T, f *harness.Fixture, setError harness.SetClockError) {
		leader, followers := f.SplitCoordinators()
		leader.Kill()
		for _, wrong := range followers {
			setError(wrong, year)
			time.Sleep(time.Minute)
			require.WithinDuration(t, time.Now(), f.PutAndGetDate(wrong.Name, 100), time.Second)
			setError(wrong, 0)
		}
	})
}
