package fsck

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// A batch of replicas is checked by one call.
	maxBatchReplicas = 1000
	maxBatchBytes    = 32 << 20
	// maxConfirmations bounds the inspections of a key of which every new version is unhealthy.
	maxConfirmations = 20
)

// inspector compares the metadata of keys with what their volumes hold.
type inspector struct {
	volumeSet
	isDeep bool
}

// InspectObject reads and verifies every replica of a key's current version.
func InspectObject(ctx context.Context, admin *operator.Client, bucket, key string) (*ObjectReport, error) {
	return InspectVersion(ctx, admin, bucket, key, "")
}

// InspectVersion is InspectObject for the version with versionID. An empty one selects the current version.
func InspectVersion(ctx context.Context, admin *operator.Client, bucket, key, versionID string) (*ObjectReport, error) {
	i := &inspector{volumeSet: volumeSet{admin: admin}, isDeep: true}
	owner := &protocol.Owner{Bucket: bucket, Key: key, VersionId: versionID}
	// If the version is deleted during its inspection, another may have become current.
	for {
		entries, err := i.getEntries(ctx, []*protocol.Owner{owner})
		if err != nil {
			return nil, err
		}
		if entries[0].Object == nil {
			return nil, newNotFoundError(ctx, admin, owner)
		}
		reports, err := i.inspectEntries(ctx, entries, maxConfirmations)
		if err != nil {
			return nil, err
		}
		if len(reports) > 0 {
			reports[0].addDescription()
			return reports[0], nil
		}
	}
}

// newNotFoundError tells an absent bucket from an absent key, which the inventory does not.
func newNotFoundError(ctx context.Context, admin *operator.Client, owner *protocol.Owner) error {
	query := &protocol.Query{
		SupportedVersion: protocol.SupportedClusterVersion, AcceptsUndelivered: true,
		Operation: &protocol.Query_GetBucket{GetBucket: &protocol.GetBucket{Bucket: owner.Bucket}},
	}
	_, err := callCoordinator(ctx, admin, protocol.MethodQuery, query)
	if protocol.GetCode(err) == protocol.Code_BUCKET_NOT_FOUND {
		return err
	}
	path := owner.Bucket + "/" + owner.Key
	if owner.VersionId != "" {
		return protocol.Errorf(protocol.Code_KEY_NOT_FOUND,
			"version %s of object %q does not exist or is a delete marker", owner.VersionId, path)
	}
	return protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "object %q does not exist", path)
}

// inspectEntries returns a report for each of entries that still exists, in any order.
//
// A replica may be freed as soon as an overwrite, a delete or a move drops its name. Names are never reused, so a
// finding is real if the row still has the same names after the check. Otherwise the entry is inspected again.
func (i *inspector) inspectEntries(
	ctx context.Context, entries []*protocol.InventoryEntry, remainingAttempts int,
) ([]*ObjectReport, error) {
	reports, err := i.newReports(ctx, entries)
	if err != nil || len(reports) == 0 {
		return nil, err
	}
	i.checkReplicas(ctx, reports)
	var confirmed, suspects []*ObjectReport
	var suspectOwners []*protocol.Owner
	for _, report := range reports {
		if i.checkDomains(report); report.IsHealthy || remainingAttempts == 0 {
			confirmed = append(confirmed, report)
		} else {
			suspects, suspectOwners = append(suspects, report), append(suspectOwners, makeSelector(report.entry))
		}
	}
	laterEntries, err := i.getEntries(ctx, suspectOwners)
	if err != nil {
		return nil, err
	}
	var changed []*protocol.InventoryEntry
	for index, later := range laterEntries {
		if slices.EqualFunc(listEntryChunks(suspects[index].entry), listEntryChunks(later), (*protocol.Chunk).EqualVT) {
			confirmed = append(confirmed, suspects[index])
		} else {
			changed = append(changed, later)
		}
	}
	repeated, err := i.inspectEntries(ctx, changed, remainingAttempts-1)
	return append(confirmed, repeated...), err
}

// listEntryChunks returns the chunks of entry, followed by any completion record.
func listEntryChunks(entry *protocol.InventoryEntry) []*protocol.Chunk {
	if entry.CompletionRecord == nil {
		return entry.Chunks
	}
	return append(slices.Clip(entry.Chunks), entry.CompletionRecord)
}

// newReports returns reports without health for those of entries that exist.
func (i *inspector) newReports(ctx context.Context, entries []*protocol.InventoryEntry) ([]*ObjectReport, error) {
	reports := make([]*ObjectReport, 0, len(entries))
	for _, entry := range entries {
		if entry.Object == nil && len(entry.Chunks) == 0 {
			continue
		}
		report := &ObjectReport{entry: entry, Chunks: make([]ChunkReport, 0, len(entry.Chunks))}
		for _, chunk := range listEntryChunks(entry) {
			replicas, err := i.newReplicaReports(ctx, entry.Owner, chunk, chunk.Replicas, chunk.EstimateShardBytes())
			if err != nil {
				return nil, err
			}
			described := ChunkReport{Size: chunk.Size, Replicas: replicas, layout: chunk.GetLayout(), chunk: chunk}
			if chunk.Stripe != nil {
				described.Stripe = described.layout.String()
				described.uncheckedFormerReplicas, err = i.newReplicaReports(
					ctx, entry.Owner, chunk, chunk.Stripe.FormerReplicas, chunk.Size)
				if err != nil {
					return nil, err
				}
			}
			if chunk != entry.CompletionRecord {
				report.Chunks = append(report.Chunks, described)
			} else {
				report.CompletionRecord = new(described)
			}
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// newReplicaReports describes names, which have sizeBytes each and store chunk. That belongs to the entry of owner.
func (i *inspector) newReplicaReports(
	ctx context.Context, owner *protocol.Owner, chunk *protocol.Chunk, names []*protocol.Replica, sizeBytes uint32,
) ([]*ReplicaReport, error) {
	if row := chunk.Owner; row != nil {
		owner = &protocol.Owner{
			Bucket: owner.Bucket, Key: owner.Key, UploadId: row.UploadId, PartId: row.PartId, ChunkIndex: row.ChunkIndex,
		}
	}
	reports := make([]*ReplicaReport, len(names))
	for index, replica := range names {
		volume, err := i.getVolume(ctx, replica.VolumeId)
		if err != nil {
			return nil, err
		}
		reports[index] = &ReplicaReport{
			VolumeID: volume.ID, VolumeName: volume.Name, Address: volume.Address, FailureDomain: volume.FailureDomain,
			volume: volume, transactionID: replica.TransactionId, owner: owner, size: sizeBytes,
		}
	}
	return reports, nil
}

// checkReplicas sets the health of reports and of their replicas.
func (i *inspector) checkReplicas(ctx context.Context, reports []*ObjectReport) {
	checkGroups(ctx, groupReplicasByVolume(reports, selectEveryChunk), i.isDeep)
	// An index also calls a replica damaged whose last read failed, so only a new read proves a loss.
	appearsLost := func(chunk ChunkReport) bool { return chunk.getAvailability() == AvailabilityLost }
	checkGroups(ctx, groupReplicasByVolume(reports, appearsLost), true)
	checkFormerReplicas(ctx, reports)
	if i.isDeep {
		verifyStripes(ctx, reports)
	}
	for _, report := range reports {
		report.summarizeHealth(i.isRetaining.Load())
	}
}

func checkGroups(ctx context.Context, replicasByVolume map[*volumeHandle][]*ReplicaReport, verifiesPayload bool) {
	var group sync.WaitGroup
	for _, replicas := range replicasByVolume {
		group.Go(func() {
			for len(replicas) > 0 {
				replicas = replicas[checkFirstBatch(ctx, replicas, verifiesPayload):]
			}
		})
	}
	group.Wait()
}

// checkFirstBatch sets the health of a prefix of replicas, which are on one volume, and returns its length.
func checkFirstBatch(ctx context.Context, replicas []*ReplicaReport, verifiesPayload bool) int {
	var transactionIDs []protocol.TransactionID
	payloadBytes := 0
	for _, replica := range replicas {
		transactionIDs = append(transactionIDs, replica.transactionID)
		payloadBytes += int(replica.size)
		if len(transactionIDs) == maxBatchReplicas || verifiesPayload && payloadBytes >= maxBatchBytes {
			break
		}
	}
	volume := replicas[0].volume
	faults, err := volume.findFaults(ctx, transactionIDs, verifiesPayload)
	for index, id := range transactionIDs {
		switch {
		case volume.isReplaced:
			replicas[index].Health = HealthReplaced
		case err != nil:
			replicas[index].Health = HealthUnreachable
		default:
			replicas[index].Health = cmp.Or(faults[id], HealthOK)
		}
	}
	return len(transactionIDs)
}
