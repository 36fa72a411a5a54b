package retry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsPreferNearTargetsAndTrySlowOnesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roundTrips := []time.Duration{20 * time.Millisecond, time.Millisecond, 21 * time.Millisecond}
		slowIndex := -1
		var targets []*Health
		for index := range roundTrips {
			target := NewHealth(time.Second, func(done func(error)) { time.AfterFunc(roundTrips[index], func() { done(nil) }) })
			target.EnableRanking(func() bool { return index == slowIndex })
			targets = append(targets, target)
		}
		listFirstChoices := func(duration time.Duration) (indexes [3]int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for affinity := range indexes {
					indexes[affinity] = newAttemptSet(targets, uint64(affinity), make([]attempt, 3)).findUncalled()
				}
			}
			return indexes
		}
		require.Equal(t, [3]int{0, 1, 2}, listFirstChoices(time.Second))
		require.Equal(t, [3]int{1, 1, 1}, listFirstChoices(6*time.Second))
		roundTrips[1] = 90 * time.Millisecond
		require.Equal(t, [3]int{1, 1, 1}, listFirstChoices(2*time.Second), "a short queue is no distance")
		slowIndex = 1
		require.Equal(t, [3]int{0, 2, 2}, listFirstChoices(time.Second))
	})
}

func TestReadsPreferOnlyAHealthyLocalTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const localIndex = 1
		isSlow := false
		var targets []*Health
		for index := range 3 {
			target := NewHealth(time.Second, func(done func(error)) { done(nil) })
			target.EnableRanking(func() bool { return isSlow && index == localIndex })
			target.PreferWhileLocal(func() bool { return index == localIndex })
			targets = append(targets, target)
		}
		listFirstChoices := func() (indexes [3]int) {
			for affinity := range indexes {
				indexes[affinity] = newAttemptSet(targets, uint64(affinity), make([]attempt, 3)).findUncalled()
			}
			return indexes
		}
		require.Equal(t, [3]int{1, 1, 1}, listFirstChoices())
		isSlow = true
		require.Equal(t, [3]int{0, 2, 2}, listFirstChoices())
		isSlow = false
		targets[localIndex].MarkSuspected()
		require.Equal(t, [3]int{0, 2, 2}, listFirstChoices())
		time.Sleep(time.Second)
		listFirstChoices() // This starts the probe that ends the suspicion.
		require.Equal(t, [3]int{1, 1, 1}, listFirstChoices())
	})
}
