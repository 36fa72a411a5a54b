package registry

import (
	"context"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	witnessCheckInterval = 250 * time.Millisecond
	witnessChangeTimeout = 5 * time.Second
)

// MaintainWitnesses keeps the logged witness set on healthy volumes. The volumes learn of a set before it is logged, so
// that a restore of earlier metadata finds and fences it.
func (r *Registry) MaintainWitnesses(ctx context.Context) {
	announcer := membershipAnnouncer{client: r.config.Client, announcements: map[protocol.VolumeID]announcement{}}
	// A recovery from the previous leader needs the end of its term.
	announcer.announceMembership(ctx, r.config.Liveness.GetSnapshot().Volumes, r.newMembership(nil))
	async.RunPeriodically(ctx, witnessCheckInterval, func() {
		current, volumes := r.config.Node.GetStatus().Witnesses, r.config.Liveness.GetSnapshot()
		for _, volume := range volumes.Volumes {
			// Its outage explains the failed enrollments, so they must not exclude the volume after its return.
			hasAddress := func(witness consensus.Witness) bool { return witness.Address == volume.Address }
			if !volume.IsLive && !volume.IsReplaced && !slices.ContainsFunc(current, hasAddress) {
				r.config.Node.ClearWitnessFailure(volume.Address)
			}
		}
		selected := selectWitnesses(current, volumes, r.getDownDuration, r.config.Node.GetWitnessFailure)
		announcer.announceMembership(ctx, volumes.Volumes, r.newMembership(selected))
		if selected == nil {
			return
		}
		changeContext, cancel := context.WithTimeout(ctx, witnessChangeTimeout)
		defer cancel()
		if err := r.config.Node.SetWitnesses(changeContext, selected); err == nil {
			r.config.Logger.Info("changed the witnesses", "witnesses", selected)
		} else if ctx.Err() == nil {
			r.config.Logger.Warn("witnesses were not changed", "error", err)
		}
	})
}

// getDownDuration ends the wait for a witness that is down once an operator has given it up. The waiver does not
// survive a restart, which so needs the new set.
func (r *Registry) getDownDuration(id protocol.VolumeID) time.Duration {
	if r.config.Node.HasWaiver() {
		return protocol.WitnessDownTimeout
	}
	return r.config.Liveness.GetDownDuration(id)
}

// GetAnnouncedAddress returns the address of a running volume that has not registered yet, or "". Without a leader the
// log cannot learn that a witness has moved. A refused clone has not registered either, so the original
// gets time to appear.
func GetAnnouncedAddress(store *metadata.Store, tracker *liveness.Tracker, id protocol.VolumeID) string {
	heartbeat := tracker.GetCurrentHeartbeat(id)
	// The witness set follows a registration only with the next change of the configuration.
	if heartbeat.GetEpoch() == 0 && tracker.IsSoleSender(id) ||
		heartbeat.GetAddress() == store.GetVolume(id).GetAddress() {
		return heartbeat.GetAddress()
	}
	return ""
}
