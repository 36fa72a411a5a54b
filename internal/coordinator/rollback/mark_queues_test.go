package rollback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// addCountingWaiter returns the number of calls of the waiter's callback.
func addCountingWaiter(q *markQueues, requiredCount int, index uint64, volumeIDs ...protocol.VolumeID) *int {
	doneCount := new(int)
	q.addWaiter(volumeIDs, requiredCount, index, func() { *doneCount++ })
	return doneCount
}

func runCall(q *markQueues, id protocol.VolumeID, result markCallResult) (needsCall bool) {
	q.beginCall(id)
	q.finishCall(id, result)
	return q.queues[id].isActive
}

func TestLateWriteSharesACallOnlyIfItsMarkCoversTheWrite(t *testing.T) {
	q := &markQueues{}
	first := addCountingWaiter(q, 1, 10, 1)
	q.beginCall(1)
	uncoveredBeforeSend := addCountingWaiter(q, 1, 12, 1)
	q.setSentIndex(1, 11)
	covered, uncovered := addCountingWaiter(q, 1, 11, 1), addCountingWaiter(q, 1, 12, 1)
	require.Equal(t, []protocol.VolumeID{1}, q.takeDueVolumes())
	require.Empty(t, q.takeDueVolumes())

	require.True(t, q.finishCall(1, markCallSucceeded))
	require.Equal(t, []protocol.VolumeID{1}, q.takeDueVolumes())
	require.Equal(t, []int{1, 0, 1, 0}, []int{*first, *uncoveredBeforeSend, *covered, *uncovered})
	require.False(t, runCall(q, 1, markCallSucceeded))
	require.Equal(t, []int{1, 1, 1, 1}, []int{*first, *uncoveredBeforeSend, *covered, *uncovered})
}

func TestWriteWaitsForRequiredMarksOrForAllCalls(t *testing.T) {
	const success, failure = markCallSucceeded, markCallFailed
	for name, test := range map[string]struct {
		requiredCount      int
		results            []markCallResult
		expectedDoneCounts []int
	}{
		"put":                   {3, []markCallResult{success, success, success}, []int{0, 0, 1}},
		"put with a failure":    {3, []markCallResult{failure, success, success}, []int{0, 0, 1}},
		"delete":                {2, []markCallResult{success, success, success}, []int{0, 1, 1}},
		"delete with a failure": {2, []markCallResult{success, failure, success}, []int{0, 0, 1}},
		"delete without a mark": {2, []markCallResult{failure, markCallSkipped, failure}, []int{0, 0, 1}},
	} {
		q := &markQueues{}
		doneCount := addCountingWaiter(q, test.requiredCount, 1, 0, 1, 2)
		for index, result := range test.results {
			require.False(t, runCall(q, protocol.VolumeID(index), result), name)
			require.Equal(t, test.expectedDoneCounts[index], *doneCount, name)
		}
	}
	require.Equal(t, 1, *addCountingWaiter(&markQueues{}, 2, 1), "write without volumes")
}

func TestFailedCallEndsTheWaitOfLaterWrites(t *testing.T) {
	q := &markQueues{}
	addCountingWaiter(q, 1, 1, 1)
	q.beginCall(1)
	later := addCountingWaiter(q, 1, 2, 1)
	q.finishCall(1, markCallFailed)
	require.False(t, q.queues[1].isActive)
	require.Equal(t, 1, *later)
}

func TestWritesWaitAgainAfterAFailingVolumeAnswers(t *testing.T) {
	q := &markQueues{}
	for range maxMarkSyncFailures {
		require.Zero(t, *addCountingWaiter(q, 1, 1, 1))
		runCall(q, 1, markCallFailed)
	}
	q.takeDueVolumes()
	doneCount := addCountingWaiter(q, 1, 1, 1)
	require.Equal(t, 1, *doneCount)
	require.Equal(t, []protocol.VolumeID{1}, q.takeDueVolumes())
	runCall(q, 1, markCallSucceeded)
	require.Equal(t, 1, *doneCount)
	require.Zero(t, *addCountingWaiter(q, 1, 1, 1))
}

func TestWritesWaitForAVolumeThatReturnsAfterItWasDown(t *testing.T) {
	q := &markQueues{}
	for _, result := range []markCallResult{markCallFailed, markCallVolumeDown} {
		for range maxMarkSyncFailures {
			doneCount := addCountingWaiter(q, 1, 1, 1)
			runCall(q, 1, result)
			require.Equal(t, 1, *doneCount)
		}
	}
	require.Zero(t, *addCountingWaiter(q, 1, 1, 1))
}

func TestOneGoroutineStartsAllDueCalls(t *testing.T) {
	q, done := &markQueues{}, func() {}
	require.True(t, q.addWaiter([]protocol.VolumeID{1, 2}, 2, 1, done))
	require.Equal(t, []protocol.VolumeID{1, 2}, q.takeDueVolumes())
	require.False(t, q.addWaiter([]protocol.VolumeID{2, 3}, 2, 1, done))
	require.Equal(t, []protocol.VolumeID{3}, q.takeDueVolumes())
	require.Empty(t, q.takeDueVolumes())
	require.True(t, q.addWaiter([]protocol.VolumeID{4}, 1, 1, done))
}
