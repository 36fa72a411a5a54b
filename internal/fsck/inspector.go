package fsck

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	lookupConcurrency = 32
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
	i := &inspector{volumeSet: volumeSet{admin: admin}, isDeep: true}
	reports, err := i.inspectKeys(ctx, bucket, []string{key}, maxConfirmations)
	if err != nil {
		return nil, err
	}
	if reports[0] == nil {
		return nil, protocol.Errorf(protocol.Code_KEY_NOT_FOUND, "object %q does not exist", bucket+"/"+key)
	}
	return reports[0], nil
}

// inspectKeys returns one report per key, which is nil if the key does not exist.
//
// A replica may be freed as soon as an overwrite, a delete or a move drops its name. Names are never reused, so a
// finding is real if the row still has the same names after the check. Otherwise the key is inspected again.
func (i *inspector) inspectKeys(ctx context.Context, bucket string, keys []string, remainingAttempts int) ([]*ObjectReport, error) {
	reports, err := i.lookUpKeys(ctx, bucket, keys)
	if err != nil {
		return nil, err
	}
	existing := removeAbsent(reports)
	i.checkReplicas(ctx, existing)
	var suspectKeys []string
	for _, report := range existing {
		if !report.IsHealthy {
			suspectKeys = append(suspectKeys, report.Key)
		}
	}
	laterReports, err := i.lookUpKeys(ctx, bucket, suspectKeys)
	if err != nil {
		return nil, err
	}
	for suspectIndex, later := range laterReports {
		index := slices.Index(keys, suspectKeys[suspectIndex])
		if later == nil {
			reports[index] = nil
		} else if remainingAttempts > 0 && !reports[index].hasSameReplicas(later) {
			repeated, err := i.inspectKeys(ctx, bucket, keys[index:index+1], remainingAttempts-1)
			if err != nil {
				return nil, err
			}
			reports[index] = repeated[0]
		}
	}
	return reports, nil
}

func (i *inspector) lookUpKeys(ctx context.Context, bucket string, keys []string) ([]*ObjectReport, error) {
	reports := make([]*ObjectReport, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for index, key := range keys {
		group.Go(func() (err error) {
			reports[index], err = i.lookUpKey(ctx, bucket, key)
			return err
		})
	}
	return reports, group.Wait()
}

// lookUpKey returns a report without health, or nil if the key does not exist.
func (i *inspector) lookUpKey(ctx context.Context, bucket, key string) (*ObjectReport, error) {
	response, err := callCoordinator(ctx, i.admin, protocol.MethodLookup, &protocol.LookupRequest{Bucket: bucket, Key: key})
	if code := protocol.GetCode(err); code == protocol.Code_KEY_NOT_FOUND || code == protocol.Code_BUCKET_NOT_FOUND {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	object := response.Object
	report := &ObjectReport{
		Bucket: bucket, Key: key, Size: object.Size, ETag: protocol.FormatETag(object.Digests.GetMd5(), object.PartCount),
		Modified: time.UnixMilli(object.ModifiedUnixMs).UTC(), Headers: map[string]string{}, Chunks: make([]ChunkReport, len(response.Chunks)),
	}
	for _, header := range object.Headers {
		report.Headers[header.Name] = header.Value
	}
	for index, chunk := range response.Chunks {
		owner := &protocol.Owner{
			Bucket: bucket, Key: key, UploadId: chunk.Owner.GetUploadId(), PartId: chunk.Owner.GetPartId(), ChunkIndex: chunk.Owner.GetChunkIndex(),
		}
		report.Chunks[index].Size = chunk.Size
		for _, replica := range chunk.Replicas {
			volume, err := i.getVolume(ctx, replica.VolumeId)
			if err != nil {
				return nil, err
			}
			report.Chunks[index].Replicas = append(report.Chunks[index].Replicas, &ReplicaReport{
				VolumeID: volume.ID, VolumeName: volume.Name, Address: volume.Address, FailureDomain: volume.FailureDomain,
				Transaction: protocol.FormatTransactionID(replica.TransactionId),
				volume:      volume, name: &protocol.OwnedReplica{TransactionId: replica.TransactionId, Owner: owner}, size: chunk.Size,
			})
		}
	}
	return report, nil
}

// checkReplicas sets the health of reports and of their replicas.
func (i *inspector) checkReplicas(ctx context.Context, reports []*ObjectReport) {
	var group sync.WaitGroup
	for _, replicas := range groupReplicasByVolume(reports) {
		group.Go(func() {
			for len(replicas) > 0 {
				replicas = replicas[i.checkFirstBatch(ctx, replicas):]
			}
		})
	}
	group.Wait()
	for _, report := range reports {
		report.IsHealthy = !slices.ContainsFunc(report.Chunks, func(chunk ChunkReport) bool { return chunk.countIntactVolumes() < protocol.ReplicaCount })
	}
}

// checkFirstBatch sets the health of a prefix of replicas, which are on one volume, and returns its length.
func (i *inspector) checkFirstBatch(ctx context.Context, replicas []*ReplicaReport) int {
	var transactionIDs []protocol.TransactionID
	payloadBytes := 0
	for _, replica := range replicas {
		transactionIDs = append(transactionIDs, replica.name.TransactionId)
		if payloadBytes += int(replica.size); len(transactionIDs) == maxBatchReplicas || i.isDeep && payloadBytes >= maxBatchBytes {
			break
		}
	}
	isDamaged, err := replicas[0].volume.findDamaged(ctx, transactionIDs, i.isDeep)
	for index, id := range transactionIDs {
		switch {
		case err != nil:
			replicas[index].Health = HealthUnreachable
		case isDamaged[id]:
			replicas[index].Health = HealthDamaged
		default:
			replicas[index].Health = HealthOK
		}
	}
	return len(transactionIDs)
}
