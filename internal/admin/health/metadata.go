package health

import (
	"fmt"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// listCoordinatorsWith returns the addresses of the coordinators whose state check satisfies isSelected.
func (r *Report) listCoordinatorsWith(isSelected func(*protocol.StateCheck) bool) string {
	var addresses []string
	for _, coordinator := range r.Coordinators {
		if isSelected(coordinator.StateCheck) {
			addresses = append(addresses, coordinator.Address)
		}
	}
	return strings.Join(addresses, ", ")
}

func describeDifferentMetadata(r *Report) string {
	if addresses := r.listCoordinatorsWith((*protocol.StateCheck).GetIsDifferent); addresses != "" {
		return fmt.Sprintf("the metadata of %s differs from the leader's, so answers may be wrong", addresses)
	}
	return ""
}

func describeRebuildingCoordinators(r *Report) string {
	if addresses := r.listCoordinatorsWith((*protocol.StateCheck).GetIsRebuilding); addresses != "" {
		return fmt.Sprintf("the metadata of %s is damaged, and is being copied from another coordinator", addresses)
	}
	return ""
}

func describeUnverifiedCoordinators(r *Report) string {
	addresses := r.listCoordinatorsWith(func(check *protocol.StateCheck) bool {
		return check.GetIsUnverified() && !check.GetIsRebuilding()
	})
	if addresses == "" {
		return ""
	}
	var voterCount, unverifiedCount int
	for _, coordinator := range r.Coordinators {
		if coordinator.IsVoter {
			if voterCount++; coordinator.State == StateDown || coordinator.StateCheck.GetIsUnverified() {
				unverifiedCount++
			}
		}
	}
	line := fmt.Sprintf("the metadata of %s is a copy that the other coordinators have yet to verify", addresses)
	if voterCount-unverifiedCount <= voterCount/2 {
		line += "; no space is freed until then"
	}
	if altered := r.listCoordinatorsWith((*protocol.StateCheck).GetHasAlteredRows); altered != "" {
		line += "; rows are missing or changed on " + altered + ", so answers may be wrong"
	}
	return line
}

func describeRebuildEvidence(r *Report) string {
	if addresses := r.listCoordinatorsWith((*protocol.StateCheck).GetHasEvidence); addresses != "" {
		return fmt.Sprintf("%s found damage and rebuilt; check the disk, then delete the subdirectory 'damaged'",
			addresses)
	}
	return ""
}
