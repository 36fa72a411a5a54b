package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

func (f *fixture) raiseVersion() {
	f.version++
	f.applyEntries(f.appendEntry())
}

func TestOldCallerGetsItsStoredOutcomeAndOtherwiseARefusalWithoutEffect(t *testing.T) {
	f := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	f.putObject("deleted")
	kept := f.putObject("kept")
	applied, refused := f.newMutationCommand(newDelete("deleted")), f.newMutationCommand(newDelete("kept"))
	f.mustSucceed(f.apply(applied))
	repeatedPut, newPut := f.newPrepare("kept"), f.newPrepare("kept")
	repeatedPut.Write.Request = kept.Write.Request
	f.raiseVersion()

	f.mustSucceed(f.apply(applied))
	f.mustSucceed(f.apply(wrapPrepare(repeatedPut)))
	f.mustSucceed(f.apply(wrapCommit(f.newCommit(repeatedPut))))
	require.Equal(t, protocol.Code_UNSUPPORTED_VERSION, f.apply(refused).Code)
	f.mustSucceed(f.apply(wrapPrepare(newPut)))
	require.Equal(t, protocol.Code_UNSUPPORTED_VERSION, f.apply(wrapCommit(f.newCommit(newPut))).Code)
	require.EqualValues(t, kept.TransactionId, f.getVersion("kept"))
	require.Zero(t, f.CountInDoubt())

	refused.GetMutation().Request.SupportedVersion = f.version
	f.mustSucceed(f.apply(refused))
	require.Zero(t, f.getVersion("kept"), "the refusal was not stored as the request's outcome")
}

func TestOldVolumeCannotRegisterOrVoteAfterTheRaise(t *testing.T) {
	f := newFixtureAtVersion(t, testLimits, protocol.ClusterVersion0)
	registration := newRegistration(1)
	registration.GetRegisterVolume().SupportedVersion = protocol.ClusterVersion0
	epoch := f.mustSucceed(f.apply(registration)).Volume.Epoch
	f.raiseVersion()

	require.Equal(t, protocol.Code_UNSUPPORTED_VERSION, f.apply(registration).Code)
	require.Equal(t, epoch, f.GetVolume(1).Epoch)
	prepare := f.newPrepare("a")
	f.mustSucceed(f.apply(wrapPrepare(prepare)))
	commit := f.newCommit(prepare)
	commit.Votes[0].SupportedVersion = protocol.ClusterVersion0
	require.Contains(t, f.apply(wrapCommit(commit)).Message, "volume 1 supports only version 0")
	require.Zero(t, f.getVersion("a"))
}
