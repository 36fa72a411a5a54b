package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The generations are large enough for an index of two pages, and for request IDs with equal tags in one run of slots.
func TestEveryRetryFindsItsOwnOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, state.Limits{OutcomesPerGeneration: 8000, RowsPerCommand: 4})
	commands := make([]*protocol.Command, 15_000)
	for index := range commands {
		commands[index] = f.newMutationCommand(newCreateUpload("a", false))
	}
	expected := f.applyEntries(f.appendEntry(commands...))
	for range 2 {
		for index, actual := range f.applyEntries(f.appendEntry(commands...)) {
			require.Equal(t, f.mustSucceed(expected[index].(*protocol.Outcome)).UploadId,
				actual.(*protocol.Outcome).UploadId)
		}
		f.restart()
	}
}

func TestSlowWriteFindsAnOutcomeThatHasExpiredSinceItsStart(t *testing.T) {
	f := newFixture(t, state.Limits{OutcomesPerGeneration: 4, RowsPerCommand: 4})
	var requests []*protocol.Request
	for range 12 {
		command := f.newMutationCommand(newDelete("absent"))
		f.mustSucceed(f.apply(command))
		requests = append(requests, command.GetMutation().Request)
	}
	f.logTime++
	startLogTime := f.logTime
	lookUp := func(id []byte, startLogTime int64) protocol.Code {
		request := f.newRequest()
		request.Id = id
		return f.apply(wrapCommit(&protocol.Commit{Request: request, StartLogTime: startLogTime})).Code
	}
	expectedDifference := f.computeDifference()
	require.Equal(t, protocol.Code_ABORTED, lookUp(f.newRequest().Id, startLogTime))
	f.restart()
	require.Equal(t, expectedDifference, f.computeDifference())

	f.logTime += protocol.OutcomeHoldDuration.Milliseconds()
	require.Equal(t, protocol.Code_ABORTED, lookUp(requests[0].Id, 0))
	require.Equal(t, protocol.Code_OK, lookUp(requests[0].Id, startLogTime))
	require.Equal(t, protocol.Code_OK, lookUp(requests[0].Id, 0), "the write itself finds the renewed outcome")

	f.logTime += protocol.IdempotencyRetention.Milliseconds()
	require.Equal(t, protocol.Code_ABORTED, lookUp(requests[4].Id, startLogTime), "the hold has ended")
	require.Equal(t, expectedDifference, f.computeDifference())
}
