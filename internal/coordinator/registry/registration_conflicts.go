package registry

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// After a power loss, the heartbeat of a volume's previous process stays current for HeartbeatTimeout, so a shorter
// conflict is not reported.
const minReportedConflictDuration = 2 * protocol.HeartbeatTimeout

// admitRegistration returns an error if request would displace a running volume, or comes from a mount point whose disk
// is missing (R12). Otherwise it removes from request what may not be logged. If ownsDisk, another process that has
// registered the disk of request is a clone, and is displaced.
func (r *Registry) admitRegistration(request *protocol.RegisterVolume, ownsDisk bool) error {
	var volumes []*protocol.Volume
	for _, volume := range r.config.Liveness.GetSnapshot().Volumes {
		volumes = append(volumes, volume.Volume)
	}
	if err := findMissingMount(volumes, request); err != nil {
		r.refusals.add(request.Address, err, 0)
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume *protocol.Volume) bool {
		return ownsDisk && bytes.Equal(volume.DiskId, request.DiskId)
	})
	if heartbeat, err := findRunningDuplicate(volumes, r.config.Liveness.GetCurrentHeartbeat, request); err != nil {
		r.refusals.addConflict(request.Address, err, minReportedConflictDuration, heartbeat)
		return err
	}
	if request.ProcessId = 0; r.config.Proposer.GetClusterVersion() == protocol.ClusterVersion0 {
		request.Location = nil
	}
	return nil
}

// findMissingMount detects a new disk ID in a directory that used to be on a file system of its own, and is now on the
// one that holds that file system's mount point.
func findMissingMount(volumes []*protocol.Volume, request *protocol.RegisterVolume) error {
	isKnownDisk := func(volume *protocol.Volume) bool { return bytes.Equal(volume.DiskId, request.DiskId) }
	if request.Location == nil || request.IsMoving || slices.ContainsFunc(volumes, isKnownDisk) {
		return nil
	}
	for _, volume := range volumes {
		if volume.Address != request.Address || volume.Location.GetPath() != request.Location.Path {
			continue
		}
		previous, current := volume.Location.GetPathInFileSystem(), request.Location.PathInFileSystem
		if previous != current && strings.HasSuffix(current, strings.TrimSuffix(previous, "/")) {
			return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
				"the disk of volume %d at %q is not mounted: %q is empty and on another file system than at the last "+
					"start (its path from the file system's root is %q, expected %q); "+
					"mount a disk there, or choose another data directory",
				volume.VolumeId, request.Address, request.Location.Path, current, previous)
		}
	}
	return nil
}

// findRunningDuplicate detects a second process with the disk ID or the address of a volume that sends heartbeats. In
// the first case it also returns the last of those.
func findRunningDuplicate(
	volumes []*protocol.Volume, getHeartbeat func(protocol.VolumeID) *protocol.Heartbeat,
	request *protocol.RegisterVolume,
) (*protocol.Heartbeat, error) {
	for _, volume := range volumes {
		isSameDisk := bytes.Equal(volume.DiskId, request.DiskId)
		if !isSameDisk && volume.Address != request.Address {
			continue
		}
		switch heartbeat := getHeartbeat(volume.VolumeId); {
		case heartbeat.GetEpoch() < volume.Epoch:
		case !isSameDisk:
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"%q advertises %q, the address of volume %d (%q), which is running",
				request.Name, request.Address, volume.VolumeId, volume.Name)
		case heartbeat.ProcessId != request.ProcessId:
			return heartbeat, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"%q at %q has a copy of the data directory of volume %d, which is running at %q",
				request.Name, request.Address, volume.VolumeId, volume.Address)
		}
	}
	return nil, nil
}

// ownsDisk reports whether the sender of request, which has answered at its address with report, takes precedence over
// the process that has registered its disk. It does if that process advertises the same address, or has first
// registered later: the sender held the lock of its directory then, so that process runs on a copy.
func (r *Registry) ownsDisk(request *protocol.RegisterVolume, report *protocol.MembershipReport) bool {
	for _, volume := range r.config.Liveness.GetSnapshot().Volumes {
		if bytes.Equal(volume.DiskId, request.DiskId) {
			return volume.Address == request.Address ||
				report.FirstEpoch != 0 && report.FirstEpoch < r.config.Liveness.GetCurrentHeartbeat(volume.VolumeId).GetFirstEpoch()
		}
	}
	return false
}

// takesOverAddress reports whether request gives its disk an address that another disk has had.
func (r *Registry) takesOverAddress(request *protocol.RegisterVolume) (isTakeover bool) {
	for _, volume := range r.config.Liveness.GetSnapshot().Volumes {
		switch {
		case volume.Address != request.Address:
		case !bytes.Equal(volume.DiskId, request.DiskId):
			isTakeover = true
		case !volume.IsLost():
			return false
		}
	}
	return isTakeover
}

// admitContestedRegistration is admitRegistration that also requires the address of request to lead to its sender. The
// other claimant may lack heartbeats only because it is paused or cut off (R12). If it was last heard before the
// sender appeared, the sender counts as its restart, as it would have after a later start.
func (r *Registry) admitContestedRegistration(request *protocol.RegisterVolume) error {
	report := r.probeAddressFromVoters(request.Address)
	ownsAddress := report.GetProcessHash() == protocol.HashProcessID(request.ProcessId)
	isEarlierRelease := report != nil && report.ProcessHash == 0
	err := r.admitRegistration(request, ownsAddress && r.ownsDisk(request, report))
	if err != nil || ownsAddress || isEarlierRelease {
		return err
	}
	if report == nil && r.refusals.mayBeRestart(request.Address) && !r.takesOverAddress(request) {
		return nil
	}
	err = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"%q advertises %q, the address of another volume, and does not answer there", request.Name, request.Address)
	r.refusals.add(request.Address, err, minReportedConflictDuration)
	return err
}

// probeAddressFromVoters returns the first report that any voter obtains from address, or nil. The leader alone may be
// cut off from a volume that registers through a relay.
func (r *Registry) probeAddressFromVoters(address string) *protocol.MembershipReport {
	ctx, cancel := context.WithTimeout(context.Background(), quorum.SyncTimeout)
	defer cancel()
	request, voters := &protocol.ProbeAddressRequest{Address: address}, r.config.Node.GetStatus().ListVoters()
	reports := make(chan *protocol.MembershipReport, len(voters))
	for _, voter := range voters {
		r.config.Goroutines.Go(func() {
			var report *protocol.MembershipReport
			if voter == r.config.Address {
				report, _ = ProbeAddress(ctx, r.config.Client, request)
			} else {
				peer := r.config.Client.GetPeer(voter).WithCluster(uint64(r.config.ClusterID))
				report, _ = protocol.MethodProbeAddress.Call(ctx, peer, request)
			}
			reports <- report
		})
	}
	for range voters {
		if report := <-reports; report != nil {
			return report
		}
	}
	return nil
}

// ProbeAddress serves protocol.MethodProbeAddress.
func ProbeAddress(
	ctx context.Context, client *rpc.Client, request *protocol.ProbeAddressRequest,
) (*protocol.MembershipReport, error) {
	report := quorum.GatherMemberships(ctx, client, quorum.SyncTimeout, []string{request.Address})[request.Address]
	if report == nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "no volume answers at %q", request.Address)
	}
	return &protocol.MembershipReport{ProcessHash: report.ProcessHash, FirstEpoch: report.FirstEpoch}, nil
}
