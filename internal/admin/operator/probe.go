package operator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	coordinatorProbeTimeout = time.Second
	// lookupProbeTimeout covers an election.
	lookupProbeTimeout = 3 * time.Second
)

// probeCoordinators returns either an activity or an error for each address. clusterID is 0 for configured addresses,
// and otherwise that of the cluster whose members they are.
func (c *Client) probeCoordinators(
	ctx context.Context, addresses []string, clusterID protocol.ClusterID,
) ([]*protocol.Activity, []error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorProbeTimeout)
	defer cancel()
	activities, errs := make([]*protocol.Activity, len(addresses)), make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() { activities[index], errs[index] = c.probeCoordinator(ctx, address, clusterID) })
	}
	group.Wait()
	return activities, errs
}

func (c *Client) probeCoordinator(
	ctx context.Context, address string, clusterID protocol.ClusterID,
) (*protocol.Activity, error) {
	peer := c.RPC.GetPeer(address)
	if clusterID == 0 {
		peer = peer.WithAlias()
	}
	activity, err := protocol.MethodGetActivity.Call(ctx, peer.WithCluster(uint64(clusterID)), &protocol.Empty{})
	if refusal, ok := errors.AsType[*rpc.WrongPeerError](err); ok && refusal.IsEmpty() {
		// A member with an empty disk is running, and not ready.
		return &protocol.Activity{}, nil
	}
	return activity, err
}

// GetReport combines the leader's status with a probe of every coordinator.
func (c *Client) GetReport(ctx context.Context) (*health.Report, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, coordinator := range status.Coordinators {
		addresses = append(addresses, coordinator.Address)
	}
	activities, _ := c.probeCoordinators(ctx, addresses, status.ClusterId)
	return health.NewReport(status, activities), nil
}

// ProbeCluster is GetReport that also makes a lookup, lists the buckets, and marks the volumes that are in service but
// do not answer this client.
func (c *Client) ProbeCluster(ctx context.Context) (*health.Report, error) {
	report, err := c.GetReport(ctx)
	if err != nil {
		return nil, err
	}
	addresses := map[protocol.VolumeID]string{}
	for _, volume := range report.Volumes {
		if volume.IsInService() {
			addresses[volume.ID] = volume.Address
		}
	}
	failures := c.prober.ProbeVolumes(ctx, report.RawClusterID, addresses)
	for index := range report.Volumes {
		volume := &report.Volumes[index]
		// A volume that is still registering answers with a refusal, and its heartbeats already say that it is not writable.
		if volume.State == health.StateReadOnly && routing.IsNotReadyRefusal(failures[volume.ID]) {
			continue
		}
		if err := failures[volume.ID]; err != nil {
			volume.State, volume.ProbeError = health.StateUnreachable, err.Error()
		}
	}
	includeUnreachableReplicas(report)
	var query sync.WaitGroup
	query.Go(func() { report.Buckets = c.probeBuckets(ctx) })
	if err := c.probeLookup(ctx); err != nil {
		report.LookupError = getFirstLine(err)
	}
	query.Wait()
	report.AssessHealth()
	return report, ctx.Err()
}

// includeUnreachableReplicas marks the counts of chunks as incomplete if they lack the replicas of a volume that
// does not answer this client. The leader probes rarely, and may have another route.
func includeUnreachableReplicas(report *health.Report) {
	var missingCount, maxUnreachableCount uint64
	for _, volume := range report.Volumes {
		if volume.State == health.StateUnreachable {
			maxUnreachableCount = max(maxUnreachableCount, volume.ReplicaCount)
		}
		if volume.State == health.StateUnreachable || !volume.IsLive {
			missingCount += volume.ReplicaCount
		}
	}
	chunks := &report.Repair.Chunks
	reportedCount := chunks.TwoReadableCount + 2*chunks.OneReadableCount + 3*chunks.UnreadableCount
	if maxUnreachableCount > 0 && missingCount > reportedCount {
		chunks.IsComplete = false
		report.Repair.UnderReplicatedCount = max(report.Repair.UnderReplicatedCount, maxUnreachableCount)
	}
}

// probeLookup returns nil if the cluster answers a get now. The leader's status comes from its memory, so it can look
// healthy while that leader has no majority.
func (c *Client) probeLookup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookupProbeTimeout)
	defer cancel()
	_, err := routing.CallAny(ctx, c.Router, protocol.MethodLookup, &protocol.LookupRequest{
		Bucket: "zalstore-status", Key: "probe", OmitChunks: true, SupportedVersion: protocol.SupportedClusterVersion,
	})
	switch protocol.GetCode(err) {
	case protocol.Code_BUCKET_NOT_FOUND, protocol.Code_KEY_NOT_FOUND, protocol.Code_WRONG_CELL, protocol.Code_SLOT_MOVING:
		return nil
	default:
		return err
	}
}

// probeBuckets returns nil if the cluster does not answer the query. probeLookup reports the cause.
func (c *Client) probeBuckets(ctx context.Context) *health.BucketsReport {
	ctx, cancel := context.WithTimeout(ctx, lookupProbeTimeout)
	defer cancel()
	request := &protocol.ListBuckets{OmitCors: true, IncludeUsage: true}
	result, err := routing.CallAny(ctx, c.Router, protocol.MethodQuery, &protocol.Query{
		SupportedVersion: protocol.SupportedClusterVersion, AcceptsUndelivered: true,
		Operation: &protocol.Query_ListBuckets{ListBuckets: request},
	})
	if err != nil {
		return nil
	}
	return health.NewBucketsReport(result.Buckets)
}
