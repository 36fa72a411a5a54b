package coordinator

import (
	"context"
	"crypto/rand"
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

func generateTermID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.LittleEndian.Uint64(random[:]) | 1
}

// logTermID gives the term a random ID as soon as the cluster's version allows it, because a cluster that is rolled
// back uses its terms and indexes again (R20).
func (l *leadership) logTermID(ctx context.Context) {
	command := &protocol.Command{Operation: &protocol.Command_SetTermId{
		SetTermId: &protocol.SetTermID{TermId: l.termID},
	}}
	for {
		if l.store.GetClusterVersion() >= protocol.ClusterVersion1 {
			if _, err := l.proposer.Apply(ctx, command); err == nil {
				return
			}
		}
		if !async.Sleep(ctx, protocol.HeartbeatInterval) {
			return
		}
	}
}

// exchangeMarks answers the mark in heartbeat, which belongs to this cluster. Only the leader gives marks, so a later
// leader contains each of them unless the log was rolled back. It does not block.
func (l *leadership) exchangeMarks(heartbeat *protocol.Heartbeat, response *protocol.HeartbeatResponse) {
	mark := l.getEffectiveMark(heartbeat)
	if isContained, _ := l.store.CheckMark(mark); isContained {
		// Without the voters, a volume erases nothing. One that has lost its mark must rely on those of the others.
		if heartbeat.HasLostMark && (!l.marks.hasCheckedAll.Load() || l.store.CountAheadVolumes() > 0) {
			return
		}
		if response.Volume != nil {
			l.updateMarkLimit(heartbeat.VolumeId, true)
			response.Mark, response.MarkSignature = l.issueMark(heartbeat.VolumeId)
		}
		response.RootKeyHash = uint64(l.store.GetCurrentKeyID().RootKeyHash)
		response.VoterAddresses = l.node.GetStatus().ListVoters()
		return
	}
	// This covers the time until the command applies, and a rollback to a version that has no such command.
	heartbeat.IsWritable = false
	if logged := response.Volume; logged == nil || !logged.CanBecomeAhead() || !l.isMarkCredible(heartbeat) {
		return
	}
	check := &protocol.CheckMark{VolumeId: heartbeat.VolumeId, Mark: mark}
	// The next heartbeat repeats a command that fails.
	l.proposer.Submit(&protocol.Command{Operation: &protocol.Command_CheckMark{CheckMark: check}},
		func(outcome *protocol.Outcome, _ error) {
			if outcome.GetVolume().IsAhead() {
				l.config.Logger.Error("volume has seen changes that the metadata lacks",
					"volume_id", check.VolumeId, "mark_index", heartbeat.Mark.Index)
			}
		})
}

// getEffectiveMark returns the mark of heartbeat. If no leader of this history gave it to the sender, it returns one
// that no state contains.
func (c *coordinator) getEffectiveMark(heartbeat *protocol.Heartbeat) *protocol.Mark {
	leader := c.leadership.Load()
	isUnknown := c.store.GetVolume(heartbeat.VolumeId).IsBeyondMarkLimit(heartbeat.Mark) ||
		leader != nil && leader.exceedsIssuedMark(heartbeat)
	if isUnknown && c.isMarkCredible(heartbeat) {
		return &protocol.Mark{}
	}
	return heartbeat.Mark
}

// issueMark returns the volume's next mark, which is nil unless the applied state has this term's ID.
func (l *leadership) issueMark(id protocol.VolumeID) (mark *protocol.Mark, signature uint64) {
	if _, mark = l.store.CheckMark(nil); mark.GetTermId() != l.termID {
		return nil, 0
	}
	index, ok := l.issuedMarks.issueIndex(id, mark.Index)
	if !ok {
		return nil, 0
	}
	mark.ClusterId, mark.Index = l.clusterID, index
	return mark, l.store.SignMark(id, mark)
}

// isMarkCredible reports whether the mark in heartbeat counts as evidence of a rollback. Any holder of the volumes'
// secret can invent one, so it needs a leader's signature once all leaders and volumes support that.
func (c *coordinator) isMarkCredible(heartbeat *protocol.Heartbeat) bool {
	if signature := c.store.SignMark(heartbeat.VolumeId, heartbeat.Mark); signature != 0 &&
		c.store.GetClusterVersion() >= protocol.ClusterVersion2 {
		return heartbeat.MarkSignature == signature && heartbeat.Mark.GetClusterId() == heartbeat.ClusterId
	}
	return !c.liveness.IsFromDuplicate(heartbeat)
}

// checkNotRolledBack refuses every request of a client and every erasure while enough volumes are ahead, or may turn
// out to be (R20).
func (c *coordinator) checkNotRolledBack() error {
	// The marks are logged before they count as known, so the count is read last.
	unknownErr := c.checkMarksAreKnown()
	if count := c.store.CountAheadVolumes(); count >= protocol.RollbackVolumeCount {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the coordinators were rolled back: %d volumes have seen changes that the metadata lacks; "+
				"see 'zalstore status'",
			count)
	}
	return unknownErr
}
