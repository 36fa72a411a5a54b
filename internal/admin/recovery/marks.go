package recovery

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// gatherMarks returns the marks that running volumes have of the old cluster. Each names an applied entry (R20).
// termEnds holds the last committed index of the terms that they know to have ended, by term ID.
func (o *origin) gatherMarks(
	ctx context.Context, client *rpc.Client,
) (marks []*protocol.Mark, termEnds map[uint64]uint64) {
	var addresses []string
	for _, volume := range o.store.ListVolumes() {
		if volume.State != protocol.VolumeState_VOLUME_REMOVED && !slices.Contains(addresses, volume.Address) {
			addresses = append(addresses, volume.Address)
		}
	}
	termEnds = map[uint64]uint64{}
	for _, report := range quorum.GatherHistories(ctx, client, addresses) {
		for _, term := range report.Membership.GetEndedTerms() {
			if term.ClusterId == o.cluster.ClusterId {
				termEnds[term.TermId] = max(termEnds[term.TermId], term.Index)
			}
		}
		if report.Mark.GetClusterId() == o.cluster.ClusterId {
			marks = append(marks, report.Mark)
		}
	}
	return marks, termEnds
}

// findCommittedIndex returns an index up to which the copied log is committed.
func (o *origin) findCommittedIndex(marks []*protocol.Mark) uint64 {
	index := o.store.GetAppliedState().Index
	_, latest := o.store.CheckMark(nil)
	for _, mark := range marks {
		if mark.TermId == latest.GetTermId() {
			index = max(index, mark.Index)
		}
	}
	return index
}

// findLastRecordedIndex returns the highest index in marks and termEnds, whatever its term.
func findLastRecordedIndex(marks []*protocol.Mark, termEnds map[uint64]uint64) (index uint64) {
	for _, mark := range marks {
		index = max(index, mark.Index)
	}
	for _, endIndex := range termEnds {
		index = max(index, endIndex)
	}
	return index
}

// compareMarks follows the replay of the log, and sets lacksMark and isRolledBack.
func (o *origin) compareMarks(marks []*protocol.Mark) {
	o.isRolledBack = o.store.CountAheadVolumes() > 0
	o.lacksMark = o.isRolledBack
	_, latest := o.store.CheckMark(nil)
	for _, mark := range marks {
		if isContained, _ := o.store.CheckMark(mark); !isContained {
			hasTerm, _ := o.store.CheckMark(&protocol.Mark{TermId: mark.TermId})
			o.lacksMark, o.isRolledBack = true, o.isRolledBack || hasTerm && mark.TermId != latest.GetTermId()
		}
	}
}
