package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

// volumeSearch follows the memberships that the volumes have recorded to the volumes and witnesses of later states.
type volumeSearch struct {
	latest membershipTable
	// diskAddresses holds each known address of each disk of the predecessor. Both maps are keyed by disk hash.
	diskAddresses map[uint64][]string
	isRemoved     map[uint64]bool
	// reports has an entry for each address that was asked, which is nil if it has not answered.
	reports map[string]*protocol.MembershipReport
}

func newVolumeSearch(logged *protocol.Membership, volumes []*protocol.Volume) *volumeSearch {
	s := &volumeSearch{
		latest: membershipTable{logged.ClusterId: logged}, diskAddresses: map[uint64][]string{},
		isRemoved: map[uint64]bool{}, reports: map[string]*protocol.MembershipReport{},
	}
	for _, volume := range volumes {
		s.addDisk(protocol.HashDiskID(volume.DiskId), volume.Address, volume.State == protocol.VolumeState_VOLUME_REMOVED)
	}
	return s
}

func (s *volumeSearch) addDisk(diskHash uint64, address string, isRemoved bool) {
	if isRemoved {
		s.isRemoved[diskHash] = true
	} else if !slices.Contains(s.diskAddresses[diskHash], address) {
		s.diskAddresses[diskHash] = append(s.diskAddresses[diskHash], address)
	}
}

func (s *volumeSearch) askVolumes(ctx context.Context, client *rpc.Client) {
	for pending := s.listUnaskedAddresses(); len(pending) > 0; pending = s.listUnaskedAddresses() {
		reports := quorum.GatherHistories(ctx, client, pending)
		for _, address := range pending {
			s.reports[address] = reports[address]
		}
		// One report can show that the disk of another belongs to the predecessor.
		for index := slices.IndexFunc(pending, s.isOwnVolume); index >= 0; index = slices.IndexFunc(pending, s.isOwnVolume) {
			s.addMembership(reports[pending[index]].Membership)
			pending = slices.Delete(pending, index, index+1)
		}
	}
}

func (s *volumeSearch) addMembership(membership *protocol.Membership) {
	if membership.GetClusterId() != 0 {
		s.latest.addMembership(membership)
	}
	for _, record := range membership.GetVolumes() {
		s.addDisk(record.DiskHash, record.Address, record.IsRemoved)
	}
}

func (s *volumeSearch) listUnaskedAddresses() []string {
	addresses := slices.Concat(s.latest.listWitnessSets()...)
	for _, diskAddresses := range s.diskAddresses {
		addresses = append(addresses, diskAddresses...)
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool {
		_, wasAsked := s.reports[address]
		return wasAsked
	})
}

// isOwnVolume reports whether a disk of the predecessor has answered at address. After an earlier restore, it belongs
// to another cluster, which is replaced too.
func (s *volumeSearch) isOwnVolume(address string) bool {
	report := s.reports[address]
	return s.latest[report.GetMembership().GetClusterId()] != nil || s.diskAddresses[report.GetDiskHash()] != nil
}

// checkComplete returns nil if the search has reached every volume that the predecessor can use as a witness. Any
// volume may be the only one to have recorded a later one (R17).
func (s *volumeSearch) checkComplete() error {
	hasRecord, hasAnswered := false, map[uint64]bool{}
	for address, report := range s.reports {
		hasRecord = hasRecord || s.isOwnVolume(address) && report.Membership.GetClusterId() != 0
		hasAnswered[report.GetDiskHash()] = true
	}
	var silent, unrecorded []string
	for diskHash, addresses := range s.diskAddresses {
		// A disk counts as replaced only if other disks have all of its addresses, because any may be its latest.
		for _, address := range addresses {
			switch {
			case s.isRemoved[diskHash] || hasAnswered[diskHash] || s.isOwnVolume(address):
			case s.reports[address] == nil:
				silent = append(silent, address)
			default:
				unrecorded = append(unrecorded, address)
			}
		}
	}
	slices.Sort(silent)
	slices.Sort(unrecorded)
	switch {
	case len(silent) > 0:
		return fmt.Errorf("the volumes at %q do not answer", slices.Compact(silent))
	case len(unrecorded) > 0:
		return fmt.Errorf("the volumes at %q run an earlier release or have other disks", slices.Compact(unrecorded))
	case !hasRecord:
		return errors.New("no volume has recorded the witnesses, as under an earlier release")
	default:
		return nil
	}
}
