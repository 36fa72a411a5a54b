package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (f *fixture) setTermID(id uint64) *protocol.Outcome {
	operation := &protocol.Command_SetTermId{SetTermId: &protocol.SetTermID{TermId: id}}
	return f.apply(&protocol.Command{Operation: operation})
}

func (f *fixture) logMark(id protocol.VolumeID, mark *protocol.Mark) *protocol.Volume {
	check := &protocol.Command_CheckMark{CheckMark: &protocol.CheckMark{VolumeId: id, Mark: mark}}
	return f.mustSucceed(f.apply(&protocol.Command{Operation: check})).Volume
}

func (f *fixture) getLatestMark() *protocol.Mark {
	_, latest := f.CheckMark(nil)
	return latest
}

func TestMarkIsContainedOnlyUpToTheLastIndexOfItsTerm(t *testing.T) {
	f := newFixture(t, testLimits)
	require.Nil(t, f.getLatestMark())
	f.mustSucceed(f.setTermID(7))
	f.mustSucceed(f.setTermID(8))
	f.putObject("a")
	mark := f.getLatestMark()
	require.Equal(t, []uint64{7, uint64(len(f.log))}, []uint64{mark.TermId, mark.Index})

	// A cluster that was rolled back to mark uses the next index again, before its leader has logged an ID.
	lost := &protocol.Mark{TermId: 7, Index: mark.Index + 1}
	f.startTerm()
	require.Nil(t, f.getLatestMark())
	require.Equal(t, protocol.Code_INVALID_ARGUMENT, f.setTermID(7).Code)
	f.mustSucceed(f.setTermID(9))
	for range 2 {
		isContained, latest := f.CheckMark(mark)
		require.True(t, isContained)
		require.EqualValues(t, 9, latest.TermId)
		for _, foreign := range []*protocol.Mark{lost, {TermId: 8, Index: 1}, {TermId: 9, Index: latest.Index + 1}} {
			isContained, latest := f.CheckMark(foreign)
			require.False(t, isContained, foreign)
			require.Nil(t, latest)
		}
		f.restart()
	}
}

func TestAheadVolumeCannotVoteUntilItIsDismissedAndMoves(t *testing.T) {
	f := newFixture(t, testLimits)
	f.mustSucceed(f.setTermID(7))
	require.False(t, f.logMark(1, f.getLatestMark()).IsAhead())
	require.True(t, f.logMark(1, &protocol.Mark{TermId: 8, Index: 1}).IsAhead())
	canVote := func() bool {
		prepare := f.newPrepare("a")
		f.mustSucceed(f.apply(wrapPrepare(prepare)))
		return f.apply(wrapCommit(f.newCommit(prepare))).Code == protocol.Code_OK
	}
	registration, move := newRegistration(1), newRegistration(1)
	move.GetRegisterVolume().IsMoving = true
	require.True(t, f.mustSucceed(f.apply(registration)).Volume.IsAhead())
	require.False(t, canVote())
	require.True(t, f.mustSucceed(f.apply(move)).Volume.IsAhead())

	entry := consensus.Entry{Index: uint64(len(f.log) + 1), Term: f.term + 1, ClusterVersion: f.version}
	applied := consensus.AppliedState{Index: entry.Index, Term: entry.Term, ClusterVersion: f.version}
	require.NoError(t, f.BeginSuccessor(entry, applied))
	f.log, f.term, f.sequence = append(f.log, entry), entry.Term, 0
	require.Equal(t, protocol.MarkState_MARK_DISMISSED, f.mustSucceed(f.apply(registration)).Volume.MarkState)
	volumes := f.ListVolumes()
	require.EqualValues(t, 1, volumes[0].VolumeId)
	for _, volume := range slices.Backward(volumes) {
		if volume.VolumeId == 1 {
			require.False(t, canVote(), "the dismissed volume is the only one that has not moved")
		}
		move := newRegistration(int(volume.VolumeId))
		move.GetRegisterVolume().IsMoving = true
		audit := &protocol.AuditDone{VolumeId: volume.VolumeId, Epoch: f.mustSucceed(f.apply(move)).Volume.Epoch}
		f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_AuditDone{AuditDone: audit}}))
	}
	require.True(t, canVote())
}

func TestOnlyDeadAndQueuedReplicasAreErasable(t *testing.T) {
	f := newFixture(t, testLimits)
	first, second, live := f.putObject("a"), f.putObject("a"), f.putObject("a")
	aborted, inDoubt := f.newPrepare("b"), f.newPrepare("c")
	f.applyEntries(f.appendEntry(wrapPrepare(aborted), wrapPrepare(inDoubt), newAbort(aborted.TransactionId)))
	var replicas []*protocol.OwnedReplica
	for _, prepare := range []*protocol.Prepare{first, second, live, aborted, inDoubt} {
		replicas = append(replicas,
			&protocol.OwnedReplica{TransactionId: prepare.TransactionId, Owner: prepare.Write.Owner})
	}
	actual, err := f.ListErasableReplicas(1, replicas, nil)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransactionID{aborted.TransactionId}, actual,
		"queued replicas wait for the grace period")
	actual, err = f.ListErasableReplicas(1, nil, []*protocol.QueueRange{{End: 9}, {Start: 1, End: 9}, {End: 9}})
	require.NoError(t, err)
	require.Equal(t, []protocol.TransactionID{second.TransactionId}, actual)
}
