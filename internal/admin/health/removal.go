package health

import (
	"fmt"
	"slices"
)

// PlanRemoval returns the number of voting coordinators that remain if address is removed after addedAddresses have
// joined. It fails if address is not a member, or if the remaining ones would have no working majority.
func (r *Report) PlanRemoval(address string, addedAddresses []string) (voterCount int, err error) {
	if !slices.Contains(r.GetCoordinatorAddresses(), address) {
		return 0, fmt.Errorf("%s is not one of the coordinators %v", address, r.GetCoordinatorAddresses())
	}
	if slices.Contains(addedAddresses, address) {
		return 0, fmt.Errorf("%s cannot replace itself; a coordinator that keeps its address needs only a restart", address)
	}
	addedCount := len(addedAddresses)
	for _, coordinator := range r.Coordinators {
		if coordinator.IsVoter && slices.Contains(addedAddresses, coordinator.Address) {
			addedCount--
		}
	}
	voterCount, healthyCount := addedCount, addedCount
	for _, coordinator := range r.Coordinators {
		if coordinator.Address == address && coordinator.IsNonVoting && len(addedAddresses) > 0 {
			return 0, fmt.Errorf("%s is non-voting; use 'coordinator add --non-voting' and 'coordinator remove'", address)
		}
		if coordinator.Address == address || !coordinator.IsVoter {
			continue
		}
		voterCount++
		if coordinator.State == StateLeader || coordinator.State == StateFollower {
			healthyCount++
		}
	}
	if healthyCount <= voterCount/2 {
		return 0, fmt.Errorf("without %s, only %d of %d coordinators would be healthy, which is no majority",
			address, healthyCount, voterCount)
	}
	return voterCount, nil
}
