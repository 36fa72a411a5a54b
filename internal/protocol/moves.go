package protocol

import (
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/slot"
)

// Methods for moves that only the leader serves. Each may be repeated after an unknown outcome.
var (
	MethodGetMoveState = rpc.NewMethod[MoveStateRequest, MoveState](
		229, "GetMoveState", rpc.Control, rpc.TrustedToCoordinator)
	// MethodChangeMove logs BeginImport, BeginExport, AdvanceExport or Cancel.
	MethodChangeMove = rpc.NewMethod[MoveCommand, Empty](230, "ChangeMove", rpc.Control, rpc.TrustedToCoordinator)
	// MethodRaiseTerm causes an election, unless the leader's term is already as high.
	MethodRaiseTerm = rpc.NewMethod[RaiseTermRequest, Empty](222, "RaiseTerm", rpc.Control, rpc.TrustedToCoordinator)
	// MethodHandOver makes the source seal and offer the slots. It succeeds if the source has released them.
	MethodHandOver = rpc.NewMethod[HandOverRequest, Empty](223, "HandOver", rpc.Control, rpc.TrustedToCoordinator)
	// MethodOfferSlots takes an Accept from the source's leader. Its success is the destination's vote.
	MethodOfferSlots = rpc.NewMethod[MoveCommand, Empty](224, "OfferSlots", rpc.Control, rpc.TrustedToCoordinator)
	MethodImportRows = rpc.NewMethod[ImportCommand, Empty](225, "ImportRows", rpc.Bulk, rpc.TrustedToCoordinator)
	// MethodImportVersion is MethodImportRows for a small command, which is proposed in order with the caller's commits.
	MethodImportVersion = rpc.NewMethod[ImportCommand, Empty](205, "ImportVersion", rpc.Control, rpc.TrustedToCoordinator)
)

// Linearizable reads for moves, which every coordinator serves.
var (
	MethodListItems = rpc.NewMethod[ListItemsRequest, ItemPage](226, "ListItems", rpc.Bulk, rpc.TrustedToCoordinator)
	MethodReadItems = rpc.NewMethod[ReadItemsRequest, ItemRowsPage](
		227, "ReadItems", rpc.Bulk, rpc.TrustedToCoordinator,
	)
	MethodListOutcomes = rpc.NewMethod[ListOutcomesRequest, OutcomePage](
		228, "ListOutcomes", rpc.Bulk, rpc.TrustedToCoordinator)
)

// IsSource reports whether m, which may be nil, is the source's record.
func (m *Move) IsSource() bool {
	return m != nil && m.Phase.IsReadable()
}

// IsDestination reports whether m, which may be nil, is the destination's record.
func (m *Move) IsDestination() bool {
	return m != nil && !m.Phase.IsReadable()
}

// GetIdleTime returns the time from the command's last call until logTime, or 0 unless m, which may be nil, is the
// source's record.
func (m *Move) GetIdleTime(logTime int64) time.Duration {
	if !m.IsSource() {
		return 0
	}
	return time.Duration(max(logTime-m.ActivityLogTime, 0)) * time.Millisecond
}

// DecodeSlots returns the slots of m, which Apply has validated. They are empty if m is nil.
func (m *Move) DecodeSlots() slot.Set {
	slots, _ := slot.DecodeSet(m.GetSlots())
	return slots
}

// FindMoveRange returns the description of the first of the slots of move, which share it in the source.
func (t *SlotTable) FindMoveRange(move *Move) *SlotRange {
	for number := range move.DecodeSlots().All() {
		return t.FindRange(number)
	}
	return nil
}

// Covers reports whether the destination has copied all changes and outcomes that precede offer.
func (p *ImportProgress) Covers(offer *SlotOffer) bool {
	return p.GetIsScanComplete() && p.JournalPosition >= offer.JournalEnd && p.OutcomePosition >= offer.OutcomeEnd
}

// Add adds the counts of other, which may be nil.
func (t *RowTotals) Add(other *RowTotals) {
	t.VersionCount += other.GetVersionCount()
	t.ContentBytes += other.GetContentBytes()
}

// ReadAllItemRows returns the rows of each of items, from as many calls of readPage as that takes.
func ReadAllItemRows(items []*MoveItem, readPage func(*ReadItemsRequest) (*ItemRowsPage, error)) ([]*ItemRows, error) {
	all := make([]*ItemRows, 0, len(items))
	for cursor := []byte(nil); len(items) > 0; {
		page, err := readPage(&ReadItemsRequest{Items: items, Cursor: cursor})
		if err != nil {
			return nil, err
		}
		if len(page.Rows) == 0 || len(page.Rows) > len(items) {
			return nil, Errorf(Code_INTERNAL, "page has rows of %d items, expected 1 to %d", len(page.Rows), len(items))
		}
		added := page.Rows
		if len(cursor) > 0 {
			last, rest := all[len(all)-1], added[0]
			last.Versions, added = append(last.Versions, rest.Versions...), added[1:]
			last.Parts, last.Chunks = append(last.Parts, rest.Parts...), append(last.Chunks, rest.Chunks...)
		}
		finishedCount := len(page.Rows)
		if cursor = page.NextCursor; len(cursor) > 0 {
			finishedCount--
		}
		all, items = append(all, added...), items[finishedCount:]
	}
	return all, nil
}

// ListRemovals returns the commands that remove all of r, the rows of item, in the order in which they must apply.
func (r *ItemRows) ListRemovals(moveID uint64, item *MoveItem) (commands []*ImportCommand) {
	add := func(change isImportCommand_Change) {
		commands = append(commands, &ImportCommand{MoveId: moveID, Item: item, Change: change})
	}
	for _, version := range slices.Backward(r.Versions) {
		add(&ImportCommand_RemoveVersion{RemoveVersion: version.Identity})
	}
	if r.Upload != nil {
		add(&ImportCommand_RemovePart{RemovePart: 0})
		for _, part := range r.Parts {
			add(&ImportCommand_RemovePart{RemovePart: part.Description.PartId})
		}
		add(&ImportCommand_RemoveUpload{RemoveUpload: true})
	}
	return commands
}
