package metadata

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// The tests of this file include the counterexamples of spec/handover that the store prevents.

const testMoveID = 7

// moveFixture plays both leaders and the copying command of a move of the lower half of the slots.
type moveFixture struct {
	t                   *testing.T
	source, destination *fixture
	// movingKeys are in the moved slots, and stayingKeys in the others.
	movingKeys, stayingKeys []string
}

var movedSlots = slot.NewRange(0, slot.Count/2-1)

func newMoveFixture(t *testing.T) *moveFixture {
	m := &moveFixture{t: t, source: newCellFixture(t, 0), destination: newCellFixture(t, 1)}
	for _, key := range makeKeys("key", 40) {
		if movedSlots.ContainsKey(testBucket, key) {
			m.movingKeys = append(m.movingKeys, key)
		} else {
			m.stayingKeys = append(m.stayingKeys, key)
		}
	}
	m.destination.requestCount = 1000
	m.destination.startTerm()
	return m
}

// newCellFixture returns cell 0 of two, with testBucket. The cell with the number owner owns every slot. Each store of
// a move thus takes the other for cell 1.
func newCellFixture(t *testing.T, owner uint32) *fixture {
	f, list := newEmptyFixture(t, testLimits), &protocol.CellList{Revision: 2}
	for number := range uint32(2) {
		list.Cells = append(
			list.Cells, &protocol.CellRecord{Cell: number, ClusterId: 1, CoordinatorAddresses: []string{"c:1"}},
		)
	}
	f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_FenceMoves{
		FenceMoves: &protocol.FenceMoves{NextToken: 1, Record: list.Cells[0]},
	}}))
	f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_ResumeSlots{ResumeSlots: &protocol.ResumeSlots{
		Token: 1, NextToken: 2, List: list, SettingsRevision: 2, HasNoRows: true,
		Owners: []*protocol.SlotOwner{{Cell: owner, Slots: slot.NewFullSet().Encode()}},
	}}}))
	f.applyEntries(f.appendEntry(f.newSetupCommands(testVolumeCount)...))
	return f
}

func wrapMove(command *protocol.MoveCommand) *protocol.Command {
	command.MoveId = cmp.Or(command.MoveId, testMoveID)
	return &protocol.Command{Operation: &protocol.Command_Move{Move: command}}
}

func (f *fixture) importRows(command *protocol.ImportCommand) *protocol.Outcome {
	return f.apply(&protocol.Command{Operation: &protocol.Command_Import{Import: command}})
}

func (f *fixture) requireCode(expected protocol.Code, outcome *protocol.Outcome) {
	require.Equal(f.t, expected, outcome.Code, outcome.Message)
}

func (f *fixture) getLookupCode(key string) protocol.Code {
	_, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
	return protocol.GetCode(err)
}

func (f *fixture) readItem(item *protocol.MoveItem) *protocol.ItemRows {
	page, err := f.ReadItems(&protocol.ReadItemsRequest{Items: []*protocol.MoveItem{item}}, f.logTime)
	require.NoError(f.t, err)
	return page.Rows[0]
}

func newUnseal(epoch uint64) *protocol.Command {
	return wrapMove(&protocol.MoveCommand{Epoch: epoch, Step: &protocol.MoveCommand_Unseal{Unseal: true}})
}

func newRelease(epoch uint64) *protocol.Command {
	return wrapMove(&protocol.MoveCommand{Epoch: epoch, Step: &protocol.MoveCommand_Release{Release: true}})
}

func newActivate(epoch uint64) *protocol.Command {
	return wrapMove(&protocol.MoveCommand{Epoch: epoch, Step: &protocol.MoveCommand_Activate{Activate: true}})
}

func newRevertAccept(epoch uint64) *protocol.Command {
	return wrapMove(&protocol.MoveCommand{Epoch: epoch, Step: &protocol.MoveCommand_RevertAccept{RevertAccept: true}})
}

func newCancelMove() *protocol.Command {
	return wrapMove(&protocol.MoveCommand{Step: &protocol.MoveCommand_Cancel{Cancel: true}})
}

func (m *moveFixture) beginMove() {
	begin := &protocol.BeginMove{Slots: movedSlots.Encode(), PeerCell: 1}
	m.destination.mustSucceed(m.destination.apply(wrapMove(&protocol.MoveCommand{
		Step: &protocol.MoveCommand_BeginImport{BeginImport: begin},
	})))
	m.source.mustSucceed(m.source.apply(wrapMove(&protocol.MoveCommand{
		Step: &protocol.MoveCommand_BeginExport{BeginExport: begin},
	})))
	totals, err := m.source.SumInitialRows(m.t.Context(), testMoveID)
	require.NoError(m.t, err)
	m.source.mustSucceed(m.source.apply(wrapMove(&protocol.MoveCommand{
		Step: &protocol.MoveCommand_AddInitialRows{AddInitialRows: totals},
	})))
}

// sealSlots returns the Accept that the source offers.
func (m *moveFixture) sealSlots() *protocol.Command {
	m.source.mustSucceed(m.source.apply(wrapMove(&protocol.MoveCommand{
		Epoch: m.source.GetMove().Epoch, Step: &protocol.MoveCommand_Seal{Seal: true},
	})))
	move := m.source.GetMove()
	return wrapMove(&protocol.MoveCommand{Epoch: move.Epoch, Step: &protocol.MoveCommand_Accept{Accept: move.Offer}})
}

// prepareImport prepares the import of the source's only version of key, which has one chunk.
func (m *moveFixture) prepareImport(key string) *protocol.Prepare {
	version := m.source.readItem(&protocol.MoveItem{Bucket: testBucket, Key: key}).Versions[0]
	prepare := m.destination.newPrepare(key)
	prepare.Write.Request, prepare.Write.Owner.VersionId = nil, version.Identity.VersionId
	prepare.Write.Import = &protocol.ImportedChunk{
		MoveId: testMoveID, WriteTransactionId: version.Chunk.WriteTransactionId, VersionRow: version.Row,
	}
	m.destination.mustSucceed(m.destination.apply(wrapPrepare(prepare)))
	return prepare
}

func (m *moveFixture) commitImport(prepare *protocol.Prepare) *protocol.Outcome {
	return m.destination.apply(wrapCommit(m.destination.newCommit(prepare)))
}

// skipJournal claims that the scan and the journal have been copied.
func (m *moveFixture) skipJournal() {
	m.destination.mustSucceed(m.destination.importRows(&protocol.ImportCommand{
		MoveId: testMoveID, Change: &protocol.ImportCommand_Advance{Advance: &protocol.AdvanceImport{
			End: &protocol.ImportProgress{IsScanComplete: true, JournalPosition: m.source.GetMove().JournalEnd},
		}},
	}))
}

func (m *moveFixture) copyOutcomes() *protocol.OutcomePage {
	page, err := m.source.ListOutcomes(&protocol.ListOutcomesRequest{
		MoveId: testMoveID, OutcomePosition: m.destination.GetMove().Progress.OutcomePosition,
	}, m.source.logTime)
	require.NoError(m.t, err)
	m.destination.mustSucceed(m.destination.importRows(&protocol.ImportCommand{
		MoveId: testMoveID, Change: &protocol.ImportCommand_AddOutcomes{AddOutcomes: page},
	}))
	return page
}

// acceptSlots seals the slots, and returns the epoch that the destination has accepted.
func (m *moveFixture) acceptSlots() uint64 {
	accept := m.sealSlots()
	m.skipJournal()
	m.copyOutcomes()
	m.destination.mustSucceed(m.destination.apply(accept))
	return accept.GetMove().Epoch
}

func (m *moveFixture) handOverSlots() {
	epoch := m.acceptSlots()
	m.source.mustSucceed(m.source.apply(newRelease(epoch)))
	m.destination.mustSucceed(m.destination.apply(newActivate(epoch)))
}

func TestSealStopsEveryChangeOfItsSlots(t *testing.T) {
	m := newMoveFixture(t)
	f, key := m.source, m.movingKeys[0]
	earlierPut := newPutEmpty(key)
	f.mustSucceed(f.mutate(earlierPut))
	uploadID := f.mustSucceed(f.mutate(newCreateUpload(key, true))).UploadId
	inDoubt := f.newPrepare(key)
	f.mustSucceed(f.apply(wrapPrepare(inDoubt)))
	m.beginMove()
	offer := m.sealSlots().GetMove()

	require.Zero(t, f.CountInDoubt())
	f.requireCode(protocol.Code_SLOT_MOVING, f.apply(wrapPrepare(f.newPrepare(key))))
	deletion := newDelete(key)
	f.requireCode(protocol.Code_SLOT_MOVING, f.mutate(deletion))
	f.requireCode(protocol.Code_SLOT_MOVING, f.apply(&protocol.Command{Operation: &protocol.Command_ExpireByRule{
		ExpireByRule: &protocol.ExpireByRule{Bucket: testBucket, Key: key},
	}}))
	f.requireCode(
		protocol.Code_SLOT_MOVING,
		f.apply(wrapCommit(&protocol.Commit{Request: f.newRequest(), Bucket: testBucket, Key: key})),
	)
	f.mustSucceed(f.mutate(earlierPut))
	f.mustSucceed(f.mutate(newPutEmpty(m.stayingKeys[0])))
	require.Equal(t, protocol.Code_OK, f.getLookupCode(key))

	f.logTime += protocol.MultipartIdleTimeout.Milliseconds()
	f.mustSucceed(f.apply(newExpire()))
	item := &protocol.MoveItem{Bucket: testBucket, Key: key, UploadId: uploadID}
	require.NotNil(t, f.readItem(item).Upload)
	require.Equal(t, offer.GetAccept().Digest, f.GetMove().Digest)

	f.restart()
	f.mustSucceed(f.apply(newUnseal(offer.Epoch)))
	inDoubt.Write.Request.DeadlineLogTime, deletion.Request.DeadlineLogTime = f.logTime, f.logTime
	f.requireCode(protocol.Code_ABORTED, f.apply(wrapCommit(f.newCommit(inDoubt))))
	f.mustSucceed(f.mutate(deletion)) // The refusal was not stored.
	f.logTime += protocol.MultipartIdleTimeout.Milliseconds()
	f.mustSucceed(f.apply(newExpire()))
	require.Nil(t, f.readItem(item).Upload)
	require.Zero(t, f.GetMove().Digest)
}

func TestAcceptNeedsDigestJournalOutcomesAndTerm(t *testing.T) {
	m := newMoveFixture(t)
	f, key := m.destination, m.movingKeys[0]
	m.beginMove()
	m.source.putObject(key)
	m.source.startTerm()
	accept := m.sealSlots()
	requireRefusal := func(reason string) { require.Contains(t, f.apply(accept).Message, reason) }
	requireRefusal("lacks changes")
	m.skipJournal()
	requireRefusal("lacks changes")
	m.copyOutcomes()
	requireRefusal("has term 2, expected one above 2")
	f.startTerm()
	f.requireCode(protocol.Code_DIGEST_MISMATCH, f.apply(accept))
	f.mustSucceed(m.commitImport(m.prepareImport(key)))
	f.mustSucceed(f.apply(accept))
	f.mustSucceed(f.apply(accept))
}

func TestImportsNeedAHigherTermAndEndWithAccept(t *testing.T) {
	m := newMoveFixture(t)
	f, key := m.destination, m.movingKeys[0]
	m.source.startTerm()
	m.source.putObject(key)
	m.beginMove()
	require.Contains(t, m.commitImport(m.prepareImport(key)).Message, "expected one above 2")
	f.startTerm()
	f.requireCode(protocol.Code_WRONG_CELL, f.apply(wrapPrepare(f.newPrepare(key))))
	lateImport := m.prepareImport(key)
	m.source.mustSucceed(m.source.mutate(newDelete(key)))
	m.acceptSlots()
	f.requireCode(protocol.Code_PRECONDITION_FAILED, m.commitImport(lateImport))
	require.Zero(t, f.countRows()["object"])
}

func TestLateMessagesOfAnEarlierSealAreRefused(t *testing.T) {
	m := newMoveFixture(t)
	source, destination := m.source, m.destination
	m.beginMove()
	firstAccept := m.sealSlots()
	firstEpoch := firstAccept.GetMove().Epoch
	m.skipJournal()
	m.copyOutcomes()
	destination.mustSucceed(destination.apply(firstAccept))
	source.requireCode(protocol.Code_PRECONDITION_FAILED, source.apply(newCancelMove()))
	destination.requireCode(protocol.Code_PRECONDITION_FAILED, destination.apply(newCancelMove()))
	source.mustSucceed(source.apply(newUnseal(firstEpoch)))
	source.requireCode(protocol.Code_PRECONDITION_FAILED, source.apply(newRelease(firstEpoch)))
	destination.mustSucceed(destination.apply(newRevertAccept(firstEpoch)))
	destination.requireCode(protocol.Code_PRECONDITION_FAILED, destination.apply(firstAccept))
	destination.requireCode(protocol.Code_PRECONDITION_FAILED, destination.apply(newActivate(firstEpoch)))

	epoch := m.acceptSlots()
	source.requireCode(protocol.Code_PRECONDITION_FAILED, source.apply(newRelease(firstEpoch)))
	destination.requireCode(protocol.Code_PRECONDITION_FAILED, destination.apply(newRevertAccept(firstEpoch)))
	source.mustSucceed(source.apply(newRelease(epoch)))
	source.requireCode(protocol.Code_PRECONDITION_FAILED, source.apply(newUnseal(epoch)))
	destination.mustSucceed(destination.apply(newActivate(epoch)))
	require.Equal(t, epoch+1, destination.GetSlotTable().FindRange(0).Epoch)
	require.EqualValues(t, len(destination.log), destination.GetSlotTable().FindRange(0).OwnedIndex)
}

func TestOutcomesOfMovedSlotsSurviveTheDriftOfLogTimes(t *testing.T) {
	m := newMoveFixture(t)
	var puts []*protocol.Mutation
	for _, key := range m.movingKeys[:6] { // These fill more than one generation.
		puts = append(puts, newPutEmpty(key))
		m.source.mustSucceed(m.source.mutate(puts[len(puts)-1]))
		m.source.mustSucceed(m.source.mutate(newDelete(key)))
		m.source.mustSucceed(m.source.mutate(newDelete(m.stayingKeys[0])))
	}
	m.beginMove()
	require.Len(t, m.copyOutcomes().Outcomes, 1+2*len(puts), "the bucket's creation has no slot")
	m.handOverSlots()
	f := m.destination
	f.logTime += protocol.IdempotencyRetention.Milliseconds()
	for _, put := range puts {
		put.Request.DeadlineLogTime = f.logTime + testDeadlineMillis
		m.source.requireCode(protocol.Code_WRONG_CELL, m.source.mutate(put)) // The owner would lack the later expiry.
		f.mustSucceed(f.mutate(put))
		require.Equal(t, protocol.Code_KEY_NOT_FOUND, f.getLookupCode(put.GetPutEmptyObject().Key))
	}
}

func TestOnlyTheOwnerAnswersForAKey(t *testing.T) {
	m := newMoveFixture(t)
	key, absentKey := m.movingKeys[0], m.movingKeys[1]
	m.source.putObject(key)
	m.source.mutateAll(m.stayingKeys, newPutEmpty)
	m.beginMove()
	m.destination.mustSucceed(m.commitImport(m.prepareImport(key)))
	requireNoAnswer := func(f *fixture) {
		for _, key := range []string{key, absentKey} {
			require.Equal(t, protocol.Code_WRONG_CELL, f.getLookupCode(key))
			require.Nil(t, f.TryLookup(&protocol.LookupRequest{Bucket: testBucket, Key: key}))
			_, err := f.GetInventory(&protocol.GetInventoryRequest{Owners: []*protocol.Owner{{Bucket: testBucket, Key: key}}})
			require.Equal(t, protocol.Code_WRONG_CELL, protocol.GetCode(err))
			_, err = f.Query(&protocol.Query{Operation: &protocol.Query_ListParts{ListParts: &protocol.ListParts{
				Upload: &protocol.UploadReference{Bucket: testBucket, Key: key, UploadId: 1},
			}}})
			require.Equal(t, protocol.Code_WRONG_CELL, protocol.GetCode(err))
		}
		result := f.mustQuery(wrapListObjects(&protocol.ListObjects{Bucket: testBucket, Prefix: key}))
		require.Empty(t, result.Objects)
		covered, err := protocol.DecodeReadableSlots(result.UnreadableSlots)
		require.NoError(t, err)
		require.False(t, covered.ContainsKey(testBucket, key))
		inventory, err := f.ListInventory(&protocol.ListInventoryRequest{Bucket: testBucket, Prefix: key})
		require.NoError(t, err)
		require.Empty(t, inventory.Entries)
	}
	requireNoAnswer(m.destination)
	m.handOverSlots()
	requireNoAnswer(m.source)
	require.Equal(t, protocol.Code_OK, m.destination.getLookupCode(key))
	scope, _ := m.source.getWriteScope(newRelease(1))
	require.Equal(t, consensus.WholeState, scope, "a follower that lacks Release must not answer")
}

func TestListingPassesCopiesWithinItsBudget(t *testing.T) {
	m := newMoveFixture(t)
	f := m.source
	f.mutateAll(slices.Concat(m.movingKeys, m.stayingKeys), newPutEmpty)
	f.mutateAll([]string{m.stayingKeys[0]}, newDelete)
	m.beginMove()
	f.mustSucceed(f.apply(newRelease(m.sealSlots().GetMove().Epoch)))
	for _, maxPageKeyCount := range []int{2, 3, 1000} {
		f.current.Load().maxPageKeyCount = maxPageKeyCount
		var keys []string
		for query := (&protocol.ListObjects{Bucket: testBucket, Limit: 4}); ; {
			result := f.mustQuery(wrapListObjects(query))
			for _, object := range result.Objects {
				keys, query.StartAfter = append(keys, object.Key), object.Key
			}
			if query.StartAfter = cmp.Or(result.NextStartAfter, query.StartAfter); !result.IsTruncated {
				break
			}
		}
		require.Equal(t, m.stayingKeys[1:], keys)
	}
}

func TestLookupNeedsOneEpochBeforeAndAfterItsRows(t *testing.T) {
	m := newMoveFixture(t)
	key := m.movingKeys[0]
	m.beginMove()
	exporting, importing := m.source.current.Load().slots.Load(), m.destination.current.Load().slots.Load()
	m.source.mustSucceed(m.source.apply(newUnseal(m.sealSlots().GetMove().Epoch)))
	require.Equal(t, protocol.Code_SLOT_MOVING, protocol.GetCode(m.source.checkReadableSince(exporting, testBucket, key)))
	require.NoError(t, m.source.checkReadableSince(exporting, testBucket, m.stayingKeys[0]))
	m.handOverSlots()
	require.Equal(t, protocol.Code_WRONG_CELL, protocol.GetCode(m.source.checkReadableSince(exporting, testBucket, key)))
	require.Equal(
		t, protocol.Code_SLOT_MOVING, protocol.GetCode(m.destination.checkReadableSince(importing, testBucket, key)),
	)
}

func TestCopyKeepsItsReplicasUntilItIsDropping(t *testing.T) {
	m := newMoveFixture(t)
	f, item := m.destination, &protocol.MoveItem{Bucket: testBucket, Key: m.movingKeys[0]}
	m.source.putObject(item.Key)
	m.beginMove()
	imported := m.prepareImport(item.Key)
	f.mustSucceed(m.commitImport(imported))
	resolveImport := func() protocol.Resolution {
		resolutions, err := f.ResolveWithQueued(1, []*protocol.OwnedReplica{
			{TransactionId: imported.TransactionId, Owner: imported.Write.Owner},
		})
		require.NoError(t, err)
		return resolutions[0]
	}
	drop := f.readItem(item).ListRemovals(0, item)[0]
	f.requireCode(protocol.Code_PRECONDITION_FAILED, f.importRows(drop))
	m.source.requireCode(protocol.Code_PRECONDITION_FAILED, m.source.importRows(drop))
	m.source.requireCode(
		protocol.Code_PRECONDITION_FAILED, m.source.importRows(f.readItem(item).ListRemovals(testMoveID, item)[0]),
	)
	require.Equal(t, protocol.Resolution_RESOLUTION_LIVE, resolveImport())

	f.mustSucceed(f.apply(newCancelMove()))
	f.mustSucceed(f.importRows(drop))
	require.Equal(t, protocol.Resolution_RESOLUTION_QUEUED, resolveImport())
	require.Zero(t, f.getUsage().ObjectCount)
	require.Zero(t, f.computeDifference())
}

func TestVersionAfterAMoveDoesNotPassForARemovedOne(t *testing.T) {
	m := newMoveFixture(t)
	key := m.movingKeys[0]
	m.source.logTime = 10_500 // The source's clock is ahead.
	m.source.mustSucceed(m.source.mutate(newPutEmpty(key)))
	m.source.mustSucceed(m.source.mutate(newDelete(key)))
	m.beginMove()
	m.handOverSlots()
	m.destination.putObject(key)
	response, err := m.destination.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
	require.NoError(t, err)
	require.EqualValues(t, 10_500, response.Object.ModifiedUnixMs)
	require.True(t, response.Object.SharesSecond)
}

func TestJournalIsDiscardedWithItsMove(t *testing.T) {
	m := newMoveFixture(t)
	f := m.source
	m.beginMove()
	f.mutateAll(slices.Concat(m.movingKeys, m.stayingKeys), newPutEmpty)
	f.restart()
	page, err := f.ListItems(&protocol.ListItemsRequest{
		MoveId: testMoveID, Start: &protocol.ListItemsRequest_JournalPosition{JournalPosition: 1},
	})
	require.NoError(t, err)
	var keys []string
	for _, item := range page.Items {
		keys = append(keys, item.Key)
	}
	require.Equal(t, m.movingKeys[1:], keys)
	totals, err := f.SumInitialRows(t.Context(), testMoveID)
	require.NoError(t, err)
	require.Zero(t, totals.Digest, "the running digest differs from the rows")

	f.mustSucceed(f.apply(newCancelMove()))
	for f.HasExpiredState(f.logTime) {
		f.apply(newExpire())
	}
	require.Zero(t, f.countRows()["journal"])
	require.Zero(t, f.computeDifference())
}

func TestRowsOfALargeKeySpanSeveralPages(t *testing.T) {
	f := newFixture(t, testLimits)
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_SetBucketVersioning{
		SetBucketVersioning: &protocol.SetBucketVersioning{
			Bucket: testBucket, Versioning: protocol.Versioning_VERSIONING_ENABLED,
		},
	}}))
	const versionCount, headerBytes = 700, 8000
	keys := slices.Concat([]string{"a"}, slices.Repeat([]string{"b"}, versionCount), []string{"c"})
	f.mutateAll(keys, func(key string) *protocol.Mutation {
		put := newPutEmpty(key)
		put.GetPutEmptyObject().Headers = []*protocol.Header{{Name: "x", Value: strings.Repeat("v", headerBytes)}}
		return put
	})
	var items []*protocol.MoveItem
	for _, key := range []string{"a", "b", "absent", "c"} {
		items = append(items, &protocol.MoveItem{Bucket: testBucket, Key: key})
	}
	pageCount := 0
	rows, err := protocol.ReadAllItemRows(items, func(request *protocol.ReadItemsRequest) (*protocol.ItemRowsPage, error) {
		pageCount++
		return f.ReadItems(request, 0)
	})
	require.NoError(t, err)
	require.Equal(t, 3, pageCount)
	for index, expected := range []int{1, versionCount, 0, 1} {
		require.Len(t, rows[index].Versions, expected)
	}
	for index, older := range rows[1].Versions[1:] {
		require.Less(t, older.Identity.VersionId, rows[1].Versions[index].Identity.VersionId)
	}
}
