package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// newDomainFixture registers one volume per letter of domains, which has at least 4.
func newDomainFixture(t *testing.T, version protocol.ClusterVersion, domains string) *fixture {
	f := newFixtureAtVersion(t, testLimits, version)
	for index, domain := range domains {
		f.registerInDomain(index+1, string(domain))
	}
	return f
}

func (f *fixture) registerInDomain(number int, domain string) {
	command := newRegistration(number)
	registration := command.GetRegisterVolume()
	registration.FailureDomain, registration.SupportedVersion = domain, f.getSenderVersion()
	if volume := f.GetVolume(protocol.VolumeID(number)); volume != nil {
		registration.StoredEpoch, registration.LogPosition = volume.Epoch, 1<<40
	}
	f.mustSucceed(f.apply(command))
}

// prepareOn prepares a put, or a copy if replaced is not nil, and returns its commit.
func (f *fixture) prepareOn(key string, replaced *protocol.Replica, ids ...protocol.VolumeID) *protocol.Command {
	prepare := f.newPrepare(key)
	if prepare.VolumeIds, prepare.Replaces = ids, replaced; replaced != nil {
		prepare.Write.Request = nil
	}
	f.mustSucceed(f.apply(wrapPrepare(prepare)))
	return wrapCommit(f.newCommit(prepare))
}

func (f *fixture) putOn(key string, ids ...protocol.VolumeID) {
	f.mustSucceed(f.apply(f.prepareOn(key, nil, ids...)))
}

func (f *fixture) prepareCopy(key string, replacedID, destinationID protocol.VolumeID) *protocol.Command {
	replaced := &protocol.Replica{VolumeId: replacedID, TransactionId: protocol.TransactionID(f.getVersion(key))}
	return f.prepareOn(key, replaced, destinationID)
}

func (f *fixture) setState(id protocol.VolumeID, state protocol.VolumeState) *protocol.Outcome {
	change := &protocol.SetVolumeState{VolumeId: id, State: state}
	return f.apply(&protocol.Command{Operation: &protocol.Command_SetVolumeState{SetVolumeState: change}})
}

func (f *fixture) finishRecount(initial *protocol.SharedChunks, foundCount uint64) *protocol.Outcome {
	recount := &protocol.RecountSharedChunks{
		Generation: initial.Generation, InitialAddedCount: initial.AddedCount, FoundCount: foundCount,
	}
	return f.apply(&protocol.Command{Operation: &protocol.Command_RecountSharedChunks{RecountSharedChunks: recount}})
}

// runOnBothSidesOfRaise requires that Apply refuses the last command of steps from version 1 on, and only then.
func runOnBothSidesOfRaise(t *testing.T, domains, refusal string, steps func(*fixture) *protocol.Outcome) {
	require.Equal(t, protocol.Code_OK, steps(newDomainFixture(t, protocol.ClusterVersion0, domains)).Code)
	require.Contains(t, steps(newDomainFixture(t, protocol.ClusterVersion1, domains)).Message, refusal)
}

func TestSecondOfTwoCopiesIntoOneDomainIsAborted(t *testing.T) {
	runOnBothSidesOfRaise(t, "abcaa", "in one failure domain", func(f *fixture) *protocol.Outcome {
		f.putOn("photo", 1, 2, 3)
		first, second := f.prepareCopy("photo", 2, 4), f.prepareCopy("photo", 3, 5)
		f.mustSucceed(f.apply(first))
		return f.apply(second)
	})
}

func TestCopyIsAbortedIfTheOtherDomainIsLostMeanwhile(t *testing.T) {
	runOnBothSidesOfRaise(t, "abca", "in one failure domain", func(f *fixture) *protocol.Outcome {
		f.putOn("photo", 1, 2, 3)
		commit := f.prepareCopy("photo", 2, 4)
		f.mustSucceed(f.setState(3, protocol.VolumeState_VOLUME_LOST))
		return f.apply(commit)
	})
}

func TestPutIntoOneDomainIsAbortedIfAThirdAppearsMeanwhile(t *testing.T) {
	runOnBothSidesOfRaise(t, "aaAb", "expected at least 2", func(f *fixture) *protocol.Outcome {
		f.putOn("before", 1, 2, 3)
		commit := f.prepareOn("photo", nil, 1, 2, 3)
		f.registerInDomain(5, "c")
		return f.apply(commit)
	})
}

func TestSecondOfTwoDrainsIsRefused(t *testing.T) {
	runOnBothSidesOfRaise(t, "abcd", "would leave 2 active volumes", func(f *fixture) *protocol.Outcome {
		f.mustSucceed(f.setState(1, protocol.VolumeState_VOLUME_DRAINING))
		return f.setState(2, protocol.VolumeState_VOLUME_DRAINING)
	})
}

func TestStateChangeThatAnotherHasOvertakenIsRefused(t *testing.T) {
	const active, draining = protocol.VolumeState_VOLUME_ACTIVE, protocol.VolumeState_VOLUME_DRAINING
	const lost, removed = protocol.VolumeState_VOLUME_LOST, protocol.VolumeState_VOLUME_REMOVED
	for _, states := range [][2]protocol.VolumeState{{active, removed}, {draining, lost}, {lost, active}} {
		runOnBothSidesOfRaise(t, "abcd", "cannot become", func(f *fixture) *protocol.Outcome {
			f.mustSucceed(f.setState(1, states[0]))
			return f.setState(1, states[1])
		})
	}
}

func TestSharedChunksAreCountedThroughChangesAndRecounts(t *testing.T) {
	f := newDomainFixture(t, protocol.ClusterVersion1, "abca")
	requireCount := func(expected uint64) {
		t.Helper()
		f.restart()
		require.True(t, f.GetSharedChunks().IsCounted)
		require.Equal(t, expected, f.GetSharedChunks().Count)
	}
	for _, key := range []string{"separated", "overwritten", "deleted", "kept"} {
		f.putOn(key, 1, 2, 4)
	}
	requireCount(4)
	f.mustSucceed(f.apply(f.prepareCopy("separated", 4, 3)))
	f.putOn("overwritten", 1, 2, 3)
	f.mustSucceed(f.mutate(newDelete("deleted")))
	requireCount(1)
	f.registerInDomain(3, "C")
	requireCount(1)

	outdated := f.GetSharedChunks()
	f.registerInDomain(3, "b")
	initial := f.GetSharedChunks()
	require.False(t, initial.IsCounted)
	require.Equal(t, protocol.Code_PRECONDITION_FAILED, f.finishRecount(outdated, 1).Code)
	f.putOn("behind the scan", 1, 2, 3)
	f.mustSucceed(f.finishRecount(initial, 3))
	requireCount(4)
}

func TestMaintenanceEndsInLogTime(t *testing.T) {
	f := newDomainFixture(t, protocol.ClusterVersion1, "abcd")
	setMaintenance := func(seconds uint32, ids ...protocol.VolumeID) protocol.Code {
		change := &protocol.SetMaintenance{VolumeIds: ids, DurationSeconds: seconds}
		return f.apply(&protocol.Command{Operation: &protocol.Command_SetMaintenance{SetMaintenance: change}}).Code
	}
	require.Equal(t, protocol.Code_VOLUME_NOT_FOUND, setMaintenance(60, 1, 9))
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, setMaintenance(1<<31, 1))
	require.False(t, f.IsWaitingForLogTime())

	require.Equal(t, protocol.Code_OK, setMaintenance(60, 1))
	f.registerInDomain(1, "a")
	for range 2 {
		require.True(t, f.IsWaitingForLogTime())
		f.logTime += (30 * time.Second).Milliseconds()
		f.apply(newExpire())
	}
	require.Zero(t, f.GetVolume(1).MaintenanceEndLogTime)
	require.False(t, f.IsWaitingForLogTime())
}
