package state

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func findVote(votes []*protocol.Vote, volumeID protocol.VolumeID) *protocol.Vote {
	for _, vote := range votes {
		if vote.VolumeId == volumeID {
			return vote
		}
	}
	return nil
}

// checkVotes returns a refusal unless every volume of prepare has voted for its bytes in its current epoch (R2, R12).
// getChecksum takes an index of prepare.VolumeIds.
func (m *Machine) checkVotes(
	prepare *protocol.Prepare, votes []*protocol.Vote, getChecksum func(index int) uint32,
) *protocol.Outcome {
	for index, id := range prepare.VolumeIds {
		var problem string
		switch v, vote := m.volumes.find(id), findVote(votes, id); {
		case v == nil || v.description.State == protocol.VolumeState_VOLUME_REMOVED:
			problem = "is not in the cluster"
		case faulthook.IsPlanted(faulthook.CommitWithTwoVotes) && vote == nil && len(votes) == 2:
			continue
		case vote == nil:
			problem = "has not voted"
		case vote.Epoch != v.description.Epoch:
			problem = fmt.Sprintf("voted in epoch %d, expected %d", vote.Epoch, v.description.Epoch)
		case vote.SupportedVersion < m.state.ClusterVersion:
			problem = fmt.Sprintf("supports only version %d, expected %d", vote.SupportedVersion, m.state.ClusterVersion)
		case v.description.MarkState != protocol.MarkState_MARK_CONTAINED:
			problem = "has seen changes that the metadata lacks"
		case v.description.NeedsAudit:
			problem = "needs an audit"
		case vote.Checksum != getChecksum(index):
			problem = fmt.Sprintf("voted for checksum %08x, expected %08x", vote.Checksum, getChecksum(index))
		default:
			continue
		}
		return newAborted(prepare.TransactionId, fmt.Sprintf("volume %d %s", id, problem))
	}
	return nil
}

// recordVotes accounts for the replicas that the committed transaction has added to its owner row.
func (m *Machine) recordVotes(prepare *protocol.Prepare, votes []*protocol.Vote) {
	for _, id := range prepare.VolumeIds {
		vote, counters := findVote(votes, id), m.volumes.changeCounters(id)
		counters.RequiredPosition.RaiseTo(schema.DiskPosition{
			Epoch: vote.GetEpoch(), LogPosition: vote.GetLogPosition(),
		})
		counters.ReplicaCount++
	}
}
