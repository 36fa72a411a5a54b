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
// is missing (R12). Otherwise it removes from request what may not be logged. If ownsAddress, the sender has answered
// at its address, so another process that has registered its disk there is the clone.
func (l *leadership) admitRegistration(request *protocol.RegisterVolume, ownsAddress bool) error {
	var volumes []*protocol.Volume
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		volumes = append(volumes, volume.Volume)
	}
	if err := findMissingMount(volumes, request); err != nil {
		l.refusals.add(request.Address, err, 0)
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume *protocol.Volume) bool {
		return ownsAddress && volume.Address == request.Address && bytes.Equal(volume.DiskId, request.DiskId)
	})
	if err := findRunningDuplicate(volumes, l.liveness.GetCurrentHeartbeat, request); err != nil {
		l.refusals.add(request.Address, err, minReportedConflictDuration)
		l.refusals.recordConflict(request, l.findDiskHeartbeat(request))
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

// findDiskHeartbeat returns the current heartbeat of the volume that has the disk of request, or nil.
func (l *leadership) findDiskHeartbeat(request *protocol.RegisterVolume) *protocol.Heartbeat {
	for _, volume := range l.liveness.GetSnapshot().Volumes {
		if bytes.Equal(volume.DiskId, request.DiskId) {
			return l.liveness.GetCurrentHeartbeat(volume.VolumeId)
		}
	}
	return nil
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
	report := quorum.GatherMemberships(
		context.Background(), l.client, quorum.SyncTimeout, []string{request.Address})[request.Address]
	ownsAddress := report.GetProcessHash() == protocol.HashProcessID(request.ProcessId)
	isClone := l.refusals.isClone(request)
	isEarlierRelease := report != nil && report.ProcessHash == 0
	if err := l.admitRegistration(request, ownsAddress); err != nil || ownsAddress || isEarlierRelease {
		return err
	}
	mayBeRestart := report == nil && !l.takesOverAddress(request) && !isClone
	if mayBeRestart && !l.refusals.isListed(request.Address) {
		return nil // Any conflict was with the last heartbeat of the volume's previous process.
	}
	err := protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"%q advertises %q, the address of another volume, and does not answer there", request.Name, request.Address)
	if !mayBeRestart { // The listed refusal may be another process's, so it must expire.
		l.refusals.add(request.Address, err, minReportedConflictDuration)
	}
	return err
}

// refusalLog holds the recent refusals of registrations, by address. Its zero value is empty.
type refusalLog struct {
	mutex    sync.Mutex
	refusals map[string]refusal
}

type refusal struct {
	message              string
	reportTime, lastTime time.Time
	// firstHeartbeat is that of the volume with the same disk, when the process with processID was first refused.
	processID      uint64
	firstHeartbeat *protocol.Heartbeat
	// isClone means that the volume has sent further heartbeats, so that process is not its successor.
	isClone bool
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

// recordConflict follows the add of a conflict with a running volume. heartbeat is the result of findDiskHeartbeat.
func (r *refusalLog) recordConflict(request *protocol.RegisterVolume, heartbeat *protocol.Heartbeat) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, isKnown := r.refusals[request.Address]
	if !isKnown {
		return
	}
	if entry.processID != request.ProcessId {
		entry.processID, entry.firstHeartbeat, entry.isClone = request.ProcessId, heartbeat, false
	}
	entry.isClone = entry.isClone || heartbeat.GetProcessId() != entry.firstHeartbeat.GetProcessId() ||
		heartbeat.GetSequence() > entry.firstHeartbeat.GetSequence()
	r.refusals[request.Address] = entry
}

func (r *refusalLog) hasAddress(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	_, isKnown := r.refusals[address]
	return isKnown
}

func (r *refusalLog) isListed(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry, isKnown := r.refusals[address]
	return isKnown && entry.isListed()
}

func (r *refusalLog) isClone(request *protocol.RegisterVolume) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry := r.refusals[request.Address]
	return entry.isClone && entry.processID == request.ProcessId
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
