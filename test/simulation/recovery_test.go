package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/test/history"
)

// Simulated time, counted from the end of the last fault.
const (
	serviceTimeout = 20 * time.Second
	repairTimeout  = 3 * time.Minute
)

// expensiveCheckInterval slows the polling of checks that read all disks.
const expensiveCheckInterval = 4 * time.Second

func waitUntil(timeout time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, fmt.Errorf("not reached within %v", timeout))
	defer cancel()
	return operator.WaitUntil(ctx, func() error { return check(ctx) })
}

// checkRecovery requires that the cluster serves requests again and restores every replica by itself.
func (s *simulation) checkRecovery() error {
	checkingClient := s.newCheckingClient()
	defer checkingClient.Close()
	store := history.NewClientStore(checkingClient, bucket)
	checkService := s.checkEachCell(func(cell *simulation, ctx context.Context) error {
		return cell.checkService(ctx, store)
	})
	err := waitUntil(serviceTimeout, checkService)
	if s.isBlockedByDestroyedWitnesses(err) {
		err = errors.Join(s.resumeWithoutWitnesses(), waitUntil(serviceTimeout, checkService))
	}
	if err != nil {
		return fmt.Errorf("service: %w", err)
	}
	s.logger.Info("service has resumed")
	if err := waitUntil(repairTimeout, s.checkEachCell((*simulation).checkRepair)); err != nil {
		return fmt.Errorf("repair: %w", err)
	}
	s.logger.Info("repair has finished")
	if s.UsesStripes {
		if err := s.checkStripes(); err != nil {
			return fmt.Errorf("stripes: %w", err)
		}
	}
	return s.checkBucket(checkingClient)
}

// checkEachCell returns a check that passes if check does in every cell.
func (s *simulation) checkEachCell(check func(*simulation, context.Context) error) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		for _, cell := range s.cells {
			err = errors.Join(err, check(cell, ctx))
		}
		return err
	}
}

func (s *simulation) checkService(ctx context.Context, store history.Store) error {
	if err := s.cancelDrains(ctx); err != nil {
		return err
	}
	for _, member := range s.listNodes() {
		if running := member.getProcess(); running == nil || !running.isReady.Load() {
			return fmt.Errorf("%s is not ready", member.name)
		}
	}
	write := history.Write{Key: fmt.Sprintf("probe/%d", s.recorder.GetTime())}
	if put := s.recorder.Put(ctx, store, write, history.Content{Size: 1}); put.Outcome != history.OutcomeOK {
		return errors.New(put.String())
	}
	return nil
}

func (s *simulation) cancelDrains(ctx context.Context) error {
	status, err := s.admin.GetLeaderStatus(ctx)
	for _, volume := range status.GetVolumes() {
		if volume.Volume.State == protocol.VolumeState_VOLUME_DRAINING {
			err = errors.Join(err, s.admin.SetDraining(ctx, volume.Volume.VolumeId, false))
		}
	}
	return err
}

func (s *simulation) checkRepair(ctx context.Context) error {
	report, err := s.admin.GetReport(ctx)
	switch {
	case err != nil:
		return err
	case !report.IsHealthy:
		return fmt.Errorf("cluster is unhealthy: %q", report.Problems)
	case report.Repair.BacklogCount > 0 || report.Repair.IsRebalancing || report.InDoubtCount > 0:
		return fmt.Errorf("%d transactions are in doubt, and repair reports %+v", report.InDoubtCount, report.Repair)
	}
	if err := s.checkSeparation(ctx); err != nil {
		return err
	}
	return s.verifyReplicas(ctx)
}

// getLeaderStore returns the leader's status and its metadata.
func (s *simulation) getLeaderStore(ctx context.Context) (*protocol.ClusterStatus, *metadata.Store, error) {
	status, err := s.admin.GetLeaderStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, member := range s.listCoordinators() {
		if store := member.getStore(); member.address == status.LeaderAddress && store != nil {
			return status, store, nil
		}
	}
	return nil, nil, fmt.Errorf("leader %s is not running", status.LeaderAddress)
}

func scanChunks(ctx context.Context, store *metadata.Store, visit func(*protocol.Owner, *protocol.Chunk) error) error {
	selectAll := func(placement.ChunkVolumes) bool { return true }
	return store.NewScanner().RunCycle(ctx, metadata.ScanJob{Select: selectAll, Visit: visit})
}

// listExpectedReplicas returns the replicas that the owner rows name, including those of open uploads.
func (s *simulation) listExpectedReplicas(
	ctx context.Context, store *metadata.Store,
) (map[protocol.VolumeID][]protocol.TransactionID, error) {
	expected := map[protocol.VolumeID][]protocol.TransactionID{}
	return expected, scanChunks(ctx, store, func(owner *protocol.Owner, chunk *protocol.Chunk) error {
		var volumeIDs []protocol.VolumeID
		for _, replica := range chunk.Replicas {
			volumeIDs = append(volumeIDs, replica.VolumeId)
			expected[replica.VolumeId] = append(expected[replica.VolumeId], replica.TransactionId)
		}
		expectedCount := cmp.Or(int(chunk.Stripe.GetDataCount()+chunk.Stripe.GetParityCount()), protocol.ReplicaCount)
		if slices.Sort(volumeIDs); len(slices.Compact(volumeIDs)) != expectedCount {
			s.reportViolation("%v is not on %d distinct volumes: %v", owner, expectedCount, chunk)
		}
		return nil
	})
}

// verifyReplicas makes the volumes read every replica that a row names.
func (s *simulation) verifyReplicas(ctx context.Context) error {
	status, store, err := s.getLeaderStore(ctx)
	if err != nil {
		return err
	}
	expected, err := s.listExpectedReplicas(ctx, store)
	if err != nil {
		return err
	}
	// Repair relies on the same scan, so only the counters of Apply show a row that it omits.
	for _, volume := range store.ListVolumes() {
		if actual, count := len(expected[volume.VolumeId]), store.GetReplicaCount(volume.VolumeId); uint64(actual) != count {
			return fmt.Errorf("the scan found %d replicas on volume %d, expected %d", actual, volume.VolumeId, count)
		}
	}
	for volumeID, ids := range expected {
		response, err := protocol.MethodCheckReplicas.Call(ctx, s.admin.RPC.GetPeer(store.GetVolume(volumeID).Address),
			&protocol.CheckReplicasRequest{
				ClusterId: status.ClusterId, VolumeId: volumeID, TransactionIds: ids, VerifyPayload: true,
			})
		if err != nil {
			return err
		}
		if damagedIDs := response.DamagedTransactionIds; len(damagedIDs) > 0 {
			async.Sleep(ctx, expensiveCheckInterval)
			return fmt.Errorf("volume %d lacks %d replicas, first %s",
				volumeID, len(damagedIDs), protocol.FormatTransactionID(damagedIDs[0]))
		}
	}
	return nil
}
