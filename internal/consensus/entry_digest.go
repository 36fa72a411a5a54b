package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol/loghistory"
)

// Raft assumes that a term and an index determine an entry. A leader that is reverted with its memory breaks that, and
// keeps the ID of its term. Members therefore also compare the entries on which they agree by term and index (R20). The
// timestamps in an entry make it differ from that of another history.

var errSourceDiverged = newRetryableError("its log has other entries of the same term after a rollback")

func newEntryDigest(entry *raftpb.Entry) *consensuspb.EntryDigest {
	if entry == nil {
		return nil
	}
	return &consensuspb.EntryDigest{Term: entry.GetTerm(), Index: entry.GetIndex(), Checksum: xxh3.Hash(entry.Data)}
}

// contradictsDigest reports whether entry has the position of digest and other content. Either may be nil.
func contradictsDigest(entry *raftpb.Entry, digest *consensuspb.EntryDigest) bool {
	if entry == nil {
		return false
	}
	own := loghistory.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Checksum: xxh3.Hash(entry.Data)}
	return contradictsChecksum(own, digest, math.MaxUint64)
}

// contradictsChecksum is contradictsDigest for an entry of whose checksum the node has kept the bits checksumMask.
func contradictsChecksum(own loghistory.Entry, digest *consensuspb.EntryDigest, checksumMask uint64) bool {
	own.HasChecksum = true
	other := loghistory.Entry{
		Index: digest.GetIndex(), Term: digest.GetTerm(), Checksum: digest.GetChecksum() & checksumMask, HasChecksum: true,
	}
	return loghistory.Compare(loghistory.History{Last: own}, other) == loghistory.Diverged
}

// recentEntries is the end of the log of a running Raft loop, including unsynced entries. Elements are never
// overwritten.
type recentEntries []*raftpb.Entry

func (n *Node) getRecentEntries() recentEntries {
	if entries := n.recentEntries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// publishEntries adds entries to Node.recentEntries, and drops those that precede the base of the tail.
func (r *raftLoop) publishEntries(added []*raftpb.Entry) {
	if len(added) == 0 {
		return
	}
	entries, _ := spliceEntries(r.node.getRecentEntries(), added)
	for entries[0].GetIndex() < r.tail.baseIndex {
		entries = entries[1:]
	}
	r.node.recentEntries.Store(new(recentEntries(entries)))
}

func (e recentEntries) findEntry(index uint64) *raftpb.Entry {
	if len(e) == 0 || index < e[0].GetIndex() || index-e[0].GetIndex() >= uint64(len(e)) {
		return nil
	}
	return e[index-e[0].GetIndex()]
}

// getLastDigest describes the last entry of a running Raft loop, and otherwise the last applied one. It may return nil.
func (n *Node) getLastDigest() *consensuspb.EntryDigest {
	if entries := n.getRecentEntries(); len(entries) > 0 {
		return newEntryDigest(entries[len(entries)-1])
	}
	return n.applier.digests.getLastDigest()
}

// getMessageDigest returns the value of RaftMessage.Entry for message.
func (n *Node) getMessageDigest(message *raftpb.Message) *consensuspb.EntryDigest {
	if kind := message.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgAppResp && !message.GetReject() {
		if entry := n.getRecentEntries().findEntry(message.GetIndex()); entry != nil {
			return newEntryDigest(entry)
		}
		// The base of the tail is not in the log after a checkpoint.
		return n.applier.digests.getLastDigest()
	}
	return n.getLastDigest()
}

func (n *Node) contradictsDigest(digest *consensuspb.EntryDigest) bool {
	return contradictsDigest(n.getRecentEntries().findEntry(digest.GetIndex()), digest) ||
		n.applier.digests.contradictsDigest(digest)
}

// contradictsMessage also compares the entries of incoming that Raft would skip as duplicates.
func (n *Node) contradictsMessage(incoming incomingMessage) bool {
	entries := n.getRecentEntries()
	return n.contradictsDigest(incoming.entry) ||
		slices.ContainsFunc(incoming.message.GetEntries(), func(entry *raftpb.Entry) bool {
			own := entries.findEntry(entry.GetIndex())
			return own != nil && contradictsDigest(own, newEntryDigest(entry))
		})
}

// readEntry returns the entry at index from disk, or nil if it is absent or unreadable.
func (s *storage) readEntry(index uint64) *raftpb.Entry {
	if slice, err := s.log.ReadEntries(index, 0); err == nil && len(slice.Entries) > 0 {
		return slice.Entries[0]
	}
	return nil
}

// loadAppliedDigest reads the last applied entry from the log, if the state has no checksum of it.
func (s *storage) loadAppliedDigest() {
	if applied := s.applier.getState(); applied.entryChecksum == 0 && applied.index > 0 {
		if entry := s.readEntry(applied.index); entry != nil && entry.GetTerm() == applied.term {
			s.applier.digests.addDigest(newEntryDigest(entry))
		}
	}
}

// checkCopyError returns a permanent error once the copies from most voters have failed with errSourceDiverged, and
// otherwise err, which is that of the copy from source.
func (j *joiner) checkCopyError(received reports, source string, err error) error {
	if !errors.Is(err, errSourceDiverged) {
		return err
	}
	received[source].HasDiverged = true
	if err := j.checkMajorityHistory(j.membership.Load().configurations, nil, received); err != nil {
		return err
	}
	return fmt.Errorf("copy from coordinator %s: %w", source, err)
}
