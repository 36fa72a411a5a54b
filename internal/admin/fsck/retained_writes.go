package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing/keyring"
)

// RetainedWrite is a transaction from before a restore, with the replicas of it that the volumes still hold.
type RetainedWrite struct {
	TransactionID protocol.TransactionID
	Size          uint32
	// Checksum tells apart the writes to which two histories gave one ID. It is 0 if it is unknown.
	Checksum uint32
	// Owner is nil if no replica has a readable footer.
	Owner     *protocol.Owner
	VolumeIDs []protocol.VolumeID
	// Fragment is that of Owner. If it is set, Size and Checksum describe the fragment, which is no object.
	Fragment *protocol.Fragment
	// HasUnreferencedReplica means that no owner row names some of the replicas, or only a row of a copy.
	HasUnreferencedReplica bool
}

// ReplicaReader reads from the volumes without regard to the metadata. It is safe for concurrent use.
type ReplicaReader struct {
	volumeSet
	keys   *keyring.Keyring
	bounds RetentionBounds
	// Cells, which the caller may set, holds every cell, so that a key of another one can be looked up.
	Cells operator.CellList
}

// NewReplicaReader returns a reader that calls a volume no more once it has failed to answer.
func NewReplicaReader(admin *operator.Client) *ReplicaReader {
	return &ReplicaReader{
		volumeSet: volumeSet{admin: admin}, keys: keyring.New(admin.Router, protocol.MethodGetRetainedDataKey),
	}
}

// GetRetentionBounds follows ScanRetainedWrites, and returns the bounds that the volumes had when that began.
func (r *ReplicaReader) GetRetentionBounds() RetentionBounds {
	return r.bounds
}

// writeStream delivers the retained replicas of one volume in ascending transaction ID.
type writeStream struct {
	volume *volumeHandle
	pages  chan []RetainedWrite
	// lastRetainedID and err are set before pages is closed.
	lastRetainedID protocol.TransactionID
	err            error
	pending        []RetainedWrite
}

// ScanRetainedWrites calls visit with batches of the retained writes, in ascending transaction ID. For each volume
// of the cluster that it could not search completely, it returns a text that says why.
func (r *ReplicaReader) ScanRetainedWrites(
	ctx context.Context, visit func([]RetainedWrite) error,
) (unsearchedVolumes []string, err error) {
	volumes, err := r.listVolumes(ctx)
	if err != nil {
		return nil, err
	}
	copiedSlots, err := findCopiedSlots(ctx, r.admin)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var streams []*writeStream
	for _, volume := range volumes {
		if volume.checkSearched() == nil {
			stream := &writeStream{volume: volume, pages: make(chan []RetainedWrite)}
			streams = append(streams, stream)
			readers.Go(func() {
				defer close(stream.pages)
				stream.err = stream.readPages(ctx, r.admin)
			})
		}
	}
	for batch := mergePages(streams); len(batch) > 0; batch = mergePages(streams) {
		for index, write := range batch {
			if write.Owner != nil && copiedSlots.ContainsKey(write.Owner.Bucket, write.Owner.Key) {
				batch[index].HasUnreferencedReplica = true
			}
		}
		if err := visit(batch); err != nil {
			return nil, err
		}
	}
	r.bounds = RetentionBounds{}
	for _, stream := range streams {
		if r.bounds[stream.volume.ID] = stream.lastRetainedID; stream.volume.failure.Load() == nil {
			err = cmp.Or(err, stream.err)
		}
	}
	return describeUnsearched(volumes), cmp.Or(context.Cause(ctx), err)
}

func (s *writeStream) readPages(ctx context.Context, admin *operator.Client) error {
	state, err := s.volume.getIndexState(ctx)
	if err != nil {
		return err
	}
	s.lastRetainedID = state.LastRetainedTransactionId
	for lastID := protocol.TransactionID(0); ; {
		page, err := s.volume.listReplicas(ctx, lastID)
		if err != nil || len(page.RetainedSizes) == 0 {
			return err
		}
		writes, err := s.describeReplicas(ctx, admin, page.RetainedSizes)
		if err != nil {
			return err
		}
		lastID = writes[len(writes)-1].TransactionID
		select {
		case s.pages <- writes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *writeStream) describeReplicas(
	ctx context.Context, admin *operator.Client, sizes map[protocol.TransactionID]uint32,
) ([]RetainedWrite, error) {
	ids := slices.Sorted(maps.Keys(sizes))
	replicas, err := s.volume.describeReplicas(ctx, admin, ids)
	if err != nil {
		return nil, err
	}
	writes := make([]RetainedWrite, len(ids))
	for index, id := range ids {
		replica, hasFooter := replicas[id]
		writes[index] = RetainedWrite{
			TransactionID: id, Size: sizes[id], Checksum: replica.checksum, Owner: replica.GetOwner(),
			VolumeIDs: []protocol.VolumeID{s.volume.ID}, HasUnreferencedReplica: hasFooter && replica.isUnreferenced(),
			Fragment: replica.GetOwner().GetFragment(),
		}
	}
	return writes, nil
}

// mergePages returns the next writes for which every stream has delivered its replica, or nothing after the last.
func mergePages(streams []*writeStream) (merged []RetainedWrite) {
	lastID := protocol.TransactionID(math.MaxUint64)
	for _, stream := range streams {
		if len(stream.pending) == 0 {
			stream.pending = <-stream.pages
		}
		if count := len(stream.pending); count > 0 {
			lastID = min(lastID, stream.pending[count-1].TransactionID)
		}
	}
	var replicas []RetainedWrite
	for _, stream := range streams {
		for len(stream.pending) > 0 && stream.pending[0].TransactionID <= lastID {
			replicas, stream.pending = append(replicas, stream.pending[0]), stream.pending[1:]
		}
	}
	slices.SortFunc(replicas, func(a, b RetainedWrite) int { return cmp.Compare(a.TransactionID, b.TransactionID) })
	// The writes from firstIndex on have the ID of the current replica.
	firstIndex := 0
	for _, replica := range replicas {
		if firstIndex < len(merged) && merged[firstIndex].TransactionID != replica.TransactionID {
			firstIndex = len(merged)
		}
		index := slices.IndexFunc(merged[firstIndex:], replica.isSameWrite)
		if index < 0 {
			merged = append(merged, replica)
			continue
		}
		write := &merged[firstIndex+index]
		write.Owner, write.VolumeIDs = cmp.Or(write.Owner, replica.Owner), append(write.VolumeIDs, replica.VolumeIDs...)
		write.Checksum, write.Fragment = cmp.Or(write.Checksum, replica.Checksum), write.Owner.GetFragment()
		write.HasUnreferencedReplica = write.HasUnreferencedReplica || replica.HasUnreferencedReplica
	}
	return merged
}

// isSameWrite compares what is known of two writes with one transaction ID. Metadata that was restored or rolled back
// can issue the IDs again that a volume holds while it is down.
func (w RetainedWrite) isSameWrite(other RetainedWrite) bool {
	return w.Size == other.Size && (w.Owner == nil || other.Owner == nil || w.Owner.EqualVT(other.Owner)) &&
		(w.Checksum == 0 || other.Checksum == 0 || w.Checksum == other.Checksum)
}

// ReadReplica returns the verified content of the first of replicas that is intact.
func (r *ReplicaReader) ReadReplica(ctx context.Context, replicas ...*protocol.Replica) ([]byte, error) {
	var failures error
	for _, replica := range replicas {
		content, table, err := r.readStoredBytes(ctx, replica, false)
		if err == nil {
			content, err = r.decryptChunk(ctx, content, table)
		}
		if err == nil {
			return content, nil
		}
		failures = errors.Join(failures, describeReadFailure(replica, err))
	}
	return nil, failures
}

// describeReadFailure returns nil if cause is nil.
func describeReadFailure(replica *protocol.Replica, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("read replica %s on volume %d: %w",
		protocol.FormatTransactionID(replica.TransactionId), replica.VolumeId, cause)
}

// readStoredBytes returns a payload that its own footer verifies, and the table of that footer.
func (r *ReplicaReader) readStoredBytes(
	ctx context.Context, replica *protocol.Replica, isFragment bool,
) ([]byte, protocol.BlockChecksums, error) {
	volume, err := r.getVolume(ctx, replica.VolumeId)
	if err != nil {
		return nil, nil, err
	}
	if failure := volume.failure.Load(); failure != nil {
		return nil, nil, *failure
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &protocol.ReadRequest{
		ClusterId: volume.clusterID, VolumeId: volume.ID, TransactionId: replica.TransactionId, AcceptsFragment: isFragment,
	}
	response, payload, err := protocol.MethodRead.CallWithPayload(callContext, volume.peer, request, nil)
	if err != nil {
		if callContext.Err() != nil && ctx.Err() == nil {
			volume.failure.Store(new(fmt.Errorf("volume %s gave no answer within %v", volume.Name, callTimeout)))
		}
		return nil, nil, err
	}
	defer payload.Release()
	// The volume has verified the block checksums against the record's footer.
	table := protocol.BlockChecksums(response.BlockChecksums)
	if err := protocol.VerifyBlocks(protocol.ComputeCRC32C(table), table, 0, payload.Bytes()); err != nil {
		return nil, nil, err
	}
	return slices.Clone(payload.Bytes()), table, nil
}

// decryptChunk decrypts content in place if table, that of its chunk, has a seal.
func (r *ReplicaReader) decryptChunk(
	ctx context.Context,
	content []byte,
	table protocol.BlockChecksums,
) ([]byte, error) {
	seal := table.GetSeal(len(content))
	switch key, err := r.keys.FindKey(ctx, seal.GetHeader()); {
	case err != nil:
		return nil, err
	case key == nil:
		return content, nil
	default:
		return content, key.Decrypt(seal.GetHeader(), len(content), seal, 0, content)
	}
}
