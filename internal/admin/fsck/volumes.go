package fsck

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// callTimeout bounds a call with its retries. It covers the restart of a node.
	callTimeout = 20 * time.Second
	// maxCallsPerVolume leaves most of a disk's bandwidth to clients.
	maxCallsPerVolume = 2
)

// volumeHandle calls one volume.
type volumeHandle struct {
	health.VolumeReport
	clusterID protocol.ClusterID
	diskHash  uint64
	peer      rpc.Peer
	calls     *semaphore.Weighted
	// isReplaced means that the volume is not expected to return.
	isReplaced bool
	// failure, once set, is the result of all later calls, so that a dead volume costs callTimeout only once.
	failure atomic.Pointer[error]
	// hasUnscannedExtents and hasUnreadableFooter are findings of the search. The latter concerns a retained replica.
	hasUnscannedExtents, hasUnreadableFooter atomic.Bool
	// recordedVolumes is as in the last ListReplicasResponse that had any.
	recordedVolumes atomic.Pointer[[]*protocol.RecordedVolume]
}

// volumeSet holds the volumes that the leader has named so far.
type volumeSet struct {
	admin *operator.Client
	// handles maps a VolumeID to its *volumeHandle.
	handles sync.Map
	domains atomic.Pointer[placement.Domains]
	// isRetaining means that one of them has been seen to retain replicas, or to be about to.
	isRetaining atomic.Bool
}

// listVolumes returns the cluster's current volumes.
func (s *volumeSet) listVolumes(ctx context.Context) ([]*volumeHandle, error) {
	status, err := s.admin.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	descriptions := make([]*protocol.Volume, len(status.Volumes))
	handles := make([]*volumeHandle, len(status.Volumes))
	for index, volume := range status.Volumes {
		handle := &volumeHandle{
			VolumeReport: health.NewVolumeReport(volume), clusterID: status.ClusterId,
			peer: s.admin.RPC.GetPeer(volume.Volume.Address), calls: semaphore.NewWeighted(maxCallsPerVolume),
			diskHash: protocol.HashDiskID(volume.Volume.DiskId),
		}
		if handle.isReplaced = health.IsReplaced(volume, status.Volumes); handle.isReplaced {
			handle.failure.Store(new(fmt.Errorf("another disk has replaced volume %d at %s", handle.ID, handle.Address)))
		} else if !volume.IsLive {
			handle.failure.Store(new(fmt.Errorf("volume %s is down", handle.Name)))
		}
		if handle.IsRetaining || handle.IsAhead || handle.IsLive && handle.IsDismissed {
			s.isRetaining.Store(true)
		}
		handles[index], descriptions[index] = s.storeHandle(handle), volume.Volume
	}
	s.domains.Store(placement.NewDomains(descriptions))
	return handles, nil
}

// mayRetain includes a silent volume that the metadata considers empty, which may hold any number of later writes.
func (v *volumeHandle) mayRetain() bool {
	return !v.isReplaced && (v.IsRetaining || v.checkSearched() != nil)
}

// checkSearched follows a search of the volume, and says why that may have missed writes that the metadata lacks.
func (v *volumeHandle) checkSearched() error {
	switch failure := v.failure.Load(); {
	case failure != nil && v.IsLive:
		return fmt.Errorf("volume %s: %w", v.Name, *failure)
	case failure != nil:
		return *failure
	case v.IsAhead:
		return fmt.Errorf("volume %s is ahead, and needs 'zalstore volume dismiss'", v.Name)
	case v.IsDismissed:
		return fmt.Errorf("volume %s has not registered since its dismissal", v.Name)
	case v.hasUnscannedExtents.Load():
		return fmt.Errorf("read errors at the start of volume %s may hide replicas until it is restarted", v.Name)
	default:
		return nil
	}
}

// describeUnsearched returns the texts of the errors of checkSearched, and those of describeAbsentVolumes.
func describeUnsearched(volumes []*volumeHandle) []string {
	reasons := []string{}
	for _, volume := range volumes {
		if err := volume.checkSearched(); err != nil {
			reasons = append(reasons, err.Error())
		}
	}
	return append(reasons, describeAbsentVolumes(volumes)...)
}

// listReplicas returns the page of the volume's index that follows startAfter.
func (v *volumeHandle) listReplicas(
	ctx context.Context, startAfter protocol.TransactionID,
) (*protocol.ListReplicasResponse, error) {
	page, err := callVolume(ctx, v, protocol.MethodListReplicas, &protocol.ListReplicasRequest{
		ClusterId: v.clusterID, VolumeId: v.ID, StartAfterTransactionId: startAfter, Limit: maxBatchReplicas,
	})
	if page.GetHasUnscannedExtents() {
		v.hasUnscannedExtents.Store(true)
	}
	if records := page.GetRecordedVolumes(); len(records) > 0 {
		v.recordedVolumes.Store(&records)
	}
	return page, err
}

// getIndexState returns a page without replicas.
func (v *volumeHandle) getIndexState(ctx context.Context) (*protocol.ListReplicasResponse, error) {
	return v.listReplicas(ctx, math.MaxUint64)
}

// visitVolumes calls visit concurrently for each of volumes, and returns the first error.
func visitVolumes(
	ctx context.Context, volumes []*volumeHandle, visit func(context.Context, *volumeHandle) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(volumeConcurrency)
	for _, volume := range volumes {
		group.Go(func() error { return visit(ctx, volume) })
	}
	return group.Wait()
}

func (s *volumeSet) storeHandle(handle *volumeHandle) *volumeHandle {
	stored, _ := s.handles.LoadOrStore(handle.ID, handle)
	return stored.(*volumeHandle)
}

func (s *volumeSet) getVolume(ctx context.Context, id protocol.VolumeID) (*volumeHandle, error) {
	if stored, ok := s.handles.Load(id); ok {
		return stored.(*volumeHandle), nil
	}
	if _, err := s.listVolumes(ctx); err != nil {
		return nil, err
	}
	removed := &volumeHandle{VolumeReport: health.VolumeReport{ID: id, Name: fmt.Sprint(id)}, isReplaced: true}
	removed.failure.Store(new(fmt.Errorf("volume %d has been removed", id)))
	return s.storeHandle(removed), nil
}

// callVolume repeats an idempotent call until it succeeds or callTimeout has passed.
func callVolume[Request, Response rpc.Message](
	ctx context.Context, volume *volumeHandle, method rpc.Method[Request, Response], request Request,
) (response Response, err error) {
	if volume.failure.Load() == nil {
		if err := volume.calls.Acquire(ctx, 1); err != nil {
			return response, err
		}
		defer volume.calls.Release(1)
	}
	if failure := volume.failure.Load(); failure != nil {
		return response, *failure
	}
	ctx, cancel := context.WithTimeoutCause(ctx, callTimeout, fmt.Errorf("no answer within %v", callTimeout))
	defer cancel()
	err = operator.WaitUntil(ctx, func() (err error) {
		response, err = method.Call(ctx, volume.peer, request)
		return err
	})
	if err != nil {
		volume.failure.Store(&err)
	}
	return response, err
}

// findFaults returns the health of those of transactionIDs whose replicas are not intact.
func (v *volumeHandle) findFaults(
	ctx context.Context, transactionIDs []protocol.TransactionID, verifiesPayload bool,
) (map[protocol.TransactionID]Health, error) {
	response, err := callVolume(ctx, v, protocol.MethodCheckReplicas, &protocol.CheckReplicasRequest{
		ClusterId: v.clusterID, VolumeId: v.ID, TransactionIds: transactionIDs, VerifyPayload: verifiesPayload,
	})
	faults := make(map[protocol.TransactionID]Health)
	for _, id := range response.GetDamagedTransactionIds() {
		faults[id] = HealthDamaged
	}
	for _, id := range response.GetUnreadableTransactionIds() {
		faults[id] = HealthReadError
	}
	return faults, err
}

// callCoordinator makes a linearizable read, and backs off while the coordinators are overloaded or unavailable.
func callCoordinator[Request, Response rpc.Message](
	ctx context.Context, admin *operator.Client, method rpc.Method[Request, Response], request Request,
) (response Response, err error) {
	deadline := time.Now().Add(callTimeout)
	waitErr := operator.WaitUntil(ctx, func() error {
		response, err = routing.CallAny(ctx, admin.Router, method, request)
		code := protocol.GetCode(err)
		if (code == protocol.Code_OVERLOADED || code == protocol.Code_UNAVAILABLE) && time.Now().Before(deadline) {
			return err
		}
		return nil
	})
	return response, cmp.Or(waitErr, err)
}
