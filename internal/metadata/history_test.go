package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

const historyGrace = 10 * time.Minute

// TestRandomHistories compares the store with the model after every action, then deletes everything and checks that
// each committed replica was freed exactly once.
func TestRandomHistories(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		t.Repeat(h.listActions())
		require.Zero(t, h.computeDifference())
		h.reclaimEverything()
		require.Zero(t, h.computeDifference())
		h.checkState(t)
		for name, replica := range h.replicas {
			require.True(t, replica.isRemoved, "replica %v leaked", name)
		}
		for table := range h.countRows() {
			require.Contains(t, []string{
				"state", "bucket", "object_count", "volume", "volume_counters", "outcome",
			}, table)
		}
	})
}

// TestReplayGivesEqualState applies a history's log again, in other batches and with power losses and checkpoints.
func TestReplayGivesEqualState(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		actions := h.listActions()
		delete(actions, "")
		t.Repeat(actions)

		follower := newEmptyFixture(t, testLimits)
		for faultCount := 0; follower.GetAppliedState().Index < uint64(len(h.log)); {
			entries := h.log[follower.GetAppliedState().Index:]
			entries = entries[:min(len(entries), rapid.SampledFrom([]int{16, 64, 5, 2}).Draw(t, "batchSize"))]
			for index, result := range follower.applyOverlapped(entries,
				rapid.IntRange(1, len(entries)).Draw(t, "applySize")) {
				expected := h.outcomes[entries[index].Index]
				require.True(t, expected.EqualVT(result.(*protocol.Outcome)), "outcome is %v, expected %v",
					result, expected)
			}
			h.checkDigest(follower)
			if faultCount < 4 && rapid.Bool().Draw(t, "hasFault") {
				faultCount++
				interruptReplay(t, follower, h, fmt.Sprint("/checkpoint-", faultCount))
				h.checkDigest(follower)
			}
		}
		require.Equal(t, h.CountInDoubt(), follower.CountInDoubt())
		require.Equal(t, h.CountQueuedDeletions(), follower.CountQueuedDeletions())
	})
}

func interruptReplay(t *rapid.T, follower *fixture, h *history, checkpointDirectory string) {
	switch rapid.SampledFrom([]string{"restart", "power loss", "checkpoint"}).Draw(t, "fault") {
	case "restart":
		follower.restart()
	case "power loss":
		flushedIndex := follower.GetFlushedIndex()
		follower.reopenOn(follower.fs.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))))
		require.GreaterOrEqual(t, follower.GetAppliedState().Index, flushedIndex)
	case "checkpoint":
		applied, err := follower.CreateCheckpoint(checkpointDirectory)
		require.NoError(t, err)
		// The restore must also discard what these entries leave in memory.
		if later := h.log[applied.Index:]; len(later) > 0 {
			follower.applyEntries(later)
		}
		require.NoError(t, follower.RestoreCheckpoint(checkpointDirectory))
		require.True(t, follower.effects.IsRestored)
		require.Equal(t, applied, follower.GetAppliedState())
	}
}

// history drives a store and the model with the same commands, and plays the volumes.
type history struct {
	*fixture
	model        model
	transactions []*modelTransaction
	uploads      []*modelUpload
	parts        []*modelPart
	// versionIDs holds every ID that a key has had, except "null", in ascending order.
	versionIDs   map[string][]string
	requestCodes map[string]protocol.Code
	replicas     map[schema.ReplicaName]*stagedReplica
	// outcomes and digests are by log index.
	outcomes     map[uint64]*protocol.Outcome
	digests      map[uint64]Digest
	fingerprints map[uint64]uint64
}

type stagedReplica struct {
	owner                *protocol.Owner
	isRemoved, isDamaged bool
	// neededUntil is the end of the grace period after the last lookup that returned the replica.
	neededUntil int64
}

func newHistory(t *rapid.T) *history {
	h := &history{
		fixture:      newEmptyFixture(t, testLimits),
		model:        model{versions: map[string][]*modelVersion{}},
		versionIDs:   map[string][]string{},
		requestCodes: map[string]protocol.Code{},
		replicas:     map[schema.ReplicaName]*stagedReplica{},
		outcomes:     map[uint64]*protocol.Outcome{},
	}
	h.digests, h.fingerprints = map[uint64]Digest{0: h.getDigest()}, map[uint64]uint64{}
	for _, command := range h.newSetupCommands(testVolumeCount) {
		h.mustSucceed(h.run(command))
	}
	if rapid.Bool().Draw(t, "startsVersioned") {
		h.changeVersioning(t)
	}
	return h
}

func (h *history) run(command *protocol.Command) *protocol.Outcome {
	outcome := h.applyWithinScope(command)
	index := uint64(len(h.log))
	h.outcomes[index], h.digests[index] = outcome, h.getDigest()
	h.fingerprints[index] = h.getFingerprint()
	for _, prepare := range h.effects.Prepared {
		for _, name := range newModelChunk(prepare).replicas {
			h.replicas[name] = &stagedReplica{owner: prepare.Write.Owner}
		}
	}
	for _, decision := range h.effects.Decided {
		for _, name := range newModelChunk(decision.Prepare).replicas {
			if !decision.IsCommitted {
				h.removeReplica(name)
			}
		}
	}
	return outcome
}

func (h *history) removeReplica(name schema.ReplicaName) {
	replica := h.replicas[name]
	require.False(h.t, replica.isRemoved, "replica %v is removed twice", name)
	require.GreaterOrEqual(h.t, h.logTime, replica.neededUntil, "replica %v is removed within its grace period", name)
	replica.isRemoved = true
}

func (h *history) deliverDeletions(volumeID protocol.VolumeID, limit int) {
	due, err := h.ListDueDeletions(volumeID, h.logTime, historyGrace, limit)
	require.NoError(h.t, err)
	for _, id := range due.TransactionIDs {
		h.removeReplica(schema.ReplicaName{VolumeID: volumeID, TransactionID: id})
	}
	if len(due.TransactionIDs) > 0 {
		h.mustSucceed(h.run(newDeletionsDone(volumeID, due.Cursor)))
	}
}

func (h *history) reclaimEverything() {
	for _, transaction := range slices.Clone(h.model.inDoubt) {
		h.model.endTransaction(transaction)
		h.run(newAbort(transaction.prepare.TransactionId))
	}
	for _, key := range historyKeys {
		h.deleteObject(key)
		for _, version := range slices.Clone(h.model.versions[key]) {
			h.deleteVersion(key, version.id)
		}
	}
	h.run(h.newMutationCommand(newDisableFeed()))
	h.advanceBy(protocol.MultipartIdleTimeout)
	for h.run(newExpire()); h.HasExpiredState(h.logTime); {
		h.run(newExpire())
	}
	h.advanceBy(historyGrace)
	for id := range protocol.VolumeID(testVolumeCount) {
		h.deliverDeletions(id+1, schema.MaxReplicasPerCommand)
	}
}

func (h *history) checkDigest(follower *fixture) {
	require.Equal(h.t, h.digests[follower.GetAppliedState().Index], follower.getDigest())
	for _, sample := range follower.GetStateReport().Samples {
		require.Equal(h.t, h.fingerprints[sample.Index], sample.Fingerprint, "index %d", sample.Index)
	}
}

func (h *history) checkState(t *rapid.T) {
	inDoubt := h.ListInDoubt()
	require.Len(t, inDoubt, len(h.model.inDoubt))
	for index, expected := range h.model.inDoubt {
		require.Equal(t, expected.prepare.TransactionId, inDoubt[index].TransactionId)
	}
	for _, key := range historyKeys {
		for _, versionID := range append(h.listVersionIDs(key), "") {
			h.checkLookup(key, versionID, 0, 0)
		}
		boundaries := rapid.SampledFrom([]uint64{
			1, 2, protocol.MinPartBytes, protocol.MinPartBytes + 1, 3 * protocol.MinPartBytes,
		})
		h.checkLookup(key, "", boundaries.Draw(t, "offset"), boundaries.Draw(t, "length"))
	}
	h.checkVersionListing()
	h.checkReplicas()
}

func (h *history) checkLookup(key, versionID string, offset, length uint64) {
	response, err := h.Lookup(&protocol.LookupRequest{
		Bucket: testBucket, Key: key, VersionId: versionID, Offset: int64(offset), Length: length,
	})
	version := h.model.findVersion(key, versionID)
	if require.Equal(h.t, getVersionCode(version, versionID), protocol.GetCode(err)); err != nil {
		return
	}
	chunks := version.chunks
	require.Equal(h.t, version.tags, getTags(response.Object))
	require.Equal(h.t, sumSizes(chunks), response.Object.Size)
	var expected, actual []schema.ReplicaName
	for index, chunk := range chunks {
		start := sumSizes(chunks[:index])
		if start+uint64(chunk.size) > offset && (length == 0 || start < offset+length) {
			if expected == nil {
				require.Equal(h.t, start, response.FirstChunkOffset)
			}
			expected = append(expected, chunk.replicas...)
		}
	}
	for _, chunk := range response.Chunks {
		actual = append(actual, listReplicaNames(chunk)...)
	}
	require.Equal(h.t, expected, actual)
	for _, name := range actual {
		h.replicas[name].neededUntil = h.logTime + historyGrace.Milliseconds()
	}
}

func listReplicaNames(chunk *protocol.Chunk) (names []schema.ReplicaName) {
	for _, replica := range chunk.Replicas {
		names = append(names, schema.ReplicaName{VolumeID: replica.VolumeId, TransactionID: replica.TransactionId})
	}
	return names
}

// checkReplicas checks that a replica is pending exactly while it is in doubt, dead exactly once it was removed, and
// neither while a row names it.
func (h *history) checkReplicas() {
	isNamed, countByVolume := map[schema.ReplicaName]bool{}, [testVolumeCount + 1]uint64{}
	for name, replica := range h.replicas {
		hasName := func(chunk *modelChunk) bool { return slices.Contains(chunk.replicas, name) }
		// The model does not know which chunks of an upload have been swept.
		chunk, err := h.GetChunk(replica.owner)
		isInRow := err == nil && slices.Contains(listReplicaNames(chunk), name)
		if isInRow || slices.ContainsFunc(h.model.listChunks(replica.owner.Key), hasName) {
			isNamed[name] = true
			countByVolume[name.VolumeID]++
		}
	}
	var damagedCount uint64
	for name, replica := range h.replicas {
		resolutions, err := h.Resolve(name.VolumeID, []*protocol.OwnedReplica{
			{TransactionId: name.TransactionID, Owner: replica.owner},
		})
		require.NoError(h.t, err)
		isInDoubt := slices.ContainsFunc(h.model.inDoubt, func(t *modelTransaction) bool {
			return t.prepare.TransactionId == name.TransactionID
		})
		require.False(h.t, isNamed[name] && (isInDoubt || replica.isRemoved), "replica %v", name)
		require.Equal(h.t, isInDoubt, resolutions[0] == protocol.Resolution_RESOLUTION_PENDING, "replica %v", name)
		require.Equal(h.t, replica.isRemoved, resolutions[0] == protocol.Resolution_RESOLUTION_DEAD, "replica %v", name)
		if isNamed[name] && replica.isDamaged {
			damagedCount++
		}
	}
	require.Equal(h.t, damagedCount, h.CountDamaged())
	for id, expected := range countByVolume {
		require.Equal(h.t, expected, h.GetReplicaCount(protocol.VolumeID(id)))
	}
	h.checkScan()
}

// checkScan checks that repair would find every chunk that a client can reach.
func (h *history) checkScan() {
	isScanned := map[schema.ReplicaName]bool{}
	selectAll := func(protocol.VolumeID) bool { return true }
	require.NoError(h.t,
		h.scanChunks(context.Background(), selectAll, func(_ *protocol.Owner, chunk *protocol.Chunk) error {
			isScanned[listReplicaNames(chunk)[0]] = true
			return nil
		}))
	var chunks []*modelChunk
	for _, key := range historyKeys {
		chunks = append(chunks, h.model.listChunks(key)...)
	}
	for _, part := range h.parts {
		chunks = append(chunks, part.listChunks()...)
	}
	for _, chunk := range chunks {
		require.True(h.t, isScanned[chunk.replicas[0]] || !h.model.isOwned(chunk, h.parts), "chunk %v", chunk.replicas)
	}
}
