package volume

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

const (
	coordinatorCallTimeout = 10 * time.Second
	// minAuditInterval lets one audit, which scans all metadata, cover the losses found in that time.
	minAuditInterval = time.Minute
)

// maintainRegistration registers at the start, when the epoch is stale and to request an audit (R12). Heartbeat replies
// pace it, so hundreds of volumes do not poll a cluster that has no leader. An error is permanent.
func (v *volume) maintainRegistration(ctx context.Context) error {
	store := v.store.Load()
	v.boundRetention()
	var lastAuditTime time.Time
	var location locationUpdate
	var hasRetained bool
	for mustRegister := true; ; {
		var exchange heartbeatExchange
		select {
		case exchange = <-v.heartbeatExchanges:
		case <-ctx.Done():
			return nil
		}
		logged := exchange.response.GetVolume()
		if v.isRemoved(logged) {
			if err := v.confirmRemoval(ctx, logged); err != nil {
				return err
			}
			continue
		}
		if v.isReverted(exchange) {
			v.logger.Error("the volume has been reverted to an earlier state while it was running")
			store.RequestAudit()
			mustRegister = true
		}
		isAuditDue := store.GetPosition().UnauditedLossCount > 0 && time.Since(lastAuditTime) >= minAuditInterval
		isLocationDue := v.location != nil && location.isDue(v.status.Load(), logged)
		if current := v.status.Load(); exchange.isFromLeader && exchange.heartbeat.VolumeId == current.VolumeID {
			// Metadata that was rolled back can give the volume's ID, and by chance its epoch, to another disk.
			mustRegister = mustRegister || logged != nil && logged.State != protocol.VolumeState_VOLUME_REMOVED &&
				!bytes.Equal(logged.DiskId, current.DiskID[:])
		}
		// A registration would bring a lost volume back into service.
		if (mustRegister || isAuditDue || isLocationDue || v.hasStaleEpoch(exchange)) && !v.isDiskHung() {
			isRegistered, err := v.register(ctx, logged)
			if err != nil {
				return err
			}
			// A dismissed volume learns that from one registration, and joins with the next.
			isDismissed := v.status.Load().markState == protocol.MarkState_MARK_DISMISSED
			if mustRegister = !isRegistered || isDismissed; mustRegister {
				continue
			}
		}
		next := *v.status.Load()
		if next.needsAudit {
			lastAuditTime = time.Now()
			if next.needsAudit = logged.GetEpoch() != next.epoch || logged.NeedsAudit; !next.needsAudit {
				v.logger.Info("audit finished", "epoch", next.epoch)
			}
		}
		v.restoreRetention() // Without an identity, the volume would retain everything.
		v.restoreIdentity(next.identity, &hasRetained)
		v.adoptClusterVersion(&next, exchange.response.GetView())
		// Sync can fail only temporarily, on a full disk. Any other failure stops the store.
		next.isEpochDurable = next.isEpochDurable || store.Sync(ctx) == nil
		v.setStatus(next)
	}
}

// register makes one attempt to obtain a new epoch. logged is what a coordinator has under the volume's ID, or nil.
func (v *volume) register(ctx context.Context, logged *protocol.Volume) (isRegistered bool, err error) {
	// Voting stops before the position is read, because a later vote could commit and make this disk look old.
	next := *v.status.Load()
	next.isEpochDurable = false
	v.setStatus(next)
	store := v.store.Load()
	// Epochs do not order two directories that have both served as this volume, and deletions may have gone to the other.
	isDisplaced := next.epoch != 0 && logged.GetEpoch() > next.epoch && bytes.Equal(logged.DiskId, next.DiskID[:]) &&
		logged.Address != v.config.AdvertiseAddress
	if isDisplaced && store.GetPosition().UnauditedLossCount == 0 {
		store.RequestAudit()
	}
	position := store.GetPosition()
	var lastID protocol.TransactionID
	isDismissed := next.markState == protocol.MarkState_MARK_DISMISSED
	isMoving := next.registersAsMoving()
	if isMoving {
		lastID = v.findLastTransactionID()
	}
	if next.isUnlisted {
		if err := v.retainReplicas(lastID); err != nil {
			return false, err
		}
	}
	if isDismissed {
		if err := v.forgetHistory(ctx, lastID); err != nil {
			v.logger.Warn("dismissal was not recorded", "error", err)
			return false, nil
		}
	}

	callContext, cancel := context.WithTimeout(ctx, coordinatorCallTimeout)
	defer cancel()
	response, err := routing.CallLeader(callContext, v.router, protocol.MethodRegister, &protocol.RegisterVolume{
		ClusterId: next.ClusterID, DiskId: next.DiskID[:], Address: v.config.AdvertiseAddress,
		Name: v.config.Name, FailureDomain: v.config.FailureDomain, Weight: 1,
		StoredEpoch: position.Epoch, LogPosition: position.Sequence, RequestsAudit: position.UnauditedLossCount > 0,
		IsMoving: isMoving, LastTransactionId: lastID,
		SupportedVersion: protocol.SupportedClusterVersion, ProcessId: v.processID, Location: v.location,
		RootKeyHash: v.getRequiredRootKey(),
	})
	// Another ID is the result of an earlier attempt, which ended before it had stored that ID.
	if !isMoving && next.VolumeID != 0 && !bytes.Equal(logged.GetDiskId(), next.DiskID[:]) &&
		(protocol.GetCode(err) == protocol.Code_VOLUME_NOT_FOUND ||
			response.GetClusterId() == next.ClusterID && response.Volume.GetVolumeId() != next.VolumeID) {
		v.logger.Error("the metadata lacks this volume, so it joins again and retains its replicas")
		next.isUnlisted = true
		v.setStatus(next)
		return false, nil
	}
	switch protocol.GetCode(err) {
	case protocol.Code_OK:
	case protocol.Code_WRONG_CLUSTER:
		return false, fmt.Errorf("data directory %s belongs to another cluster "+
			"(after a restore, set --move-to-cluster to the new ID): %w", v.config.DataDirectory, err)
	case protocol.Code_INVALID_ARGUMENT, protocol.Code_VOLUME_NOT_FOUND, protocol.Code_WRONG_VOLUME,
		protocol.Code_UNSUPPORTED_VERSION:
		return false, fmt.Errorf("cluster refused the volume in %s: %w", v.config.DataDirectory, err)
	default:
		if time.Since(v.registrationFailureTime) >= failureLogInterval {
			v.registrationFailureTime = time.Now()
			v.logger.Warn("registration failed", "error", err)
		}
		return false, nil
	}
	if lost := v.config.LostRootKey; lost != 0 {
		if err := v.replaceRootKeyHash(ctx, lost, 0); err != nil {
			return false, err
		}
	}
	// Retention is durable before the identity changes, and so before the new cluster can free anything.
	if next.isMoving() {
		if err := v.retainReplicas(lastID); err != nil {
			return false, err
		}
		next.hasMoved = true
	}
	assigned := identity{DiskID: next.DiskID, ClusterID: response.ClusterId, VolumeID: response.Volume.GetVolumeId()}
	if next.isUnlisted {
		next.VolumeID, next.isUnlisted, next.hasMoved = 0, false, true
	}
	if err := v.adoptIdentity(next.identity, assigned); err != nil {
		return false, err
	}
	next.identity, next.epoch, next.needsAudit = assigned, response.Volume.GetEpoch(), response.Volume.GetNeedsAudit()
	next.markState, next.firstEpoch = response.Volume.GetMarkState(), cmp.Or(next.firstEpoch, next.epoch)
	if next.needsAudit {
		v.requestSweep(ctx)
	}
	store.StartEpoch(next.epoch, position)
	v.setStatus(next)
	v.logger.Info("volume registered", "volume", next.VolumeID, "epoch", next.epoch, "log_position", position.Sequence,
		"needs_audit", next.needsAudit)
	return true, nil
}

func (v *volume) adoptIdentity(stored, assigned identity) error {
	switch {
	case stored.VolumeID == 0:
		return identityFile.write(v.config.FS, v.config.DataDirectory, v.newStoredIdentity(assigned))
	case stored != assigned:
		return fmt.Errorf("data directory %s belongs to volume %d of cluster %016x, "+
			"but was registered as volume %d of cluster %016x",
			v.config.DataDirectory, stored.VolumeID, stored.ClusterID, assigned.VolumeID, assigned.ClusterID)
	}
	return nil
}
