package cluster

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
	// minAuditInterval lets one audit, which scans all metadata, cover the losses found in that time.
	minAuditInterval = time.Minute
)

// MaintainRegistration registers at the start, when the epoch is stale and to request an audit (R12). Heartbeat replies
// pace it, so hundreds of volumes do not poll a cluster that has no leader. An error is permanent.
func (m *Member) MaintainRegistration(ctx context.Context, store Store) error {
	m.store = store
	m.retention.bound(store)
	var lastAuditTime time.Time
	var location locationUpdate
	var hasRetained bool
	for mustRegister := true; ; {
		var exchange heartbeatExchange
		select {
		case exchange = <-m.heartbeatExchanges:
		case <-ctx.Done():
			return nil
		}
		logged := exchange.response.GetVolume()
		if m.isRemoved(logged) {
			if err := m.confirmRemoval(ctx, logged); err != nil {
				return err
			}
			continue
		}
		if m.isReverted(exchange) {
			m.config.Logger.Error("the volume has been reverted to an earlier state while it was running")
			store.RequestAudit()
			mustRegister = true
		}
		isAuditDue := store.GetPosition().UnauditedLossCount > 0 && time.Since(lastAuditTime) >= minAuditInterval
		isLocationDue := m.location != nil && location.isDue(m.status.Load(), logged)
		if current := m.status.Load(); exchange.isFromLeader && exchange.heartbeat.VolumeId == current.VolumeID {
			// Metadata that was rolled back can give the volume's ID, and by chance its epoch, to another disk.
			mustRegister = mustRegister || logged != nil && logged.State != protocol.VolumeState_VOLUME_REMOVED &&
				!bytes.Equal(logged.DiskId, current.DiskID[:])
		}
		// A registration would bring a lost volume back into service.
		if (mustRegister || isAuditDue || isLocationDue || m.hasStaleEpoch(exchange)) && !m.disk.IsDiskHung() {
			isRegistered, err := m.register(ctx, logged)
			if err != nil {
				return err
			}
			// A dismissed volume learns that from one registration, and joins with the next.
			isDismissed := m.status.Load().markState == protocol.MarkState_MARK_DISMISSED
			if mustRegister = !isRegistered || isDismissed; mustRegister {
				continue
			}
		}
		next := *m.status.Load()
		if next.needsAudit {
			lastAuditTime = time.Now()
			if next.needsAudit = logged.GetEpoch() != next.Epoch || logged.NeedsAudit; !next.needsAudit {
				m.config.Logger.Info("audit finished", "epoch", next.Epoch)
			}
		}
		if !m.disk.HasUnlinkedFiles() {
			m.retention.restoreFiles() // Without an identity, the volume would retain everything.
		}
		m.restoreIdentity(next.identity, &hasRetained)
		m.format.adoptClusterVersion(&next, exchange.response.GetView())
		m.marks.file.usesSlots.Store(next.clusterVersion >= protocol.ClusterVersion3)
		// Sync can fail only temporarily, on a full disk. Any other failure stops the store.
		next.isEpochDurable = next.isEpochDurable || store.Sync(ctx) == nil
		m.setStatus(next)
	}
}

// register makes one attempt to obtain a new epoch. logged is what a coordinator has under the volume's ID, or nil.
func (m *Member) register(ctx context.Context, logged *protocol.Volume) (isRegistered bool, err error) {
	// Voting stops before the position is read, because a later vote could commit and make this disk look old.
	next := *m.status.Load()
	next.isEpochDurable = false
	m.setStatus(next)
	store := m.store
	// Epochs do not order two directories that have both served as this volume, and deletions may have gone to the other.
	isDisplaced := next.Epoch != 0 && logged.GetEpoch() > next.Epoch && bytes.Equal(logged.DiskId, next.DiskID[:]) &&
		logged.Address != m.config.AdvertiseAddress
	if isDisplaced && store.GetPosition().UnauditedLossCount == 0 {
		store.RequestAudit()
	}
	position := store.GetPosition()
	var lastID protocol.TransactionID
	isDismissed := next.markState == protocol.MarkState_MARK_DISMISSED
	isMoving := next.registersAsMoving()
	if isMoving {
		lastID = m.retention.findLastTransactionID(store)
	}
	if next.isUnlisted {
		if err := m.retention.retainReplicas(m.store, lastID); err != nil {
			return false, err
		}
	}
	if isDismissed {
		if err := m.forgetHistory(ctx, lastID); err != nil {
			m.config.Logger.Warn("dismissal was not recorded", "error", err)
			return false, nil
		}
	}

	callContext, cancel := context.WithTimeout(ctx, CoordinatorCallTimeout)
	defer cancel()
	response, err := routing.CallLeader(callContext, m.router, protocol.MethodRegister, &protocol.RegisterVolume{
		ClusterId: next.ClusterID, DiskId: next.DiskID[:], Address: m.config.AdvertiseAddress,
		Name: m.config.Name, FailureDomain: m.config.FailureDomain, Weight: 1,
		StoredEpoch: position.Epoch, LogPosition: position.Sequence, RequestsAudit: position.UnauditedLossCount > 0,
		IsMoving: isMoving, LastTransactionId: lastID,
		SupportedVersion: protocol.SupportedClusterVersion, ProcessId: m.processID, Location: m.location,
		RootKeyHash: m.getRequiredRootKey(), RequiresCellList: isMoving && m.membership.get().GetHasCellList(),
	})
	// Another ID is the result of an earlier attempt, which ended before it had stored that ID.
	if !isMoving && next.VolumeID != 0 && !bytes.Equal(logged.GetDiskId(), next.DiskID[:]) &&
		(protocol.GetCode(err) == protocol.Code_VOLUME_NOT_FOUND ||
			response.GetClusterId() == next.ClusterID && response.Volume.GetVolumeId() != next.VolumeID) {
		m.config.Logger.Error("the metadata lacks this volume, so it joins again and retains its replicas")
		next.isUnlisted = true
		m.setStatus(next)
		return false, nil
	}
	switch protocol.GetCode(err) {
	case protocol.Code_OK:
	case protocol.Code_WRONG_CLUSTER:
		return false, fmt.Errorf("data directory %s belongs to another cluster "+
			"(after a restore, set --move-to-cluster to the new ID): %w", m.config.Directory.Path, err)
	case protocol.Code_INVALID_ARGUMENT, protocol.Code_VOLUME_NOT_FOUND, protocol.Code_WRONG_VOLUME,
		protocol.Code_UNSUPPORTED_VERSION:
		return false, fmt.Errorf("cluster refused the volume in %s: %w", m.config.Directory.Path, err)
	default:
		if time.Since(m.registrationFailureTime) >= failureLogInterval {
			m.registrationFailureTime = time.Now()
			m.config.Logger.Warn("registration failed", "error", err)
		}
		return false, nil
	}
	if lost := m.config.LostRootKey; lost != 0 {
		if err := m.format.replaceRootKeyHash(ctx, lost, 0); err != nil {
			return false, err
		}
	}
	// Retention is durable before the identity changes, and so before the new cluster can free anything.
	if next.isMoving() {
		if err := m.retention.retainReplicas(m.store, lastID); err != nil {
			return false, err
		}
		next.hasMoved = true
	}
	assigned := identity{DiskID: next.DiskID, ClusterID: response.ClusterId, VolumeID: response.Volume.GetVolumeId()}
	if next.isUnlisted {
		next.VolumeID, next.isUnlisted, next.hasMoved = 0, false, true
	}
	if err := m.adoptIdentity(next.identity, assigned); err != nil {
		return false, err
	}
	next.identity, next.Epoch, next.needsAudit = assigned, response.Volume.GetEpoch(), response.Volume.GetNeedsAudit()
	next.markState, next.firstEpoch = response.Volume.GetMarkState(), cmp.Or(next.firstEpoch, next.Epoch)
	if next.needsAudit {
		m.Sweep.record(ctx)
	}
	store.StartEpoch(next.Epoch, position)
	m.setStatus(next)
	m.config.Logger.Info("volume registered", "volume", next.VolumeID, "epoch", next.Epoch,
		"log_position", position.Sequence, "needs_audit", next.needsAudit)
	return true, nil
}

func (m *Member) adoptIdentity(stored, assigned identity) error {
	switch {
	case stored.VolumeID == 0:
		return identityFile.Write(m.config.Directory, m.newStoredIdentity(assigned))
	case stored != assigned:
		return fmt.Errorf("data directory %s belongs to volume %d of cluster %016x, "+
			"but was registered as volume %d of cluster %016x",
			m.config.Directory.Path, stored.VolumeID, stored.ClusterID, assigned.VolumeID, assigned.ClusterID)
	}
	return nil
}

// forgetHistory lets a dismissed volume follow metadata that lacks what the volume has seen. That metadata calls the
// newer replicas dead, so all replicas are retained first, as in a move to a restored cluster.
func (m *Member) forgetHistory(ctx context.Context, lastID protocol.TransactionID) error {
	if err := m.retention.retainReplicas(m.store, lastID); err != nil {
		return err
	}
	if err := m.deletions.reset(ctx); err != nil {
		return err
	}
	if err := m.membership.replace(ctx, &protocol.Membership{}); err != nil {
		return err
	}
	return m.marks.reset(ctx)
}
