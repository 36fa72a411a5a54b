package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// The generations are large enough for an index of two pages, and for request IDs with equal tags in one run of slots.
func TestEveryRetryFindsItsOwnOutcome(t *testing.T) {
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
