package registry

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// announcementRetryDelay follows a failed call.
const announcementRetryDelay = 2 * time.Second

// downAnnouncementInterval is the time between two calls to a volume that is down and may not know the voters.
const downAnnouncementInterval = 5 * time.Second

// maxRecordedTermCount bounds the ended terms in a membership. A recovery from a survivor that has missed more
// elections cannot tell where its term ended, and must be forced.
const maxRecordedTermCount = 1024

// announcement is the last call that told a volume the membership.
type announcement struct {
	epoch      uint64
	membership *protocol.Membership
	// retryTime is zero if the call succeeded.
	retryTime time.Time
}

// membershipAnnouncer keeps the membership on the disks of the live volumes current (R17).
type membershipAnnouncer struct {
	client        *rpc.Client
	announcements map[protocol.VolumeID]announcement
	// latest is the last membership that differed from its predecessor.
	latest *protocol.Membership
	// nextDownAnnouncementTime is when announceVotersToDownVolumes may next call.
	nextDownAnnouncementTime time.Time
}

// newMembership returns what the volumes record. nextWitnesses, unless nil, is about to be proposed.
func (r *Registry) newMembership(nextWitnesses []consensus.Witness) *protocol.Membership {
	membership := r.config.Node.GetMembership(r.config.Proposer.GetTerm(), nextWitnesses)
	membership.Volumes = newVolumeRecords(r.config.Store.ListVolumes())
	membership.HasCellList = r.config.Store.GetCellState().HasCellList()
	membership.EndedTerms = r.config.Store.ListEndedTerms(maxRecordedTermCount)
	for _, term := range membership.EndedTerms {
		term.ClusterId = membership.ClusterId
	}
	return membership
}

func newVolumeRecords(volumes []*protocol.Volume) []*protocol.RecordedVolume {
	records := make([]*protocol.RecordedVolume, len(volumes))
	for index, volume := range volumes {
		records[index] = &protocol.RecordedVolume{
			DiskHash: protocol.HashDiskID(volume.DiskId), Address: volume.Address,
			IsRemoved: volume.State == protocol.VolumeState_VOLUME_REMOVED,
		}
	}
	return records
}

// announceMembership waits up to quorum.QueryTimeout for those of volumes that have yet to record membership.
func (a *membershipAnnouncer) announceMembership(
	ctx context.Context, volumes []*liveness.Volume, membership *protocol.Membership,
) {
	isFirst := a.latest == nil // A new leader may lack heartbeats of running volumes.
	if membership.EqualVT(a.latest) {
		membership = a.latest
	}
	a.latest = membership
	if !isFirst {
		a.announceVotersToDownVolumes(volumes)
	}
	var outdated []*liveness.Volume
	for _, volume := range volumes {
		last := a.announcements[volume.VolumeId]
		isRetryDue := !last.retryTime.IsZero() && time.Now().After(last.retryTime)
		if (volume.IsLive || isFirst) && (last.epoch != volume.Epoch || membership != last.membership || isRetryDue) {
			outdated = append(outdated, volume)
		}
	}
	start := func(volume *liveness.Volume, callback func(*protocol.Empty, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodRecordMembership.Start(a.client.GetPeer(volume.Address), membership, nil, callback)
	}
	replies, _ := quorum.Gather(ctx, quorum.QueryTimeout, outdated, start, nil)
	for _, volume := range outdated {
		sent := announcement{epoch: volume.Epoch, membership: membership}
		if _, isRecorded := replies[volume]; !isRecorded {
			sent.retryTime = time.Now().Add(announcementRetryDelay)
		}
		a.announcements[volume.VolumeId] = sent
	}
}

// announceVotersToDownVolumes sends the latest membership without waiting. Such a volume may be running, and send its
// heartbeats only to coordinators that have been replaced.
func (a *membershipAnnouncer) announceVotersToDownVolumes(volumes []*liveness.Volume) {
	if time.Now().Before(a.nextDownAnnouncementTime) {
		return
	}
	a.nextDownAnnouncementTime = time.Now().Add(downAnnouncementInterval)
	for _, volume := range volumes {
		last := a.announcements[volume.VolumeId]
		knowsVoters := last.retryTime.IsZero() &&
			slices.Equal(last.membership.GetApplied().GetVoterAddresses(), a.latest.GetApplied().GetVoterAddresses())
		if !volume.IsLive && !volume.IsReplaced && !knowsVoters {
			protocol.MethodRecordMembership.Start(a.client.GetPeer(volume.Address), a.latest, nil,
				func(*protocol.Empty, *buffer.Buffer, error) {})
		}
	}
}
