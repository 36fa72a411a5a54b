package faults_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/test/history"
)

func TestVoteBeforeSyncIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{volumeCount: 3, bug: faulthook.VoteBeforeSync})
	s.cutPowerRepeatedly()
	s.requireViolation(errNotDurable)
}

func TestLookupWithoutReadIndexIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{bug: faulthook.LookupWithoutReadIndex})
	s.isolateEachCoordinator()
	s.requireViolation(history.ErrNotLinearizable)
}

func TestGetWithoutConfirmationIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{bug: faulthook.GetWithoutConfirmation})
	s.stopWorkload()
	s.readFromCutOffFollower(false)
	s.requireViolation(history.ErrNotLinearizable)
}

func TestGetFromShortLogIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{bug: faulthook.GetFromShortLog})
	s.stopWorkload()
	s.readFromCutOffFollower(true)
	s.requireViolation(history.ErrNotLinearizable)
}

func TestCommitWithTwoVotesIsDetected(t *testing.T) {
	s := startScenario(t, scenarioOptions{volumeCount: 3, bug: faulthook.CommitWithTwoVotes})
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
