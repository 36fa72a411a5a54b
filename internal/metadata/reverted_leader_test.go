package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// A leader that is reverted with its memory continues its term, and uses that term's indexes again.
func TestMarkOfLostEntryIsNotContainedInTheSameTerm(t *testing.T) {
	knownbug.ExpectFailure(t, knownbug.Bug{
		Title: "Some rollbacks of all coordinators go unnoticed", Failure: "the mark of a lost entry",
	})
	lost, reverted := newFixture(t, testLimits), newFixture(t, testLimits)
	for key, f := range map[string]*fixture{"lost": lost, "later": reverted} {
		f.mustSucceed(f.setTermID(7))
		f.putObject(key)
	}
	isContained, _ := reverted.CheckMark(lost.getLatestMark())
	require.False(t, isContained, "the mark of a lost entry")
}
