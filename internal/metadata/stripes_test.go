package metadata

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The tests of this file include the counterexamples of the model in spec/ that Apply prevents.

const (
	stripeVolumeCount = 10
	verifierVolumeID  = 10
)

var fragmentChecksums = []uint32{100, 101, 102, 103, 104}

// stripeFixture has put the key "a" on volumes 1 to 3.
type stripeFixture struct {
	*fixture
	put *protocol.Prepare
}

func newStripeFixture(t *testing.T) *stripeFixture {
	f := newEmptyFixture(t, testLimits)
	f.applyEntries(f.appendEntry(f.newSetupCommands(stripeVolumeCount)...))
	f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_SetTermId{
		SetTermId: &protocol.SetTermID{TermId: 77},
	}}))
	return &stripeFixture{fixture: f, put: f.putObject("a")}
}

// prepareConversion converts the chunk of put into a 3+2 stripe on volumes 3 to 7, and returns its valid commit.
func (f *stripeFixture) prepareConversion(put *protocol.Prepare, owner *protocol.Owner) *protocol.Commit {
	prepare := f.newPrepare("")
	prepare.Write = &protocol.ChunkWrite{Owner: owner, Size: put.Write.Size, Checksum: put.Write.Checksum}
	prepare.VolumeIds = []protocol.VolumeID{3, 4, 5, 6, 7}
	prepare.Conversion = &protocol.Conversion{WriteTransactionId: put.TransactionId, DataCount: 3, ParityCount: 2}
	f.mustSucceed(f.apply(wrapPrepare(prepare)))
	commit := f.newCommit(prepare)
	for index, vote := range commit.Votes {
		vote.Checksum = fragmentChecksums[index]
	}
	commit.Verification = &protocol.StripeVerification{
		VolumeId: verifierVolumeID, FragmentChecksums: slices.Clone(fragmentChecksums),
	}
	return commit
}

func (f *stripeFixture) prepareObjectConversion() *protocol.Commit {
	return f.prepareConversion(f.put, f.put.Write.Owner)
}

func (f *stripeFixture) convertObject() protocol.TransactionID {
	commit := f.prepareObjectConversion()
	f.mustSucceed(f.apply(wrapCommit(commit)))
	return commit.TransactionId
}

func (f *stripeFixture) prepareCopy(
	replacedID protocol.VolumeID, replacedTransactionID protocol.TransactionID, destinationID protocol.VolumeID,
	checksum uint32,
) *protocol.Commit {
	prepare := f.newPrepare("a")
	prepare.Write.Request, prepare.VolumeIds = nil, []protocol.VolumeID{destinationID}
	prepare.Replaces = &protocol.Replica{VolumeId: replacedID, TransactionId: replacedTransactionID}
	f.mustSucceed(f.apply(wrapPrepare(prepare)))
	commit := f.newCommit(prepare)
	commit.Votes[0].Checksum = checksum
	return commit
}

func (f *stripeFixture) requireAbort(commit *protocol.Commit, reason string) {
	outcome := f.apply(wrapCommit(commit))
	require.Equal(f.t, protocol.Code_ABORTED, outcome.Code)
	require.Contains(f.t, outcome.Message, reason)
}

func (f *stripeFixture) recordBackup(index uint64) {
	backup := &protocol.RecordBackup{AppliedIndex: index, Mark: &protocol.Mark{TermId: 77, Index: index}}
	f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_RecordBackup{RecordBackup: backup}}))
}

func (f *stripeFixture) getLastIndex() uint64 {
	return uint64(len(f.log))
}

func (f *stripeFixture) dropFormerReplicas(owners ...*protocol.Owner) {
	f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_DropFormerReplicas{
		DropFormerReplicas: &protocol.DropFormerReplicas{Owners: owners},
	}}))
}

// requireResolution checks the names that the transaction id has written for the key "a" on the volumes volumeIDs.
func (f *stripeFixture) requireResolution(
	expected protocol.Resolution, id protocol.TransactionID, volumeIDs ...protocol.VolumeID,
) {
	for _, volumeID := range volumeIDs {
		resolutions, err := f.ResolveWithQueued(
			volumeID,
			[]*protocol.OwnedReplica{{TransactionId: id, Owner: f.put.Write.Owner}},
		)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, resolutions[0], "volume %d", volumeID)
	}
}

func (f *stripeFixture) listReplicaCounts() (counts []uint64) {
	for id := range protocol.VolumeID(stripeVolumeCount) {
		counts = append(counts, f.GetReplicaCount(id+1))
	}
	return counts
}

func (f *stripeFixture) lookUpObject() *protocol.LookupResponse {
	response, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: "a"})
	require.NoError(f.t, err)
	return response
}

const (
	live   = protocol.Resolution_RESOLUTION_LIVE
	queued = protocol.Resolution_RESOLUTION_QUEUED
	dead   = protocol.Resolution_RESOLUTION_DEAD
)

func TestConversionChangesOnlyTheChunkAndTheClass(t *testing.T) {
	f := newStripeFixture(t)
	expected, overwrite := f.lookUpObject().Object, f.newPrepare("a")
	f.mustSucceed(f.apply(wrapPrepare(overwrite)))
	f.logTime += 5000
	commit := f.prepareObjectConversion()
	f.requireResolution(protocol.Resolution_RESOLUTION_PENDING, commit.TransactionId, 3, 7)
	f.requireResolution(live, f.put.TransactionId, 1, 2, 3)
	f.mustSucceed(f.apply(wrapCommit(commit)))
	f.restart()

	response := f.lookUpObject()
	expected.IsStriped = true
	require.True(t, expected.EqualVT(response.Object), "%v", response.Object)
	require.Equal(t, "3+2", response.Chunks[0].GetLayout().String())
	require.Equal(t, fragmentChecksums, response.Chunks[0].Stripe.FragmentChecksums)
	require.Equal(t, f.put.TransactionId, response.Chunks[0].Stripe.WriteTransactionId)
	require.Equal(t, []uint64{0, 0, 1, 1, 1, 1, 1, 0, 0, 0}, f.listReplicaCounts())
	require.EqualValues(t, 1, f.GetStripeCounts().FormerChunkCount)
	f.requireResolution(live, commit.TransactionId, 3, 4, 5, 6, 7)
	f.requireResolution(live, f.put.TransactionId, 1, 2, 3)
	// The conversion has taken no key lock.
	f.mustSucceed(f.apply(wrapCommit(f.newCommit(overwrite))))
	require.False(t, f.lookUpObject().Object.IsStriped)
}

func TestConversionNeedsVerifiedVotes(t *testing.T) {
	const unverified = "no volume outside the stripe has verified"
	for name, test := range map[string]struct {
		change func(*stripeFixture, *protocol.Commit)
		reason string
	}{
		"votes of a poll": {func(_ *stripeFixture, c *protocol.Commit) { c.Verification = nil }, unverified},
		"verifier inside": {func(_ *stripeFixture, c *protocol.Commit) { c.Verification.VolumeId = 4 }, unverified},
		"data fragments only": {func(_ *stripeFixture, c *protocol.Commit) {
			c.Verification.FragmentChecksums = fragmentChecksums[:3]
		}, unverified},
		"other checksum": {func(_ *stripeFixture, c *protocol.Commit) { c.Votes[4].Checksum++ }, "7 voted for checksum"},
		"missing vote":   {func(_ *stripeFixture, c *protocol.Commit) { c.Votes = c.Votes[:4] }, "volume 7 has not voted"},
		"restart":        {func(f *stripeFixture, _ *protocol.Commit) { f.apply(newRegistration(5)) }, "voted in epoch"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStripeFixture(t)
			commit := f.prepareObjectConversion()
			test.change(f, commit)
			f.requireAbort(commit, test.reason)
			f.requireResolution(dead, commit.TransactionId, 3, 4, 5, 6, 7)
			require.Nil(t, f.lookUpObject().Chunks[0].Stripe)
			require.Nil(t, f.GetStripeCounts())
		})
	}
}

func TestConversionLosesToEarlierChange(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*stripeFixture)
		reason string
	}{
		"delete":            {func(f *stripeFixture) { f.mutate(newDelete("a")) }, "does not hold the chunk"},
		"equal overwrite":   {func(f *stripeFixture) { f.putObject("a") }, "does not hold the chunk"},
		"second conversion": {func(f *stripeFixture) { f.convertObject() }, "already a stripe"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStripeFixture(t)
			commit := f.prepareObjectConversion()
			test.change(f)
			version, counts := f.getVersion("a"), f.listReplicaCounts()
			f.requireAbort(commit, test.reason)
			require.Equal(t, version, f.getVersion("a"))
			require.Equal(t, counts, f.listReplicaCounts())
			f.requireResolution(dead, commit.TransactionId, 3, 4, 5, 6, 7)
		})
	}
}

func TestConversionKeepsTheReplicasOfItsCommit(t *testing.T) {
	f := newStripeFixture(t)
	commit := f.prepareObjectConversion()
	earlier, later := f.prepareCopy(1, f.put.TransactionId, 8, 7), f.prepareCopy(2, f.put.TransactionId, 9, 7)
	f.mustSucceed(f.apply(wrapCommit(earlier)))
	f.mustSucceed(f.apply(wrapCommit(commit)))
	f.requireAbort(later, "does not hold the replica")
	f.requireResolution(live, earlier.TransactionId, 8)
	f.requireResolution(dead, later.TransactionId, 9)

	// The erasure deadline holds without a backup.
	f.mustSucceed(f.mutate(newDelete("a")))
	f.requireResolution(queued, earlier.TransactionId, 8)
	f.requireResolution(queued, f.put.TransactionId, 1, 2, 3)
	f.requireResolution(queued, commit.TransactionId, 3, 4, 5, 6, 7)
	require.Equal(t, make([]uint64, stripeVolumeCount), f.listReplicaCounts())
	require.Nil(t, f.GetStripeCounts())
}

func TestFormerReplicasWaitForBackupOfTheConversion(t *testing.T) {
	f := newStripeFixture(t)
	conversionID, owner := f.convertObject(), f.put.Write.Owner
	conversionIndex := f.getLastIndex()
	countSelected := func(maxIndex uint64) (count int) {
		require.NoError(t, f.NewScanner().RunCycle(t.Context(), ScanJob{
			MaxConversionIndex: maxIndex, Visit: func(*protocol.Owner, *protocol.Chunk) error { count++; return nil },
		}))
		return count
	}
	require.Equal(t, []int{0, 1}, []int{countSelected(conversionIndex - 1), countSelected(conversionIndex)})
	f.logTime += time.Hour.Milliseconds()
	f.dropFormerReplicas(owner)
	// This backup is recorded after the conversion, but its checkpoint precedes it.
	f.recordBackup(conversionIndex - 1)
	f.dropFormerReplicas(owner)
	f.requireResolution(live, f.put.TransactionId, 1, 2, 3)

	f.recordBackup(conversionIndex)
	f.dropFormerReplicas(owner, owner, &protocol.Owner{Bucket: testBucket, Key: "absent"}, &protocol.Owner{})
	f.restart()
	f.requireResolution(queued, f.put.TransactionId, 1, 2, 3)
	f.requireResolution(live, conversionID, 3, 4, 5, 6, 7)
	require.Zero(t, countSelected(f.getLastIndex()))
	require.Zero(t, f.GetStripeCounts().FormerChunkCount)
	require.Equal(t, 3, f.countRows()["deletion_queue"])
	due, err := f.ListDueDeletions(1, f.logTime, time.Minute, 10)
	require.NoError(t, err)
	require.Empty(t, due.TransactionIDs, "a get with the old row needs the grace period")
	f.mustSucceed(f.mutate(newDelete("a")))
	require.Equal(t, 8, f.countRows()["deletion_queue"])
}

func TestFormerReplicasAreHiddenFromRepair(t *testing.T) {
	f := newStripeFixture(t)
	markDamaged := func() {
		f.mustSucceed(f.apply(&protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: &protocol.MarkDamaged{
			VolumeId: 1, Replicas: []*protocol.OwnedReplica{{TransactionId: f.put.TransactionId, Owner: f.put.Write.Owner}},
		}}}))
	}
	markDamaged()
	require.EqualValues(t, 1, f.CountDamaged())
	f.convertObject()
	markDamaged()
	require.Zero(t, f.CountDamaged())
	f.mustSucceed(f.setVolumeState(1, protocol.VolumeState_VOLUME_DRAINING))
	f.mustSucceed(f.setVolumeState(1, protocol.VolumeState_VOLUME_REMOVED))
	f.mustSucceed(f.mutate(newDelete("a")))
	require.Equal(t, 7, f.countRows()["deletion_queue"], "a removed volume has no queue")
}

func (f *stripeFixture) setVolumeState(id protocol.VolumeID, state protocol.VolumeState) *protocol.Outcome {
	return f.apply(&protocol.Command{Operation: &protocol.Command_SetVolumeState{
		SetVolumeState: &protocol.SetVolumeState{VolumeId: id, State: state},
	}})
}

func (f *stripeFixture) setDomain(volumeNumber int, name string) {
	command := newRegistration(volumeNumber)
	registration := command.GetRegisterVolume()
	registration.FailureDomain, registration.LogPosition = name, math.MaxUint32
	registration.StoredEpoch = f.GetVolume(protocol.VolumeID(volumeNumber)).Epoch
	f.mustSucceed(f.apply(command))
}

func TestFragmentCopyKeepsIndexAndChecksum(t *testing.T) {
	f := newStripeFixture(t)
	id := f.convertObject()
	f.requireAbort(f.prepareCopy(5, id, 8, f.put.Write.Checksum), "voted for checksum")
	f.requireAbort(f.prepareCopy(5, id, 8, fragmentChecksums[3]), "voted for checksum")
	f.requireAbort(f.prepareCopy(5, id, 6, fragmentChecksums[2]), "holds another replica")
	// Volume 1 has a former replica, which does not count.
	commit := f.prepareCopy(5, id, 1, fragmentChecksums[2])
	f.mustSucceed(f.apply(wrapCommit(commit)))
	f.restart()
	chunk := f.lookUpObject().Chunks[0]
	require.True(t, chunk.Replicas[2].EqualVT(&protocol.Replica{VolumeId: 1, TransactionId: commit.TransactionId}))
	require.Equal(t, fragmentChecksums, chunk.Stripe.FragmentChecksums)
	f.requireResolution(queued, id, 5)
	f.requireResolution(live, f.put.TransactionId, 1)
}

func TestStripesObeyDomainLimits(t *testing.T) {
	f := newStripeFixture(t)
	f.setDomain(3, "rack")
	f.setDomain(4, "rack")
	f.requireAbort(f.prepareObjectConversion(), "exceed the limit of 1 fragments")
	f.setDomain(4, "")
	f.setDomain(8, "rack")
	f.setDomain(9, "rack")
	id := f.convertObject()
	first, second := f.prepareCopy(4, id, 8, fragmentChecksums[1]), f.prepareCopy(5, id, 9, fragmentChecksums[2])
	f.mustSucceed(f.apply(wrapCommit(first)))
	require.EqualValues(t, 1, f.GetSharedChunks().Count)
	f.requireAbort(second, "would hold over 2 fragments")
}

func TestDrainsLeaveRoomForTheWidestStripe(t *testing.T) {
	f := newStripeFixture(t)
	f.convertObject()
	for id := range protocol.VolumeID(5) {
		f.mustSucceed(f.setVolumeState(id+1, protocol.VolumeState_VOLUME_DRAINING))
	}
	require.Contains(t, f.setVolumeState(6, protocol.VolumeState_VOLUME_DRAINING).Message, "would leave 4 active volumes")
}

func TestChangeOfSeparationLimitStartsRecount(t *testing.T) {
	f := newStripeFixture(t)
	for number := 1; number <= stripeVolumeCount; number++ {
		f.setDomain(number, "rack")
	}
	f.convertObject()
	generation := f.GetSharedChunks().Generation
	f.mustSucceed(f.apply(newRegistration(stripeVolumeCount + 1)))
	require.Equal(t, generation+1, f.GetSharedChunks().Generation)
	require.EqualValues(t, 4, f.GetStripeCounts().Shapes[0].SeparationLimit)
}

func TestNoncurrentVersionIsConverted(t *testing.T) {
	f := newStripeFixture(t)
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_SetBucketVersioning{
		SetBucketVersioning: &protocol.SetBucketVersioning{
			Bucket:     testBucket,
			Versioning: protocol.Versioning_VERSIONING_ENABLED,
		},
	}}))
	second := f.putObject("a")
	secondOwner := &protocol.Owner{Bucket: testBucket, Key: "a", VersionId: f.lookUpObject().Object.VersionId}
	commit := f.prepareConversion(second, secondOwner)
	nullID := f.convertObject()
	f.putObject("a")
	f.mustSucceed(f.apply(wrapCommit(commit)))
	require.False(t, f.lookUpObject().Object.IsStriped)
	f.requireResolution(live, nullID, 3, 7)
	f.requireResolution(live, f.put.TransactionId, 1, 2, 3)
	f.requireResolution(live, second.TransactionId, 1, 2, 3)
	resolutions, err := f.ResolveWithQueued(
		7,
		[]*protocol.OwnedReplica{{TransactionId: commit.TransactionId, Owner: secondOwner}},
	)
	require.NoError(t, err)
	require.Equal(t, live, resolutions[0])
	f.recordBackup(f.getLastIndex())
	f.dropFormerReplicas(f.put.Write.Owner, secondOwner)
	f.requireResolution(queued, f.put.TransactionId, 1, 2, 3)
	f.requireResolution(queued, second.TransactionId, 1, 2, 3)
}

func TestOnlyContentOfCompletedUploadIsConverted(t *testing.T) {
	f := newStripeFixture(t)
	upload := &protocol.UploadReference{Bucket: testBucket, Key: "a", UploadId: 2}
	f.mustSucceed(f.mutate(newCreateUpload("a", true)))
	partID := f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_BeginPart{
		BeginPart: &protocol.BeginPart{Upload: upload, Number: 1},
	}})).PartId
	putChunk := func(partID uint64, chunkIndex uint32) *protocol.Prepare {
		prepare := f.newPrepare("a")
		owner := prepare.Write.Owner
		owner.UploadId, owner.PartId, owner.ChunkIndex = upload.UploadId, partID, chunkIndex
		f.mustSucceed(f.apply(wrapPrepare(prepare)))
		f.mustSucceed(f.apply(wrapCommit(f.newCommit(prepare))))
		return prepare
	}
	content, record := putChunk(partID, 0), putChunk(0, protocol.ComputeCompletionRecordIndex([]uint64{partID}))
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_FinishPart{
		FinishPart: &protocol.FinishPart{Upload: upload, PartId: partID, Size: 10},
	}}))
	f.requireAbort(f.prepareConversion(content, content.Write.Owner), "not content of a completed upload")
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_CompleteUpload{
		CompleteUpload: &protocol.CompleteUpload{Upload: upload, PartIds: []uint64{partID}},
	}}))
	f.requireAbort(f.prepareConversion(record, record.Write.Owner), "not content of a completed upload")
	f.mustSucceed(f.apply(wrapCommit(f.prepareConversion(content, content.Write.Owner))))
	require.NotNil(t, f.lookUpObject().Chunks[0].Stripe)

	finishTransition := func(uploadID uint64) *protocol.Outcome {
		return f.apply(&protocol.Command{Operation: &protocol.Command_FinishTransition{
			FinishTransition: &protocol.FinishTransition{Owner: f.put.Write.Owner, UploadId: uploadID},
		}})
	}
	require.Equal(t, protocol.Code_VERSION_CHANGED, finishTransition(upload.UploadId+1).Code)
	require.False(t, f.lookUpObject().Object.IsStriped)
	f.mustSucceed(finishTransition(upload.UploadId))
	f.restart()
	require.True(t, f.lookUpObject().Object.IsStriped)
	f.mustSucceed(f.mutate(newDelete("a")))
	for f.HasExpiredState(f.logTime) {
		f.apply(newExpire())
	}
	require.Nil(t, f.GetStripeCounts())
	require.Equal(t, make([]uint64, stripeVolumeCount), f.listReplicaCounts())
}

func TestConversionKeepsTheDigestOfAMoveAndLosesToItsSeal(t *testing.T) {
	// startMove returns the source, in which a conversion of a moving key is in doubt.
	startMove := func() (*moveFixture, *stripeFixture, *protocol.Commit) {
		m := newMoveFixture(t)
		for id := testVolumeCount + 1; id <= stripeVolumeCount; id++ {
			m.source.mustSucceed(m.source.apply(newRegistration(id)))
		}
		f := &stripeFixture{fixture: m.source, put: m.source.putObject(m.movingKeys[0])}
		m.beginMove()
		return m, f, f.prepareObjectConversion()
	}

	m, f, commit := startMove()
	m.sealSlots()
	expectedDigest := f.GetMove().Offer.Digest
	require.NotEqual(t, protocol.Code_OK, f.apply(wrapCommit(commit)).Code)
	require.Nil(t, f.GetStripeCounts())
	f.requireResolution(dead, commit.TransactionId, 3, 4, 5, 6, 7)

	m, f, commit = startMove()
	f.mustSucceed(f.apply(wrapCommit(commit)))
	m.sealSlots()
	require.EqualValues(t, 1, f.GetStripeCounts().CountChunks())
	require.NotZero(t, expectedDigest)
	require.Equal(t, expectedDigest, f.GetMove().Offer.Digest)
}

func TestExpiryOfAStripeCostsByItsNames(t *testing.T) {
	f := newStripeFixture(t)
	f.convertObject()
	f.putObject("replicated")
	f.mustSucceed(f.mutate(&protocol.Mutation{Operation: &protocol.Mutation_SetLifecycle{
		SetLifecycle: &protocol.SetLifecycle{Bucket: testBucket, Lifecycle: &protocol.Lifecycle{
			Rules: []*protocol.LifecycleRule{{Id: "all", CurrentAgeSeconds: 1}},
		}},
	}}))
	listExtraCosts := func() (costs []int) {
		scans, err := f.ListLifecycleScans(testBucket)
		require.NoError(t, err)
		for _, scan := range scans {
			page, err := f.ReadLifecyclePage(scan, f.logTime+time.Hour.Milliseconds())
			require.NoError(t, err)
			for _, expiry := range page.Expiries {
				costs = append(costs, page.ExtraCosts[expiry])
			}
		}
		return costs
	}
	require.Equal(t, []int{2, 0}, listExtraCosts(), "5 fragments and 3 former replicas")
	f.recordBackup(f.getLastIndex())
	f.dropFormerReplicas(f.put.Write.Owner)
	require.Equal(t, []int{1, 0}, listExtraCosts(), "5 fragments")
}
