package rollback

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

const simulatedSyncDuration = time.Millisecond

// simulatePuts applies an entry of putCount puts every 5 ms for one simulated second. It returns the number of calls,
// and the longest time for which a put has waited.
func simulatePuts(t *testing.T, volumeCount, putCount int) (callCount int, maxWait time.Duration) {
	synctest.Test(t, func(*testing.T) {
		q, random := &markQueues{}, rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var puts, starters sync.WaitGroup
		var startRounds func()
		startCall := func(id protocol.VolumeID) {
			mutex.Lock()
			defer mutex.Unlock()
			callCount++
			q.beginCall(id)
			time.AfterFunc(simulatedSyncDuration, func() {
				if q.finishCall(id, markCallSucceeded) {
					startRounds()
				}
			})
		}
		startRounds = func() { starters.Go(func() { q.runRounds(startCall) }) }
		for index := range uint64(200) {
			needsStarter, startTime := false, time.Now()
			for range putCount {
				var volumeIDs []protocol.VolumeID
				for _, id := range random.Perm(volumeCount)[:3] {
					volumeIDs = append(volumeIDs, protocol.VolumeID(id))
				}
				puts.Add(1)
				needsStarter = q.addWaiter(volumeIDs, 3, index+1, func() {
					mutex.Lock()
					defer mutex.Unlock()
					maxWait = max(maxWait, time.Since(startTime))
					puts.Done()
				}) || needsStarter
			}
			if needsStarter {
				startRounds()
			}
			time.Sleep(5 * time.Millisecond)
		}
		puts.Wait()
		starters.Wait()
	})
	return callCount, maxWait
}

func TestRoundsLimitTheMarkCallsOfALargeBusyCluster(t *testing.T) {
	callCount, maxWait := simulatePuts(t, 300, 125)
	require.LessOrEqual(t, callCount, 20_000+2*300)
	require.LessOrEqual(t, maxWait, maxRoundInterval+simulatedSyncDuration)

	_, maxWait = simulatePuts(t, 1000, 125)
	require.LessOrEqual(t, maxWait, maxRoundInterval+simulatedSyncDuration)
}

func TestRoundsDelayNoPutOfASmallOrLightlyLoadedCluster(t *testing.T) {
	for _, load := range []struct{ volumeCount, putCount int }{{300, 1}, {300, 30}, {6, 125}, {30, 125}} {
		_, maxWait := simulatePuts(t, load.volumeCount, load.putCount)
		require.Equal(t, simulatedSyncDuration, maxWait, "%+v", load)
	}
}
