package fsck

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// ownerSurveyCount exceeds 1 because a slot that moves between the reads of two cells appears in both.
const ownerSurveyCount = 3

// CheckCells is CheckCluster for every cell in turn, added up. It fails if a slot has not had the same owner throughout
// that owner's check, because some of its keys may then have been skipped. Slots with several owners are a problem.
func CheckCells(ctx context.Context, cells operator.CellList, options Options) (*Result, error) {
	if len(cells) == 1 {
		return CheckCluster(ctx, cells[0].Client, options)
	}
	if err := options.Scope.validateFailureDomains(ctx, cells...); err != nil {
		return nil, err
	}
	total, unchecked := &Result{IsDeep: options.IsDeep, Problems: []Problem{}}, slot.NewFullSet()
	shared, err := findSharedSlots(ctx, cells)
	if err != nil {
		return nil, err
	}
	if !shared.IsEmpty() {
		total.addProblem(Problem{
			Kind: ProblemSeveralOwners, Detail: fmt.Sprintf("several cells own the slots %.100s: stop all writes", shared),
		})
	}
	for _, cell := range cells {
		cellOptions := options
		cellOptions.OnProgress = func(message string) { options.OnProgress(fmt.Sprintf("cell %d: %s", cell.Number, message)) }
		result, err := newChecker(cell.Client, cellOptions).checkScope(ctx)
		if err != nil {
			return nil, fmt.Errorf("cell %d: %w", cell.Number, err)
		}
		total.addCell(cell.Number, result)
		unchecked = unchecked.Intersect(result.SkippedSlots)
	}
	if !unchecked.IsEmpty() {
		return nil, fmt.Errorf("the check is incomplete: the slots %v have moved meanwhile, or have no owner", unchecked)
	}
	return total, nil
}

// findSharedSlots returns the slots that several cells own in each of ownerSurveyCount surveys.
func findSharedSlots(ctx context.Context, cells operator.CellList) (slot.Set, error) {
	shared := slot.NewFullSet()
	for count := 0; count < ownerSurveyCount && !shared.IsEmpty(); count++ {
		var reports []health.CellReport
		for _, cell := range cells {
			view, err := cell.Router.FetchLeaderView(ctx)
			if err != nil {
				return slot.Set{}, fmt.Errorf("cell %d: %w", cell.Number, err)
			}
			reports = append(reports, health.NewCellReport(cell.Number, view, nil))
		}
		_, surveyed := health.FindMisownedSlots(reports)
		shared = shared.Intersect(surveyed)
	}
	return shared, nil
}

// addCell adds the result of one cell to r.
func (r *Result) addCell(cell uint32, other *Result) {
	for _, problem := range other.Problems {
		problem.Cell = &cell
		r.addProblem(problem)
	}
	r.ProblemCount += other.ProblemCount - len(other.Problems)
	r.IsRetaining = r.IsRetaining || other.IsRetaining
	r.ObjectBytes += other.ObjectBytes
	r.NoncurrentBytes += other.NoncurrentBytes
	for index, count := range other.listCounts() {
		*r.listCounts()[index] += *count
	}
}

// listCounts returns the fields of r that add up across cells, except for ProblemCount.
func (r *Result) listCounts() []*int {
	return []*int{
		&r.KeyCount, &r.ChunkCount, &r.NoncurrentCount, &r.OpenPartCount, &r.StoredReplicaCount, &r.RetainedReplicaCount,
		&r.LostKeyCount, &r.RecoverableKeyCount, &r.UnreachableKeyCount, &r.UnreadableChunkCount, &r.LostChunkCount,
		&r.SharedDomainCount, &r.CopiedSlotCount, &r.unreadableRecordCount,
	}
}

// findCopiedSlots returns the slots of which a cell has rows without owning them.
func findCopiedSlots(ctx context.Context, admin *operator.Client) (slot.Set, error) {
	view, err := admin.Router.FetchLeaderView(ctx)
	return view.GetSlotTable().SelectSlots(protocol.SlotPhase.IsCopy), err
}
