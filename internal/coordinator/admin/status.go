package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetStatus serves protocol.MethodGetStatus.
func (s *Service) GetStatus(ctx context.Context, _ *protocol.Empty) (*protocol.ClusterStatus, error) {
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	group, volumes := s.Node.GetStatus(), s.Liveness.GetSnapshot()
	status := &protocol.ClusterStatus{
		ClusterId:      group.ClusterID,
		ClusterVersion: group.ClusterVersion,
		Term:           group.Term,
		LeaderAddress:  group.LeaderAddress,
		AppliedIndex:   group.AppliedIndex,
		InDoubtCount:   uint64(s.Store.CountInDoubt()),
		Repair:         s.Repair.GetStatus(),
		Stripes:        s.GetStripeStatus(),
		AcceptsPuts:    true,
		Space:          s.getSpaceStatus(volumes, group.LogTime),
	}
	if err := cmp.Or(s.CheckCoordinatorSpace(), volumes.CheckWritable(0)); err != nil {
		status.AcceptsPuts = false
		if protocol.GetCode(err) == protocol.Code_CLUSTER_FULL || errors.Is(err, liveness.ErrNoVolumeOutsideMaintenance) {
			status.PutRefusal = err.Error()
		}
	}
	if group.IsDateUncertain {
		status.AcceptsPuts, status.PutRefusal = false, proposer.ErrDateUncertain.Error()
	}
	if err := s.CheckIsRaisedForPuts(); err != nil {
		status.AcceptsPuts, status.PutRefusal = false, err.Error()
	}
	status.Encryption, status.Gateways = s.GetEncryptionStatus(), s.gateways.listGateways()
	status.SuspendedLifecycles, _ = s.Store.ListSuspendedLifecycles() // The store reports its own failure.
	status.SuspendedRemovals = s.Store.ListSuspendedRemovals()
	if s.Store.GetLifecycleRevision() > 0 ||
		slices.ContainsFunc(s.Liveness.ListCurrentHeartbeats(), (*protocol.Heartbeat).GetHasLostMark) {
		status.UncheckedVolumes = s.ListUncheckedVolumes()
	}
	status.Notifications = s.Notifications.ListStatuses()
	status.RefusedRegistrations = s.ListRefusedRegistrations()
	status.FailureDomainCount = uint32(volumes.Domains.Count())
	backupAge, hasBackup := s.Store.GetBackupAge(group.LogTime)
	status.BackupAgeMillis, status.HasBackup = backupAge.Milliseconds(), hasBackup
	for _, member := range group.Members {
		status.Coordinators = append(status.Coordinators, &protocol.CoordinatorStatus{
			SlowReason:   s.GetSlowReason(member.Address),
			BrokenLinks:  s.DescribeBrokenLinks(member.Address),
			Address:      member.Address,
			IsLeader:     member.Address == group.LeaderAddress,
			IsLearner:    member.IsLearner,
			IsNonVoting:  member.IsNonVoting,
			LagEntries:   member.LagEntries,
			IsLagUnknown: member.IsLagUnknown,
			StateCheck:   s.StateChecker.GetCheck(member.Address),
		})
	}
	// The transactions are read before the counters, so one that commits meanwhile is not missed.
	inDoubtCounts := s.countInDoubtOnDrainingVolumes(volumes)
	for _, volume := range volumes.Volumes {
		volumeStatus := s.getVolumeStatus(volume, group.Witnesses)
		volumeStatus.ReplicaCount += inDoubtCounts[volume.VolumeId]
		if volume.MaintenanceEndLogTime != 0 && !volume.IsReplaced {
			volumeStatus.MaintenanceMillis = max(volume.MaintenanceEndLogTime-group.LogTime, 1)
		}
		status.Volumes = append(status.Volumes, volumeStatus)
	}
	return status, nil
}

func (s *Service) getVolumeStatus(volume *liveness.Volume, witnesses []consensus.Witness) *protocol.VolumeStatus {
	var heartbeat *protocol.Heartbeat
	if volume.State != protocol.VolumeState_VOLUME_LOST {
		heartbeat = s.Liveness.GetHeartbeat(volume.VolumeId)
	}
	return &protocol.VolumeStatus{
		Volume:         volume.Volume,
		IsLive:         volume.IsLive,
		Heartbeat:      s.Liveness.GetCurrentHeartbeat(volume.VolumeId),
		SlowReason:     volume.SlowReason,
		DowntimeMillis: s.Liveness.GetDowntime(volume.VolumeId).Milliseconds(),
		RestartCount:   s.Liveness.GetRestartCount(volume.VolumeId),
		IsFlapping:     volume.IsFlapping,
		IsWritable:     volume.AcceptsPut(0),
		StoredBytes:    uint64(volume.Space.StoredBytes),
		IsWitness: slices.ContainsFunc(witnesses, func(witness consensus.Witness) bool {
			return witness.VolumeID == volume.VolumeId
		}),
		CapacityBytes:    heartbeat.GetCapacityBytes(),
		FreeBytes:        heartbeat.GetFreeBytes(),
		LiveBytes:        heartbeat.GetLiveBytes(),
		IsRetaining:      heartbeat.GetIsRetaining(),
		SupportedVersion: heartbeat.GetSupportedVersion(),
		IsAhead:          s.isAhead(volume.Volume, heartbeat),
		StagedBytes:      heartbeat.GetStagedBytes(),
		ReplicaCount:     s.Store.GetReplicaCount(volume.VolumeId),
	}
}
