package metadata

import (
	"bytes"
	"context"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

const (
	// maxPageItemCount bounds the items of a page, and maxPageRowCount the rows that it reads to find them.
	maxPageItemCount = 4096
	maxPageRowCount  = 1 << 16
	// maxScanPageBytes of content end a page of a scan, so that the command soon logs its cursor and reads the journal.
	maxScanPageBytes = 2 << 30
	// maxOutcomePageBytes keeps a page within the limit of a command's field.
	maxOutcomePageBytes = 128 << 10
)

// GetMove returns the move of the last Apply, which may be nil and must not be modified.
func (s *Store) GetMove() *protocol.Move {
	return s.getStateRow().Move
}

// GetMoveState returns the slot table and the move at one applied index.
func (s *Store) GetMoveState() (*protocol.MoveState, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.MoveState, error) {
		row := schema.GetState(r)
		return &protocol.MoveState{
			Cell: schema.GetCellState(r).Cell, Term: row.AppliedTerm, SlotTable: schema.GetSlotTable(r), Move: row.Move,
		}, nil
	})
}

// readMove is readStore for a state that has the move with moveID.
func readMove[T any](s *Store, moveID uint64, compute func(*reader, *metadatapb.State) (T, error)) (T, error) {
	return readStore(s, func(_ *database, r *reader) (result T, _ error) {
		row := schema.GetState(r)
		if row.Move == nil || row.Move.MoveId != moveID {
			return result, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the cell takes no part in move %016x", moveID)
		}
		return compute(r, row)
	})
}

func getVersionRange(start []byte) keyRange {
	table := schema.NewKey(schema.TableVersion)
	if len(start) == 0 {
		start = table
	}
	return keyRange{start, schema.MakePrefixEnd(table)}
}

// SumInitialRows reads all versions and uploads at one applied index, and returns the argument of AddInitialRows.
func (s *Store) SumInitialRows(ctx context.Context, moveID uint64) (*protocol.RowTotals, error) {
	return readMove(s, moveID, func(r *reader, row *metadatapb.State) (*protocol.RowTotals, error) {
		totals, slots := &protocol.RowTotals{Digest: -row.Move.Digest}, row.Move.DecodeSlots()
		for key, value := range r.scanVersions(getVersionRange(nil)) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if owner := schema.ParseOwnerKey(key); slots.ContainsKey(owner.Bucket, owner.Key) {
				version := schema.DecodeObject(r, key, value)
				totals.Digest += schema.HashVersion(owner.Bucket, owner.Key, &version)
				totals.Add(&protocol.RowTotals{VersionCount: 1, ContentBytes: version.Size})
			}
		}
		uploadRows := r.scanWithReads(schema.NewKey(schema.TableUpload), nil)
		for upload := range schema.DecodeRecords[metadatapb.Upload](r, uploadRows) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if description := upload.Description; slots.ContainsKey(description.Bucket, description.Key) {
				if totals.Digest += schema.HashUpload(upload); schema.HasPartTerms(upload) {
					totals.Digest += schema.SumParts(r, description.UploadId)
				}
			}
		}
		return totals, nil
	})
}

// ListItems returns a page of the journal, or of a scan of the move's slots.
func (s *Store) ListItems(request *protocol.ListItemsRequest) (*protocol.ItemPage, error) {
	return readMove(s, request.MoveId, func(r *reader, row *metadatapb.State) (*protocol.ItemPage, error) {
		if start, isJournal := request.Start.(*protocol.ListItemsRequest_JournalPosition); isJournal {
			return r.readJournal(row.Move, start.JournalPosition)
		}
		return r.scanItems(row.Move.DecodeSlots(), request.GetScanCursor()), nil
	})
}

// ScanItems returns a page of the keys of slots, and then of their uploads. cursor is empty at the start.
func (s *Store) ScanItems(slots slot.Set, cursor []byte) (*protocol.ItemPage, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.ItemPage, error) {
		return r.scanItems(slots, cursor), nil
	})
}

func (r *reader) readJournal(move *protocol.Move, position uint64) (*protocol.ItemPage, error) {
	if position < move.JournalStart || position > move.JournalEnd {
		return nil, protocol.Errorf(protocol.Code_VERSION_CHANGED, "journal position is %d, expected %d to %d",
			position, move.JournalStart, move.JournalEnd)
	}
	end := min(position+maxPageItemCount, move.JournalEnd)
	page := &protocol.ItemPage{NextJournalPosition: end, IsLast: end == move.JournalEnd}
	rows := r.ScanRange(schema.MakeJournalKey(move.MoveId, position), schema.MakeJournalKey(move.MoveId, end))
	for item := range schema.DecodeRecords[protocol.MoveItem](r, rows) {
		page.Items = append(page.Items, item)
	}
	return page, nil
}

func (r *reader) scanItems(slots slot.Set, cursor []byte) *protocol.ItemPage {
	page, rowCount := &protocol.ItemPage{Scanned: &protocol.RowTotals{}}, 0
	isFull := func() bool {
		rowCount++
		return rowCount > maxPageRowCount || len(page.Items) == maxPageItemCount ||
			page.Scanned.ContentBytes > maxScanPageBytes
	}
	schema.GetState(r) // The scans clone the iterator.
	for key, value := range r.scanVersions(getVersionRange(cursor)) {
		if isFull() {
			page.NextScanCursor = schema.MakeRowPosition(r, key, value)
			return page
		}
		if owner := schema.ParseOwnerKey(key); slots.ContainsKey(owner.Bucket, owner.Key) {
			page.Items = append(page.Items, &protocol.MoveItem{Bucket: owner.Bucket, Key: owner.Key})
			page.Scanned.Add(&protocol.RowTotals{VersionCount: 1, ContentBytes: schema.DecodeObject(r, key, value).Size})
		}
	}
	for key, value := range r.scanWithReads(schema.NewKey(schema.TableUpload), cursor) {
		if isFull() {
			page.NextScanCursor = bytes.Clone(key)
			return page
		}
		upload := &metadatapb.Upload{}
		schema.CheckRow(r, key, upload.UnmarshalVT(value))
		if bucket, name := upload.Description.GetBucket(), upload.Description.GetKey(); slots.ContainsKey(bucket, name) {
			page.Items = append(
				page.Items, &protocol.MoveItem{Bucket: bucket, Key: name, UploadId: schema.ParseFirstUint64(key)},
			)
		}
	}
	page.IsLast = true
	return page
}

// ListOutcomes returns the next outcomes of the move's slots, and those without a slot. nowLogTime may be too low.
func (s *Store) ListOutcomes(request *protocol.ListOutcomesRequest, nowLogTime int64) (*protocol.OutcomePage, error) {
	return readMove(s, request.MoveId, func(r *reader, row *metadatapb.State) (*protocol.OutcomePage, error) {
		position, slots := request.OutcomePosition, row.Move.DecodeSlots()
		page, pageBytes, rowCount := &protocol.OutcomePage{Start: position}, 0, 0
		start := schema.MakeSectionPrefix(uint32(position>>32), schema.SectionOutcomes).AddUint32(uint32(position))
		for key, value := range r.ScanRange(start, schema.MakePrefixEnd(schema.NewKey(schema.TableOutcome))) {
			if key[1+4] != schema.SectionOutcomes {
				continue
			}
			if rowCount++; rowCount > maxPageRowCount || pageBytes > maxOutcomePageBytes {
				page.End = schema.MakeOutcomePosition(schema.ParseFirstUint32(key), schema.ParseLastUint32(key))
				return page, nil
			}
			requestID, outcome, expiry := schema.DecodeOutcome(r, key, value)
			if expiry+protocol.OutcomeHoldDuration.Milliseconds() < nowLogTime ||
				outcome.SlotPlusOne != 0 && !slots.Contains(slot.Number(outcome.SlotPlusOne-1)%slot.Count) {
				continue
			}
			moved := &protocol.MovedOutcome{RequestId: bytes.Clone(requestID), RemainingMillis: expiry - nowLogTime}
			moved.Outcome, _ = outcome.MarshalVT() // The generated encoders do not fail.
			page.Outcomes, pageBytes = append(page.Outcomes, moved), pageBytes+moved.SizeVT()
		}
		page.End, page.IsLast = schema.MakeOutcomePosition(row.OpenGeneration.Id, row.OpenGeneration.OutcomeCount), true
		return page, nil
	})
}
