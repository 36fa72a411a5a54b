package registry

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A new disk joins only after a logged volume has recorded it. The records thus lead from the volumes of any backup to
// all later ones, which a recovery must search (R7) and fence (R17).

// needsDiskRecord reports whether request would add a new disk to a cluster that has witnesses.
func (r *Registry) needsDiskRecord(request *protocol.RegisterVolume) bool {
	if request.StoredEpoch != 0 || request.IsMoving || request.SupportedVersion < r.config.Proposer.GetClusterVersion() {
		return false
	}
	volumes := r.config.Liveness.GetSnapshot().Volumes
	isSameDisk := func(volume *liveness.Volume) bool { return bytes.Equal(volume.DiskId, request.DiskId) }
	return len(volumes) > 0 && !slices.ContainsFunc(volumes, isSameDisk) && len(r.config.Node.GetStatus().Witnesses) > 0
}

// recordNewDisk asks a few live volumes, and then all of volumes, to record the disk of request.
func (r *Registry) recordNewDisk(request *protocol.RegisterVolume, volumes []*liveness.Volume) error {
	addition := &protocol.Membership{
		ClusterId: r.config.ClusterID,
		Volumes:   newVolumeRecords([]*protocol.Volume{{DiskId: request.DiskId, Address: request.Address}}),
	}
	start := func(volume *liveness.Volume, callback func(*protocol.Empty, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodRecordMembership.Start(r.config.Client.GetPeer(volume.Address), addition, nil,
			func(response *protocol.Empty, payload *buffer.Buffer, err error) {
				// A cluster must be able to grow even if its volumes cannot write the record.
				if code := protocol.GetCode(err); code == protocol.Code_INTERNAL || code == protocol.Code_VOLUME_FULL {
					response, err = nil, nil
				}
				callback(response, payload, err)
			})
	}
	isRecorded := func(responses map[*liveness.Volume]*protocol.Empty) bool {
		for _, response := range responses {
			if response != nil {
				return true
			}
		}
		return false
	}
	live := slices.DeleteFunc(slices.Clone(volumes), func(volume *liveness.Volume) bool { return !volume.IsLive })
	live = live[:min(len(live), protocol.VolumeQuorumSize)]
	responses, _ := quorum.Gather(context.Background(), quorum.SyncTimeout, live, start, isRecorded)
	if isRecorded(responses) && r.hasUnfencedRecorder(responses) {
		return nil
	}
	responses, _ = quorum.Gather(context.Background(), quorum.SyncTimeout, volumes, start, nil)
	if r.hasUnfencedRecorder(responses) {
		return nil
	}
	err := protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"%q at %q has a new disk, and no other volume answers to record it; start one, or use the address of a dead one",
		request.Name, request.Address)
	r.refusals.add(request.Address, err, minReportedConflictDuration)
	return err
}

// hasUnfencedRecorder reports whether the register of a volume in responses names no other cluster. A volume of the
// previous release takes the record even if it is fenced, and the new disk would then grant the lease (R17).
func (r *Registry) hasUnfencedRecorder(responses map[*liveness.Volume]*protocol.Empty) bool {
	start := func(volume *liveness.Volume, callback func(*consensuspb.WitnessRegister, *buffer.Buffer, error)) rpc.Call {
		peer := r.config.Client.GetPeer(volume.Address)
		return consensuspb.MethodUpdateWitness.Start(peer, &consensuspb.WitnessRegister{}, nil, callback)
	}
	hasUnfenced := func(registers map[*liveness.Volume]*consensuspb.WitnessRegister) bool {
		for _, register := range registers {
			if register.ClusterId == 0 || register.ClusterId == r.config.ClusterID {
				return true
			}
		}
		return false
	}
	recorders := slices.Collect(maps.Keys(responses))
	registers, _ := quorum.Gather(context.Background(), quorum.SyncTimeout, recorders, start, hasUnfenced)
	return hasUnfenced(registers)
}
