package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// findLostChunk returns the index of a chunk of which every volume has denied an intact copy, or -1.
func (r *ObjectReport) findLostChunk() int {
	return slices.IndexFunc(r.Chunks, func(chunk ChunkReport) bool { return chunk.getAvailability() == AvailabilityLost })
}

// CheckIsLost returns an error unless some of the content is lost, apart from what a volume may retain.
func (r *ObjectReport) CheckIsLost() error {
	if r.findLostChunk() < 0 {
		return fmt.Errorf("the content of version %s is %s, and only a lost version can be discarded",
			r.VersionID, r.Availability)
	}
	return nil
}

// DiscardLostVersion inspects a version in a bucket with Object Lock, and removes it despite its lock if its content is
// lost (R34). admin is the client of the cell that owns the key.
func DiscardLostVersion(ctx context.Context, admin *operator.Client, bucket, key, versionID string) error {
	report, err := InspectVersion(ctx, admin, bucket, key, versionID)
	if err != nil {
		return err
	}
	if err := report.CheckIsLost(); err != nil {
		return err
	}
	chunk := report.Chunks[report.findLostChunk()]
	// Apply accepts only logged evidence.
	for _, replica := range chunk.Replicas {
		if replica.Health != HealthDamaged {
			continue
		}
		damage := &protocol.MarkDamaged{
			VolumeId: replica.VolumeID,
			Replicas: []*protocol.OwnedReplica{{TransactionId: replica.transactionID, Owner: replica.owner}},
		}
		if _, err := routing.CallLeader(ctx, admin.Router, protocol.MethodReportDamage, damage); err != nil {
			return err
		}
	}
	discard := &protocol.LockOperation_DiscardLostVersion{DiscardLostVersion: &protocol.DiscardLostVersion{
		Bucket: bucket, Key: key, VersionId: versionID,
		PartId: chunk.chunk.Owner.GetPartId(), ChunkIndex: chunk.chunk.Owner.GetChunkIndex(),
	}}
	_, err = routing.CallLeader(ctx, admin.Router, protocol.MethodRunLockOperation,
		&protocol.LockOperation{Operation: discard})
	return err
}
