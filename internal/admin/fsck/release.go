package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

const sweepPollInterval = 500 * time.Millisecond

// CheckRelease returns nil if the search has accounted for all that a release erases. isForced accepts an incomplete
// search or recovery and the loss of completion records, but no loss of content or of its redundancy: if replicas moved
// after the backup, the restored metadata names their freed originals, and calls the copies dead.
func (s *RetainedSummary) CheckRelease(isForced bool) error {
	switch {
	case !s.copiedSlots.IsEmpty():
		// The rows of a copy are not checked, and a further reconciliation could make them the owner's.
		return fmt.Errorf("nothing was erased: the cell has copies of the slots %v; run 'zalstore cell drop' first",
			s.copiedSlots)
	case s.UnreadableChunkCount > 0:
		return fmt.Errorf("nothing was erased: the retained replicas may be the only copies of %s with no readable "+
			"replica; start their volumes, or else reinstate, put again or delete the keys and versions that "+
			"'zalstore fsck' reports, and abort the uploads that it reports",
			english.Plural(s.UnreadableChunkCount, "chunk", ""))
	case s.UnderreplicatedKeyCount > 0:
		return fmt.Errorf("nothing was erased: the retained replicas may be the missing copies of %s with fewer than %d, "+
			"or with an incomplete stripe; drain or replace dead volumes, run 'zalstore fsck --repair' and "+
			"'zalstore status --wait 1h', and repeat the command",
			english.Plural(s.UnderreplicatedKeyCount, "key", ""), protocol.PutLayout.CountShards())
	case isForced:
		return nil
	case len(s.Unsearched) > 0:
		return fmt.Errorf("nothing was erased, because the search is incomplete: %s; correct that and repeat "+
			"'zalstore retained recover', or pass --force if the disks are dead", strings.Join(s.Unsearched, "; "))
	case s.UnreadableRecordCount > 0:
		return fmt.Errorf("nothing was erased: the retained replicas may be the only copies of %s; reinstate the keys "+
			"that 'zalstore fsck' reports or copy them onto themselves, and delete their former versions, or pass --force",
			english.Plural(s.UnreadableRecordCount, "completion record", ""))
	case slices.ContainsFunc(s.VolumeIDs, s.needsRecovery):
		return errors.New("nothing was erased: 'zalstore retained recover' has not succeeded for these replicas; " +
			"run it, or pass --force to give up the writes that it cannot recover")
	default:
		return nil
	}
}

func (s *RetainedSummary) needsRecovery(id protocol.VolumeID) bool {
	return s.RecoveredBounds[id] != s.lastRetainedIDs[id]
}

// ReleaseRetained ends the retention of the volumes that preview covers, unless CheckRelease refuses. It erases the
// replicas that preview has found dead, which is final (R6). It then waits until the volumes' sweeps have erased those
// that died since, or that an interrupted release has left.
func ReleaseRetained(
	ctx context.Context, preview *RetainedSummary, isForced bool, onProgress operator.ProgressFunc,
) error {
	if err := preview.CheckRelease(isForced); err != nil {
		return err
	}
	volumes := slices.DeleteFunc(slices.Clone(preview.volumes), func(volume *volumeHandle) bool {
		return preview.lastRetainedIDs[volume.ID] == 0 && volume.checkSearched() != nil
	})
	if err := visitVolumes(ctx, volumes, preview.checkRetentionUnchanged); err != nil {
		return fmt.Errorf("nothing was erased: %w", err)
	}
	var mutex sync.Mutex
	erasedCount := 0
	err := visitVolumes(ctx, volumes, func(ctx context.Context, volume *volumeHandle) error {
		return preview.releaseVolume(ctx, volume, func(count int) {
			mutex.Lock()
			defer mutex.Unlock()
			erasedCount += count
			onProgress(fmt.Sprintf("erased %d replicas", erasedCount))
		})
	})
	if err == nil {
		onProgress("waiting until the volumes have erased their other dead replicas")
		err = visitVolumes(ctx, volumes, waitForSweep)
	}
	if err != nil {
		// The code of err may promise that nothing was erased, so it is not wrapped.
		return fmt.Errorf("%s; repeat the command to continue", err.Error())
	}
	return nil
}

// checkRetentionUnchanged detects a further restore or dismissal, whose writes nobody has recovered.
func (s *RetainedSummary) checkRetentionUnchanged(ctx context.Context, volume *volumeHandle) error {
	switch state, err := volume.getIndexState(ctx); {
	case err != nil:
		return fmt.Errorf("volume %s: %w", volume.Name, err)
	case state.LastRetainedTransactionId != s.lastRetainedIDs[volume.ID] && state.LastRetainedTransactionId != 0:
		return fmt.Errorf("volume %s retains other replicas than during the search", volume.Name)
	default:
		return nil
	}
}

func (s *RetainedSummary) releaseVolume(ctx context.Context, volume *volumeHandle, onErased func(count int)) error {
	// If all retaining disks are dead, the other volumes record the release, without which those cannot be removed.
	if s.lastRetainedIDs[volume.ID] == 0 && (len(s.VolumeIDs) > 0 || len(s.Unsearched) == 0) {
		return nil
	}
	_, err := callVolume(ctx, volume, protocol.MethodEndRetention,
		&protocol.EndRetentionRequest{ClusterId: volume.clusterID, VolumeId: volume.ID})
	if err != nil {
		return fmt.Errorf("end the retention of volume %s: %w", volume.Name, err)
	}
	for batch := range s.deadIDs[volume.ID].iterateBatches() {
		request := &protocol.DeleteReplicasRequest{ClusterId: volume.clusterID, VolumeId: volume.ID, TransactionIds: batch}
		if _, err := callVolume(ctx, volume, protocol.MethodDeleteReplicas, request); err != nil {
			return fmt.Errorf("erase replicas on volume %s: %w", volume.Name, err)
		}
		onErased(len(batch))
	}
	return nil
}

func waitForSweep(ctx context.Context, volume *volumeHandle) error {
	for {
		switch state, err := volume.getIndexState(ctx); {
		case err != nil:
			return fmt.Errorf("wait for the sweep of volume %s: %w", volume.Name, err)
		case !state.IsSweeping:
			return nil
		case !async.Sleep(ctx, sweepPollInterval):
			return context.Cause(ctx)
		}
	}
}
