package coordinator

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// removeUnsignedVotes leaves in commit only the votes that their volumes have signed, without the signatures. A commit
// that then lacks a vote aborts its transaction (R2).
func (l *leadership) removeUnsignedVotes(commit *protocol.Commit) {
	volumes := l.liveness.GetSnapshot()
	commit.Votes = slices.DeleteFunc(commit.Votes, func(vote *protocol.Vote) bool {
		diskID := volumes.GetVolume(vote.VolumeId).DiskId
		return len(diskID) == 0 ||
			vote.Signature != l.voteSigner.ComputeSignature(vote, diskID, l.clusterID, commit.TransactionId)
	})
	for _, vote := range commit.Votes {
		vote.Signature = 0
	}
}
