package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/volume/statefile"
)

// The membership file is a state file that holds an encoded protocol.Membership (R17).
const (
	membershipFileName      = "membership"
	membershipFormatVersion = 1
)

// membershipRecord holds the content of the membership file.
type membershipRecord struct {
	directory statefile.Directory
	// lock guards the changes of current, which is nil without a file.
	lock    *semaphore.Weighted
	current atomic.Pointer[protocol.Membership]
	// isReceived means that a leader has sent the membership to this process.
	isReceived atomic.Bool
}

// loadMembershipRecord ignores a missing or damaged file, which the leader replaces after the volume's registration.
func loadMembershipRecord(directory statefile.Directory) *membershipRecord {
	record, stored := &membershipRecord{directory: directory, lock: semaphore.NewWeighted(1)}, &protocol.Membership{}
	content, err := disk.ReadStateFile(directory.FS, directory.GetPath(membershipFileName), membershipFormatVersion)
	if err == nil && stored.UnmarshalVT(content) == nil {
		record.current.Store(stored)
	}
	return record
}

// get returns nil if the volume has no membership. The caller must not modify the result.
func (r *membershipRecord) get() *protocol.Membership {
	return r.current.Load()
}

// replace fails if the volume has a later membership of the same cluster. It adds the recorded volumes that
// next lacks to next, and the ended terms that its sender cannot know.
func (r *membershipRecord) replace(ctx context.Context, next *protocol.Membership) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	if stored := r.current.Load(); stored.GetClusterId() == next.ClusterId &&
		cmp.Or(cmp.Compare(next.Term, stored.GetTerm()), cmp.Compare(next.Index, stored.GetIndex())) < 0 {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"membership has term %d and index %d, expected at least term %d and index %d",
			next.Term, next.Index, stored.Term, stored.Index)
	}
	next.HasCellList = next.HasCellList || r.current.Load().GetHasCellList()
	addUnlistedVolumes(next, r.current.Load().GetVolumes())
	for _, term := range r.current.Load().GetEndedTerms() {
		if term.ClusterId != next.ClusterId || lacksVersion0Term(next, term.TermId) {
			next.EndedTerms = append(next.EndedTerms, term)
		}
	}
	return r.write(next)
}

// lacksVersion0Term reports whether termID is the number of a recent term that membership omits. Terms of cluster
// version 0 are recorded by number, and a coordinator forgets their ends when it restarts.
func lacksVersion0Term(membership *protocol.Membership, termID uint64) bool {
	const maxTermDistance = 256
	return termID < membership.Term && membership.Term-termID <= maxTermDistance &&
		!slices.ContainsFunc(membership.EndedTerms, func(term *protocol.Mark) bool {
			return term.ClusterId == membership.ClusterId && term.TermId == termID
		})
}

// addUnlistedVolumes adds those of records that membership lacks.
func addUnlistedVolumes(membership *protocol.Membership, records []*protocol.RecordedVolume) {
	isListed := make(map[uint64]bool, len(membership.Volumes))
	for _, record := range membership.Volumes {
		isListed[record.DiskHash] = true
	}
	for _, record := range records {
		if !isListed[record.DiskHash] {
			record = record.CloneVT()
			record.IsUnlisted, membership.Volumes = true, append(membership.Volumes, record)
		}
	}
}

// forgetUnlistedVolumes keeps a volume that an operator has given up from failing the recovery after a later restore.
// It also drops the ended terms of earlier clusters, whose recovery can no longer be repeated.
func (r *membershipRecord) forgetUnlistedVolumes(ctx context.Context) error {
	return r.edit(ctx, func(stored *protocol.Membership) {
		stored.Volumes = slices.DeleteFunc(stored.Volumes, (*protocol.RecordedVolume).GetIsUnlisted)
		stored.EndedTerms = slices.DeleteFunc(stored.EndedTerms, func(term *protocol.Mark) bool {
			return term.ClusterId != stored.ClusterId
		})
	})
}

// edit durably applies change to a copy of the membership, or to an empty one.
func (r *membershipRecord) edit(ctx context.Context, change func(*protocol.Membership)) error {
	if err := r.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lock.Release(1)
	stored := cmp.Or(r.current.Load(), &protocol.Membership{})
	next := stored.CloneVT()
	if change(next); next.EqualVT(stored) {
		return nil
	}
	return r.write(next)
}

// write requires the lock.
func (r *membershipRecord) write(next *protocol.Membership) error {
	content, err := next.MarshalVT()
	if err == nil {
		err = disk.WriteStateFile(r.directory.FS, r.directory.GetPath(membershipFileName), membershipFormatVersion, content)
	}
	if err == nil {
		r.current.Store(next)
	}
	return err
}
