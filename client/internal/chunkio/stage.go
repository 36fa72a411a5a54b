package chunkio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/faulthook"
	"github.com/zalvora/zalstore/internal/base/scheduling"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const (
	stageCheckInterval = 40 * time.Millisecond
	// reconnectionTime is the least that a transaction waits for a volume whose previous connection has failed.
	reconnectionTime = 500 * time.Millisecond
	// isolationTimeout is how long a write outlasts a failure of this client's own link.
	isolationTimeout = 5 * time.Second
	// A vote is slow after slowVoteFactor times the last vote's latency per pending vote, plus protocol.SlowVoteMargin.
	slowVoteFactor = 2
	// A payload that may be in transit is abandoned only while repeatTimeFactor times its duration remains.
	repeatTimeFactor = 3
	// stageTimeSmoothing is the reciprocal of a sample's weight in Writer.meanStageTime.
	stageTimeSmoothing = 8
)

// staging is the first phase of one transaction.
type staging struct {
	write            *chunkWrite
	placement        *protocol.BeginResponse
	startTime        time.Time
	pendingVolumeIDs []protocol.VolumeID
	votes            []*protocol.Vote
	// timedVotes is parallel to votes.
	timedVotes [protocol.PutShardCount]timedVote
	// calls and deliveryTimes are parallel to placement.Volumes. deliveryTimes is nil until its probes start.
	calls         [protocol.PutShardCount]rpc.Call
	deliveryTimes []atomic.Pointer[time.Time]
	// abandonedVolumeIDs did not vote in time.
	abandonedVolumeIDs []protocol.VolumeID
	// These divide the unresponsive volumes: another volume of the domain answers, or none has for a long time.
	bypassableVolumeIDs, failedDomainVolumeIDs []protocol.VolumeID
	// wasRefused means that some volume certainly has no replica, so the transaction cannot commit.
	wasRefused bool
}

// stage sends the payload to the volumes of placement and returns all of their votes.
func (w *chunkWrite) stage(ctx context.Context, placement *protocol.BeginResponse) ([]*protocol.Vote, error) {
	volumeCount := len(placement.Volumes)
	scheduling.YieldBefore(volumeCount * w.payload.Len())
	phase := staging{
		write: w, placement: placement, startTime: time.Now(),
		pendingVolumeIDs: make([]protocol.VolumeID, volumeCount), votes: make([]*protocol.Vote, 0, volumeCount),
	}
	waiter := w.writer.waiters.Get(volumeCount, stageCheckInterval)
	defer w.writer.waiters.Release(waiter)
	encoder, chunk := getCodec(w.description.GetLayout()), sealedChunk{w.description, w.payload, w.seal}
	for index, route := range placement.Volumes {
		staged := encoder.getShard(chunk, index)
		phase.pendingVolumeIDs[index] = route.VolumeId
		peer := w.writer.volumes.rpcClient.GetPeer(route.Address)
		phase.calls[index] = protocol.MethodStage.Start(peer, &protocol.StageRequest{
			ClusterId: placement.ClusterId, VolumeId: route.VolumeId, TransactionId: placement.TransactionId,
			Seal: staged.seal, NeedsSignature: placement.NeedsSignatures, WriteWindowMicros: placement.WriteWindowMicros,
			Owner: w.description.Owner, Checksum: staged.checksum, IsReadSoon: staged.isReadSoon,
		}, staged.payload, retry.NewCallback[*protocol.Vote](waiter, index))
	}
	err := phase.collectVotes(ctx, waiter)
	w.writer.reportVotes(phase.timedVotes[:len(phase.votes)], phase.abandonedVolumeIDs)
	if err != nil {
		for _, call := range phase.calls[:volumeCount] {
			call.Cancel()
		}
		w.mayCommit = w.mayCommit || !phase.wasRefused
		return nil, err
	}
	mean := w.writer.meanStageTime.Load() // Losing a concurrent sample does not bias it.
	w.writer.meanStageTime.Store(mean + (int64(time.Since(phase.startTime))-mean)/stageTimeSmoothing)
	return phase.votes, nil
}

func (s *staging) collectVotes(ctx context.Context, waiter *retry.Waiter) (err error) {
	for err == nil && len(s.pendingVolumeIDs) > 0 {
		switch reply, hasReply := retry.WaitForReply[*protocol.Vote](ctx, waiter); {
		case hasReply:
			err = s.recordReply(reply)
		case ctx.Err() != nil:
			err = async.GetContextError(ctx)
		case len(waiter.Replies) == 0:
			if faulthook.IsPlanted(faulthook.CommitWithTwoVotes) && len(s.votes) == 2 {
				return nil
			}
			err = s.checkProgress()
		}
	}
	return err
}

func (s *staging) recordReply(reply retry.Reply[*protocol.Vote]) error {
	volumeID := s.placement.Volumes[reply.TargetIndex].VolumeId
	code := protocol.GetCode(reply.Err)
	if code == protocol.Code_OK {
		s.write.writer.volumes.getHealth(volumeID).RecordReply()
		s.timedVotes[len(s.votes)] = timedVote{volumeID, time.Since(s.startTime)}
		s.votes = append(s.votes, reply.Response)
		s.pendingVolumeIDs = slices.DeleteFunc(s.pendingVolumeIDs,
			func(id protocol.VolumeID) bool { return id == volumeID })
		return nil
	}
	s.wasRefused = isRefusedBeforeWriting(reply.Err)
	if code == protocol.Code_OVERLOADED && !s.write.followsAdmittedChunk() && !s.tryAcquireRetry(volumeID) {
		return reply.Err
	}
	if _, isReply := errors.AsType[*rpc.Error](reply.Err); !isReply && code != protocol.Code_OVERLOADED {
		s.write.unreachableVolumeIDs = mergeVolumeIDs(s.write.unreachableVolumeIDs, volumeID)
		s.write.wasIsolated = s.write.wasIsolated || len(s.votes) == 0 && time.Since(s.startTime) >= reconnectionTime
	}
	return s.avoidVolumes(reply.Err, false, volumeID)
}

// isRefusedBeforeWriting is false for a volume that is stopping or registering. It may have written the replica, and
// vote for it when the leader polls later.
func isRefusedBeforeWriting(err error) bool {
	code := protocol.GetCode(err)
	return errors.Is(err, rpc.ErrNotSent) || code == protocol.Code_OVERLOADED || code == protocol.Code_VOLUME_FULL
}

// checkProgress returns an error if waiting for the pending votes is worse than beginning again.
func (s *staging) checkProgress() error {
	if s.write.hasExpired() {
		return s.newTimeoutError()
	}
	writer, areAllPaused := s.write.writer, true
	writer.router.RequestViews()
	for _, volumeID := range s.pendingVolumeIDs {
		switch {
		case !writer.volumes.getHealth(volumeID).IsUnresponsive():
			areAllPaused = false
		case !writer.router.GetVolumes().Routes[volumeID].GetIsLive():
			return s.avoidVolumes(fmt.Errorf("volume %d is down", volumeID), false, volumeID)
		case slices.Contains(s.write.unreachableVolumeIDs, volumeID) && s.hasWaitedForReconnection():
			return fmt.Errorf("volume %d is unreachable, and the leader has found no other", volumeID)
		}
	}
	// Without a vote there is nothing to compare with: the cause may be overload or this client's own link.
	if len(s.votes) == 0 {
		return nil
	}
	if areAllPaused {
		s.reviewPendingDomains()
	}
	margin := protocol.SlowVoteMargin
	if slices.ContainsFunc(s.pendingVolumeIDs, s.needsLongMargin) {
		margin = protocol.SlowDomainVoteMargin
	}
	// The payloads share this client's link, so each pending one can take as long again as the last vote.
	reference := s.timedVotes[len(s.votes)-1].latency * time.Duration(len(s.pendingVolumeIDs))
	if !areAllPaused {
		// On a saturated link, votes differ by their connections' queues, and a second payload would lengthen those.
		reference = max(reference, time.Duration(writer.meanStageTime.Load()))
	}
	isSlow := time.Since(s.startTime) >= slowVoteFactor*reference+margin
	// On a saturated link a probe can be overdue too, and a second payload would arrive later than the pending one.
	hasTimeToRepeat := time.Until(s.write.deadline) >= repeatTimeFactor*time.Since(s.startTime)
	mayRepeat := hasTimeToRepeat || s.arePendingVolumesStalled()
	if isSlow && mayRepeat && s.hasAlternatives() && (areAllPaused || writer.retryBudget.TryRetry()) {
		s.abandonedVolumeIDs = s.pendingVolumeIDs
		// A volume never receives the replicas that it misses while it is avoided (journal/write-avoidance.md).
		return s.avoidVolumes(s.newTimeoutError(), true, s.pendingVolumeIDs...)
	}
	return nil
}

// reviewPendingDomains probes the failure domains of the pending volumes, which are unresponsive.
func (s *staging) reviewPendingDomains() {
	domains := &s.write.writer.domains
	s.bypassableVolumeIDs, s.failedDomainVolumeIDs = nil, nil
	for _, volumeID := range s.pendingVolumeIDs {
		switch {
		case domains.hasPromptNeighbour(volumeID, s.write.failedVolumeIDs):
			s.bypassableVolumeIDs = append(s.bypassableVolumeIDs, volumeID)
		case s.isIrreplaceable(volumeID) && domains.checkDomainFailure(volumeID, s.startTime):
			s.failedDomainVolumeIDs = append(s.failedDomainVolumeIDs, volumeID)
		}
	}
}

func (s *staging) needsLongMargin(volumeID protocol.VolumeID) bool {
	return s.isIrreplaceable(volumeID) && !slices.Contains(s.failedDomainVolumeIDs, volumeID)
}

func (s *staging) hasWaitedForReconnection() bool {
	timeout := protocol.UnavailableTimeout
	if len(s.votes) == 0 {
		timeout = isolationTimeout
	} else if s.write.wasIsolated {
		return false // The link has returned, so the earlier failures say nothing about the volumes.
	}
	return time.Since(s.write.startTime) >= timeout && time.Since(s.startTime) >= reconnectionTime
}

// isIrreplaceable reports whether the write would lose a failure domain without the volume (R21).
func (s *staging) isIrreplaceable(volumeID protocol.VolumeID) bool {
	return slices.Contains(s.placement.IrreplaceableVolumeIds, volumeID) &&
		!slices.Contains(s.bypassableVolumeIDs, volumeID)
}

func (s *staging) newTimeoutError() error {
	return fmt.Errorf("volumes %v did not vote within %v",
		s.pendingVolumeIDs, time.Since(s.startTime).Round(time.Millisecond))
}

// tryAcquireRetry exempts a paused volume from the retry budget: its full send queue is no sign of overload.
func (s *staging) tryAcquireRetry(volumeID protocol.VolumeID) bool {
	writer := s.write.writer
	return writer.volumes.getHealth(volumeID).IsUnresponsive() || writer.retryBudget.TryRetry()
}

// hasAlternatives reports whether another Begin could replace every pending volume.
func (s *staging) hasAlternatives() bool {
	slowVolumeIDs := s.write.writer.avoided.selectSlow(s.pendingVolumeIDs)
	for _, volumeID := range s.pendingVolumeIDs {
		isKeptForDomain := s.isIrreplaceable(volumeID) && slices.Contains(slowVolumeIDs, volumeID) ||
			slices.Contains(s.failedDomainVolumeIDs, volumeID)
		if slices.Contains(s.write.failedVolumeIDs, volumeID) && !isKeptForDomain {
			return false // The leader has already found no other.
		}
	}
	writer, neededCount := s.write.writer, len(s.pendingVolumeIDs)
	avoidedVolumeIDs := writer.avoided.list()
	for volumeID, route := range writer.router.GetVolumes().Routes {
		isPlaced := slices.ContainsFunc(s.placement.Volumes, func(placed *protocol.VolumeRoute) bool {
			return placed.VolumeId == volumeID
		})
		if route.IsLive && !isPlaced && !slices.Contains(avoidedVolumeIDs, volumeID) {
			if neededCount--; neededCount == 0 {
				return true
			}
		}
	}
	return false
}

// avoidVolumes makes later transactions avoid volumeIDs, and returns the error that ends this one. An irreplaceable
// volume has had the longer margin, so it counts as failed even if it is only slow.
func (s *staging) avoidVolumes(cause error, isSlow bool, volumeIDs ...protocol.VolumeID) error {
	for _, volumeID := range volumeIDs {
		s.write.writer.avoided.add(volumeID, isSlow && !s.isIrreplaceable(volumeID))
	}
	s.write.failedVolumeIDs = mergeVolumeIDs(s.write.failedVolumeIDs, volumeIDs...)
	return fmt.Errorf("%w: %w", errTransactionFailed, cause)
}
