package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/test/history"
)

// plantedBug is a defect that is compiled into the nodes, to show that a scenario would detect it.
type plantedBug struct {
	name          string
	substitutions []substitution
}

func TestVoteBeforeSyncIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{volumeCount: 3, bug: plantedBug{"-vote-before-sync", []substitution{
		{"internal/chunkstore/writer.go", "if err := w.active.file.Sync(); err != nil {\n\t\t\treturn err\n\t\t}", "defer w.active.file.Sync()"},
	}}})
	s.cutPowerRepeatedly()
	s.requireViolation(errNotDurable)
}

func TestLookupWithoutReadIndexIsDetected(t *testing.T) {
	const signature = "func (n *Node) StartRead(scope Scope, callback func(error)) {"
	s := startScenario(t, scenarioOptions{bug: plantedBug{"-no-read-index", []substitution{
		{"internal/consensus/reads.go", signature, signature + "callback(nil); return;"},
	}}})
	s.isolateEachCoordinator()
	s.requireViolation(history.ErrNotLinearizable)
}

func TestCommitWithTwoVotesIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{volumeCount: 3, bug: plantedBug{"-two-votes", []substitution{
		{"client/internal/chunkio/stage.go", "err = s.checkProgress()", "if len(s.votes) == 2 { return nil }; err = s.checkProgress()"},
		{"internal/metadata/votes.go", "case vote == nil:", "case vote == nil && len(votes) == 2: continue; case vote == nil:"},
		{"internal/metadata/votes.go", "{vote.Epoch, vote.LogPosition}", "{vote.GetEpoch(), vote.GetLogPosition()}"},
	}}})
	s.separateClientsFromThirdVolume()
	s.requireViolation(errNotRefused)
}

func (s *scenario) requireViolation(expected error) {
	s.t.Helper()
	s.stopWorkload()
	actual := s.findViolations()
	require.ErrorIs(s.t, actual, expected)
	s.t.Logf("detected: %v", actual)
}
