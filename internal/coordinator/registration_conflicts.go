package coordinator

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/quorum"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// After a power loss, the heartbeat of a volume's previous process stays current for HeartbeatTimeout, so a shorter
	// conflict is not reported.
	minReportedConflictDuration = 2 * protocol.HeartbeatTimeout
	// refusalLifetime exceeds the time between two attempts of a process that exits and is restarted.
	refusalLifetime = 15 * time.Second
	maxRefusalCount = 1024
)

// admitRegistration returns an error if request would displace a running volume, or comes from a mount point whose disk
// is missing (R12). Otherwise it removes from request what may not be logged. If ownsDisk, another process that has
// registered the disk of request is a clone, and is displaced.
func (l *leadership) admitRegistration(request *protocol.RegisterVolume, ownsDisk bool) error {
	var volumes []*protocol.Volume
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		volumes = append(volumes, volume.Volume)
	}
	if err := findMissingMount(volumes, request); err != nil {
		l.refusals.add(request.Address, err, 0)
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume *protocol.Volume) bool {
		return ownsDisk && bytes.Equal(volume.DiskId, request.DiskId)
	})
	if err := findRunningDuplicate(volumes, l.liveness.GetCurrentHeartbeat, request); err != nil {
		l.refusals.add(request.Address, err, minReportedConflictDuration)
		return err
	}
	if request.ProcessId = 0; l.proposer.GetClusterVersion() == protocol.ClusterVersion0 {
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

// findRunningDuplicate detects a second process with the disk ID or the address of a volume that sends heartbeats.
func findRunningDuplicate(
	volumes []*protocol.Volume, getHeartbeat func(protocol.VolumeID) *protocol.Heartbeat,
	request *protocol.RegisterVolume,
) error {
	for _, volume := range volumes {
		isSameDisk := bytes.Equal(volume.DiskId, request.DiskId)
		if !isSameDisk && volume.Address != request.Address {
			continue
		}
		switch heartbeat := getHeartbeat(volume.VolumeId); {
		case heartbeat.GetEpoch() < volume.Epoch:
		case !isSameDisk:
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"%q advertises %q, the address of volume %d (%q), which is running",
				request.Name, request.Address, volume.VolumeId, volume.Name)
		case heartbeat.ProcessId != request.ProcessId:
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"%q at %q has a copy of the data directory of volume %d, which is running at %q",
				request.Name, request.Address, volume.VolumeId, volume.Address)
		}
	}
	return nil
}

// ownsDisk reports whether the sender of request, which has answered at its address with report, takes precedence over
// the process that has registered its disk. It does if that process advertises the same address, or has first
// registered later: the sender held the lock of its directory then, so that process runs on a copy.
func (l *leadership) ownsDisk(request *protocol.RegisterVolume, report *protocol.MembershipReport) bool {
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		if bytes.Equal(volume.DiskId, request.DiskId) {
			return volume.Address == request.Address ||
				report.FirstEpoch != 0 && report.FirstEpoch < l.liveness.GetCurrentHeartbeat(volume.VolumeId).GetFirstEpoch()
		}
	}
	return false
}

// takesOverAddress reports whether request gives its disk an address that another disk has had.
func (l *leadership) takesOverAddress(request *protocol.RegisterVolume) (isTakeover bool) {
	for _, volume := range l.liveness.GetSnapshot().Volumes {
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
// other claimant may lack heartbeats only because it is paused or cut off (R12).
func (l *leadership) admitContestedRegistration(request *protocol.RegisterVolume) error {
	report := l.probeAddressFromVoters(request.Address)
	ownsAddress := report.GetProcessHash() == protocol.HashProcessID(request.ProcessId)
	isEarlierRelease := report != nil && report.ProcessHash == 0
	err := l.admitRegistration(request, ownsAddress && l.ownsDisk(request, report))
	if err != nil || ownsAddress || isEarlierRelease {
		return err
	}
	err = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"%q advertises %q, the address of another volume, and does not answer there", request.Name, request.Address)
	l.refusals.add(request.Address, err, minReportedConflictDuration)
	return err
}

// probeAddressFromVoters returns the first report that any voter obtains from address, or nil. The leader alone may be
// cut off from a volume that registers through a relay.
func (l *leadership) probeAddressFromVoters(address string) *protocol.MembershipReport {
	ctx, cancel := context.WithTimeout(context.Background(), quorum.SyncTimeout)
	defer cancel()
	request, voters := &protocol.ProbeAddressRequest{Address: address}, listVoters(l.node.GetStatus().Members)
	reports := make(chan *protocol.MembershipReport, len(voters))
	for _, voter := range voters {
		l.goroutines.Go(func() {
			var report *protocol.MembershipReport
			if voter == l.config.AdvertiseAddress {
				report, _ = l.probeAddress(ctx, request)
			} else {
				peer := l.client.GetPeer(voter).WithCluster(uint64(l.clusterID))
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

// probeAddress serves protocol.MethodProbeAddress.
func (c *coordinator) probeAddress(
	ctx context.Context, request *protocol.ProbeAddressRequest,
) (*protocol.MembershipReport, error) {
	report := quorum.GatherMemberships(ctx, c.client, quorum.SyncTimeout, []string{request.Address})[request.Address]
	if report == nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "no volume answers at %q", request.Address)
	}
	return &protocol.MembershipReport{ProcessHash: report.ProcessHash, FirstEpoch: report.FirstEpoch}, nil
}

// refusalLog holds the recent refusals of registrations, by address. Its zero value is empty.
type refusalLog struct {
	mutex    sync.Mutex
	refusals map[string]refusal
}

type refusal struct {
	message              string
	reportTime, lastTime time.Time
}

func (r refusal) isListed() bool {
	return !r.lastTime.Before(r.reportTime)
}

// add records a refusal, which is listed once it has been repeated for reportDelay.
func (r *refusalLog) add(address string, cause error, reportDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	entry, isKnown := r.refusals[address]
	if !isKnown {
		if len(r.refusals) >= maxRefusalCount {
			return
		}
		entry.reportTime = time.Now().Add(reportDelay)
	}
	if r.refusals == nil {
		r.refusals = map[string]refusal{}
	}
	entry.message, entry.lastTime = cause.Error(), time.Now()
	r.refusals[address] = entry
}

func (r *refusalLog) hasAddress(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	_, isKnown := r.refusals[address]
	return isKnown
}

func (r *refusalLog) remove(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.refusals, address)
}

func (r *refusalLog) removeExpired() {
	maps.DeleteFunc(r.refusals,
		func(_ string, entry refusal) bool { return time.Since(entry.lastTime) > refusalLifetime })
}

func (r *refusalLog) listMessages() (messages []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	for _, entry := range r.refusals {
		if entry.isListed() {
			messages = append(messages, entry.message)
		}
	}
	slices.Sort(messages)
	return messages
}

func (c *coordinator) countRefusedVolumes() uint64 {
	if leader := c.leadership.Load(); leader != nil {
		return uint64(len(leader.refusals.listMessages()))
	}
	return 0
}
