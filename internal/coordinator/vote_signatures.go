package coordinator

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/protocol"
)

// voteSigners caches a signer for the disk ID of each volume that has voted in the term. Its zero value is empty.
type voteSigners struct {
	// byDiskID points to an immutable map. One of two concurrent additions may be lost, and is then repeated.
	byDiskID atomic.Pointer[map[string]*protocol.VoteSigner]
}

func (s *voteSigners) getSigner(diskID []byte) *protocol.VoteSigner {
	var known map[string]*protocol.VoteSigner
	if current := s.byDiskID.Load(); current != nil {
		known = *current
	}
	signer := known[string(diskID)]
	if signer == nil {
		signer = protocol.NewVoteSigner(diskID)
		extended := map[string]*protocol.VoteSigner{string(diskID): signer}
		maps.Copy(extended, known)
		s.byDiskID.Store(&extended)
	}
	return signer
}

// removeUnsignedVotes leaves in commit only the votes that their volumes have signed, without the signatures. A commit
// that then lacks a vote aborts its transaction (R2).
func (l *leadership) removeUnsignedVotes(commit *protocol.Commit) {
	volumes := l.liveness.GetSnapshot()
	commit.Votes = slices.DeleteFunc(commit.Votes, func(vote *protocol.Vote) bool {
		diskID := volumes.GetVolume(vote.VolumeId).DiskId
		return len(diskID) == 0 ||
			vote.Signature != l.voteSigners.getSigner(diskID).ComputeSignature(vote, l.clusterID, commit.TransactionId)
	})
	for _, vote := range commit.Votes {
		vote.Signature = 0
	}
}
