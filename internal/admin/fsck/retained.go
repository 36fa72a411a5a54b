package fsck

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// RetainedReplica is an orphan that a volume keeps because it predates a restore. Its JSON form is a line of
// 'zalstore retained list --json'.
type RetainedReplica struct {
	VolumeID    protocol.VolumeID `json:"volume_id"`
	Transaction string            `json:"transaction"`
	Size        uint32            `json:"size"`
	Bucket      string            `json:"bucket"`
	Key         string            `json:"key"`
	// Position is empty if the replica is a whole object. Otherwise it is "upload/part/chunk", in fixed-width
	// hexadecimal, so that the chunks of an upload sort in order.
	Position string `json:"position"`
	// Fragment is a text such as "2 of 8+3" if the replica is only the fragment with that index of its chunk.
	Fragment string `json:"fragment,omitempty"`
}

// RetentionBounds holds the last retained transaction ID of each volume that retains replicas.
type RetentionBounds map[protocol.VolumeID]protocol.TransactionID

// RetainedSummary counts retained replicas.
type RetainedSummary struct {
	// VolumeIDs holds the volumes that retain replicas and were searched.
	VolumeIDs    []protocol.VolumeID `json:"volume_ids"`
	ReplicaCount int                 `json:"replica_count"`
	Bytes        uint64              `json:"bytes"`
	// DownVolumeCount is the number of volumes that could not be searched completely.
	DownVolumeCount int `json:"down_volume_count"`
	// Unsearched says, for each of them and for the replicas of unknown keys, what prevented the search.
	Unsearched []string `json:"unsearched"`
	// UnreadableChunkCount is as in Result.
	UnreadableChunkCount int `json:"unreadable_chunk_count"`
	// UnderreplicatedKeyCount is the number of keys that have a retained replica, and a chunk with too few intact ones.
	UnderreplicatedKeyCount int `json:"underreplicated_key_count"`
	// RecoveredBounds, which the caller sets, covers the replicas whose writes have all been recovered.
	RecoveredBounds RetentionBounds `json:"-"`
	// UnreadableRecordCount is the number of completion records without a readable replica.
	UnreadableRecordCount int `json:"unreadable_record_count"`

	// copiedSlots are those of which the cell has rows without owning them.
	copiedSlots slot.Set
	// volumes are all of the cluster's at the time of the search.
	volumes []*volumeHandle
	// deadIDs omits the replicas that their deletion queue will erase.
	deadIDs map[protocol.VolumeID]*idList
	// lastRetainedIDs holds the bound of the retention of each of VolumeIDs.
	lastRetainedIDs RetentionBounds
}

func (s *RetainedSummary) String() string {
	text := fmt.Sprintf("%d retained replicas (%s) on %d volumes",
		s.ReplicaCount, humanize.IBytes(s.Bytes), len(s.VolumeIDs))
	if s.DownVolumeCount > 0 {
		text += fmt.Sprintf(", not counting %d volumes that could not be searched", s.DownVolumeCount)
	}
	return text
}

// retentionScan searches volumes for retained replicas.
type retentionScan struct {
	*checker
	visit func(RetainedReplica) error

	// The checker's mutex guards these fields, and serializes the caller's callbacks.
	summary       RetainedSummary
	unreadableIDs map[protocol.TransactionID]bool
}

// ListRetained calls visit, never concurrently, for each retained replica on a live volume.
func ListRetained(
	ctx context.Context, admin *operator.Client, onProgress operator.ProgressFunc, visit func(RetainedReplica) error,
) (*RetainedSummary, error) {
	c := newChecker(admin, Options{OnProgress: onProgress})
	c.lossCandidates, c.underreplicatedKeys = nil, map[objectName]bool{}
	volumes, err := c.listVolumes(ctx)
	if err != nil {
		return nil, err
	}
	s := &retentionScan{
		checker: c, visit: visit,
		unreadableIDs: map[protocol.TransactionID]bool{},
		summary: RetainedSummary{
			VolumeIDs: []protocol.VolumeID{}, volumes: volumes, deadIDs: map[protocol.VolumeID]*idList{},
			lastRetainedIDs: RetentionBounds{},
		},
	}
	summary := &s.summary
	if err := visitVolumes(ctx, volumes, ignoreVolumeFailure(s.readRetention)); err != nil {
		return nil, err
	}
	if err := s.checkMetadata(ctx); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context, *volumeHandle) error{s.searchVolume, s.identifyUnreadable} {
		if err := visitVolumes(ctx, volumes, ignoreVolumeFailure(step)); err != nil {
			return nil, err
		}
	}
	if len(summary.VolumeIDs) > 0 {
		if summary.copiedSlots, err = findCopiedSlots(ctx, admin); err != nil {
			return nil, err
		}
	}
	slices.Sort(summary.VolumeIDs)
	summary.UnreadableChunkCount = c.result.UnreadableChunkCount
	summary.UnreadableRecordCount, summary.Unsearched = c.result.unreadableRecordCount, describeUnsearched(volumes)
	if summary.DownVolumeCount = len(summary.Unsearched); len(s.unreadableIDs) > 0 {
		summary.Unsearched = append(summary.Unsearched,
			"read errors hide the keys of "+english.Plural(len(s.unreadableIDs), "write", ""))
	}
	return summary, nil
}

// checkMetadata finds the chunks that may need retained replicas, and fails beside a rollback. It reads nothing unless
// a volume retains replicas or is ahead, because a restored cluster that no volume has moved to refuses every read
// until the release (R20).
func (s *retentionScan) checkMetadata(ctx context.Context) error {
	isRetaining := len(s.summary.VolumeIDs) > 0
	if !isRetaining && !slices.ContainsFunc(s.summary.volumes, func(volume *volumeHandle) bool { return volume.IsAhead }) {
		return nil
	}
	prefixes, err := Scope{}.selectPrefixes(ctx, s.admin)
	if err != nil || !isRetaining {
		return err
	}
	return s.checkPrefixes(ctx, prefixes)
}

// ignoreVolumeFailure returns visit without the errors that checkSearched reports.
func ignoreVolumeFailure(visit func(context.Context, *volumeHandle) error) func(context.Context, *volumeHandle) error {
	return func(ctx context.Context, volume *volumeHandle) error {
		if err := visit(ctx, volume); volume.failure.Load() == nil {
			return err
		}
		return context.Cause(ctx)
	}
}

// readRetention asks the volume whether it retains replicas, because its last heartbeat may precede that.
func (s *retentionScan) readRetention(ctx context.Context, volume *volumeHandle) error {
	state, err := volume.getIndexState(ctx)
	if err != nil || state.LastRetainedTransactionId == 0 || volume.IsAhead || volume.IsDismissed {
		return err
	}
	s.mutex.Lock()
	s.summary.VolumeIDs = append(s.summary.VolumeIDs, volume.ID)
	s.summary.lastRetainedIDs[volume.ID], s.summary.deadIDs[volume.ID] = state.LastRetainedTransactionId, &idList{}
	s.mutex.Unlock()
	return nil
}

func (s *retentionScan) searchVolume(ctx context.Context, volume *volumeHandle) error {
	if s.summary.lastRetainedIDs[volume.ID] == 0 {
		return nil
	}
	return volume.scanReplicas(ctx, s.admin, s.namedWrites,
		func(page *replicaPage) error { return s.visitPage(volume, page) })
}

// identifyUnreadable removes the writes from unreadableIDs of which volume has a replica with a readable footer.
func (s *retentionScan) identifyUnreadable(ctx context.Context, volume *volumeHandle) error {
	s.mutex.Lock()
	ids := slices.Collect(maps.Keys(s.unreadableIDs))
	s.mutex.Unlock()
	for batch := range slices.Chunk(ids, maxBatchReplicas) {
		replicas, err := volume.describeReplicas(ctx, s.admin, batch)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		for id := range replicas {
			delete(s.unreadableIDs, id)
		}
		s.mutex.Unlock()
	}
	return nil
}

func (s *retentionScan) visitPage(volume *volumeHandle, page *replicaPage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range page.unreadableIDs {
		s.unreadableIDs[id] = true
	}
	for _, replica := range page.retained {
		size, owner := page.RetainedSizes[replica.TransactionId], replica.Owner
		retained := RetainedReplica{
			VolumeID: volume.ID, Transaction: protocol.FormatTransactionID(replica.TransactionId), Size: size,
			Bucket: owner.Bucket, Key: owner.Key,
		}
		if owner.UploadId != 0 {
			retained.Position = fmt.Sprintf("%016x/%016x/%04x", owner.UploadId, owner.PartId, owner.ChunkIndex)
		}
		if fragment := owner.Fragment; fragment != nil {
			retained.Fragment = fmt.Sprintf("%d of %d+%d", fragment.Index, fragment.DataCount, fragment.ParityCount)
		}
		if replica.resolution == protocol.Resolution_RESOLUTION_DEAD {
			s.summary.deadIDs[volume.ID].addID(replica.TransactionId)
		}
		if name := (objectName{owner.Bucket, owner.Key}); s.underreplicatedKeys[name] {
			delete(s.underreplicatedKeys, name)
			s.summary.UnderreplicatedKeyCount++
		}
		s.summary.ReplicaCount++
		s.summary.Bytes += uint64(size)
		if err := s.visit(retained); err != nil {
			return err
		}
	}
	s.options.OnProgress("found " + s.summary.String())
	return nil
}
