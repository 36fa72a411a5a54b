package fsck

import (
	"context"
	"slices"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

// storedReplica is a replica with its footer and its resolution.
type storedReplica struct {
	*protocol.OwnedReplica
	// checksum is 0 if the volume's release does not report it.
	checksum   uint32
	resolution protocol.Resolution
}

// isUnreferenced reports whether no owner row names the replica. A deletion queue does not count: restored metadata
// can hold a deletion that the lost history never made.
func (r storedReplica) isUnreferenced() bool {
	return r.resolution != protocol.Resolution_RESOLUTION_LIVE
}

// replicaPage is a page of a volume's index, with those of its replicas that no owner row names.
type replicaPage struct {
	*protocol.ListReplicasResponse
	retained []storedReplica
	// orphans are dead and not retained.
	orphans []*protocol.OwnedReplica
	// unreadableIDs are the retained replicas whose footer the disk failed to read. They may be intact.
	unreadableIDs []protocol.TransactionID
}

// scanReplicas calls visit with each page of the volume's replicas. It does not resolve the replicas of namedWrites
// unless they are retained, because a lost history can have given their IDs to other writes.
func (v *volumeHandle) scanReplicas(
	ctx context.Context, admin *operator.Client, namedWrites writeSet, visit func(*replicaPage) error,
) error {
	for lastID := protocol.TransactionID(0); ; {
		listed, err := v.listReplicas(ctx, lastID)
		if err != nil || len(listed.TransactionIds) == 0 {
			return err
		}
		page := &replicaPage{ListReplicasResponse: listed}
		ids := slices.DeleteFunc(slices.Clone(listed.TransactionIds), func(id protocol.TransactionID) bool {
			return id > listed.LastRetainedTransactionId && namedWrites.contains(id)
		})
		if err := v.classifyReplicas(ctx, admin, page, ids); err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		lastID = listed.TransactionIds[len(listed.TransactionIds)-1]
	}
}

// classifyReplicas adds the replicas with ids to the lists of page.
func (v *volumeHandle) classifyReplicas(
	ctx context.Context, admin *operator.Client, page *replicaPage, ids []protocol.TransactionID,
) error {
	replicas, err := v.describeReplicas(ctx, admin, ids)
	if err != nil {
		return err
	}
	var ownerlessIDs []protocol.TransactionID
	for _, id := range ids {
		replica, hasFooter := replicas[id]
		switch isRetained := id <= page.LastRetainedTransactionId; {
		case isRetained && !hasFooter:
			ownerlessIDs = append(ownerlessIDs, id)
		case isRetained && replica.isUnreferenced():
			page.retained = append(page.retained, replica)
		case replica.resolution == protocol.Resolution_RESOLUTION_DEAD:
			page.orphans = append(page.orphans, replica.OwnedReplica)
		}
	}
	if len(ownerlessIDs) == 0 {
		return nil
	}
	faults, err := v.findFaults(ctx, ownerlessIDs, true)
	isLost := func(id protocol.TransactionID) bool { return faults[id] == HealthDamaged }
	if page.unreadableIDs = slices.DeleteFunc(ownerlessIDs, isLost); len(page.unreadableIDs) > 0 {
		v.hasUnreadableFooter.Store(true)
	}
	return err
}

// describeReplicas omits the replicas that are gone or whose footer is unreadable.
func (v *volumeHandle) describeReplicas(
	ctx context.Context, admin *operator.Client, ids []protocol.TransactionID,
) (map[protocol.TransactionID]storedReplica, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	footers, err := callVolume(ctx, v, protocol.MethodReadOwners,
		&protocol.ReadOwnersRequest{ClusterId: v.clusterID, VolumeId: v.ID, TransactionIds: ids})
	if err != nil || len(footers.Replicas) == 0 {
		return nil, err
	}
	response, err := callCoordinator(ctx, admin, protocol.MethodResolve,
		&protocol.ResolveRequest{ClusterId: v.clusterID, VolumeId: v.ID, Replicas: footers.Replicas, ReportsQueued: true})
	replicas := make(map[protocol.TransactionID]storedReplica, len(ids))
	for index, resolution := range response.GetResolutions() {
		replica := footers.Replicas[index]
		replicas[replica.TransactionId] = storedReplica{replica, footers.ChunkChecksums[replica.TransactionId], resolution}
	}
	return replicas, err
}
