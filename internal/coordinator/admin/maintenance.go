package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// PreviewMaintenance serves protocol.MethodPreviewMaintenance. Volumes that are already in maintenance count as stopped
// too, because they may stop at any moment.
func (s *Service) PreviewMaintenance(
	ctx context.Context, request *protocol.SetMaintenance,
) (*protocol.MaintenancePreview, error) {
	if err := s.Liveness.WaitForFirstHeartbeats(ctx); err != nil {
		return nil, err
	}
	volumes, stoppedIDs := s.Liveness.GetSnapshot(), map[protocol.VolumeID]bool{}
	for _, id := range request.VolumeIds {
		if _, err := s.findVolume(id); err != nil {
			return nil, err
		}
		stoppedIDs[id] = true
	}
	for _, volume := range volumes.Volumes {
		if volume.IsInMaintenance() {
			stoppedIDs[volume.VolumeId] = true
		}
	}
	undecidedCount := s.waitForWritesOn(ctx, func(id protocol.VolumeID) bool {
		return stoppedIDs[id] || !volumes.GetVolume(id).IsServing
	})
	chunks, err := s.Counter.PreviewOutage(ctx, stoppedIDs)
	if err != nil {
		return nil, err
	}
	chunks.UnreadableCount += undecidedCount
	isUsable := func(volume *liveness.Volume) bool {
		return volume.AcceptsPut(typicalPutBytes) && !stoppedIDs[volume.VolumeId]
	}
	isRunning := func(witness consensus.Witness) bool {
		return volumes.GetVolume(witness.VolumeID).IsLive && !stoppedIDs[witness.VolumeID]
	}
	acceptsPuts := cmp.Or(s.CheckCoordinatorSpace(), volumes.CheckPuts("", isUsable)) == nil &&
		s.canCommit(ctx, isRunning)
	return &protocol.MaintenancePreview{Chunks: chunks, AcceptsPuts: acceptsPuts}, nil
}

// waitForWritesOn waits for the decisions of the transactions that are now in doubt and write only to volumes that
// isStopped accepts, or convert onto one of those, because a scan would miss their replicas. It returns the number of
// puts that outlast its timeout.
func (s *Service) waitForWritesOn(ctx context.Context, isStopped func(protocol.VolumeID) bool) (putCount uint64) {
	const timeout, pollInterval = 2 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	writes := slices.DeleteFunc(slices.Clone(s.Store.ListInDoubt()), func(write *protocol.Prepare) bool {
		if write.GetKind() == protocol.KindConversion {
			return !slices.ContainsFunc(write.VolumeIds, isStopped)
		}
		return slices.ContainsFunc(write.VolumeIds, func(id protocol.VolumeID) bool { return !isStopped(id) })
	})
	for len(writes) > 0 && async.Sleep(ctx, pollInterval) {
		isInDoubt := map[protocol.TransactionID]bool{}
		for _, write := range s.Store.ListInDoubt() {
			isInDoubt[write.TransactionId] = true
		}
		writes = slices.DeleteFunc(writes, func(write *protocol.Prepare) bool { return !isInDoubt[write.TransactionId] })
	}
	for _, write := range writes {
		if write.IsClientWrite() {
			putCount++
		}
	}
	return putCount
}

// canCommit reports whether entries become final with only the witnesses that isRunning accepts (R17).
func (s *Service) canCommit(ctx context.Context, isRunning func(consensus.Witness) bool) bool {
	group := s.Node.GetStatus()
	if len(group.Witnesses) == 0 || quorum.HoldsForMajority(group.Witnesses, isRunning) {
		return true
	}
	// Until the set is spread again, the stop of a failure domain or machine with a coordinator would stop all commits.
	var witnesses, candidates []protocol.VolumeLocation
	for _, volume := range s.Liveness.GetSnapshot().Volumes {
		location := protocol.NewVolumeLocation(volume.FailureDomain, volume.Address)
		if slices.ContainsFunc(group.Witnesses, func(w consensus.Witness) bool { return w.VolumeID == volume.VolumeId }) {
			witnesses = append(witnesses, location)
		} else if volume.IsWritable && !volume.IsInMaintenance() {
			candidates = append(candidates, location)
		}
	}
	if protocol.FindDomainWithoutWitness(witnesses, candidates) != "" ||
		protocol.FindMachineWithoutWitness(witnesses, candidates) != "" {
		return false
	}
	// IsResponsive outlasts a voter's stop by seconds, and a voter answers before it takes part in Raft.
	views, voterCount := s.CollectVoterViews(ctx)
	return len(views)+1 == voterCount && !slices.ContainsFunc(group.Members, func(member consensus.Member) bool {
		return !member.IsLearner && !member.IsResponsive && member.Address != group.LeaderAddress
	})
}

// SetMaintenance serves protocol.MethodSetMaintenance.
func (s *Service) SetMaintenance(ctx context.Context, request *protocol.SetMaintenance) (*protocol.Empty, error) {
	command := &protocol.Command{Operation: &protocol.Command_SetMaintenance{SetMaintenance: request}}
	_, err := s.Proposer.Apply(ctx, command)
	return &protocol.Empty{}, err
}

// BeginMaintenance serves protocol.MethodBeginMaintenance. Its preview is final, because placement and the previews of
// concurrent calls already count the volumes as in maintenance. Only this term can log the result.
func (s *Service) BeginMaintenance(
	ctx context.Context, request *protocol.BeginMaintenanceRequest,
) (*protocol.BeginMaintenanceResponse, error) {
	if request.Maintenance == nil {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "request has no maintenance")
	}
	defer s.Liveness.AddPendingMaintenance(request.Maintenance.VolumeIds)()
	// This command changes nothing, but applies after the Prepare of each put that was placed before the line above.
	s.Transactions.WaitForPrepares()
	if _, err := s.SetMaintenance(ctx, &protocol.SetMaintenance{}); err != nil {
		return nil, err
	}
	preview, err := s.PreviewMaintenance(ctx, request.Maintenance)
	if err != nil {
		return nil, err
	}
	response := &protocol.BeginMaintenanceResponse{
		Preview: preview, HasBegun: preview.AllowsMaintenance(request.RequiresPuts),
	}
	if response.HasBegun {
		_, err = s.SetMaintenance(ctx, request.Maintenance)
	}
	return response, err
}
