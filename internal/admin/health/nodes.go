package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
)

func describeCoordinatorsIn(state State) func(*Report) string {
	return func(r *Report) string {
		var addresses []string
		for _, coordinator := range r.Coordinators {
			if coordinator.State == state {
				addresses = append(addresses, coordinator.Address)
			}
		}
		switch len(addresses) {
		case 0:
			return ""
		case 1:
			return fmt.Sprintf("coordinator %s is %s", addresses[0], state)
		default:
			return fmt.Sprintf("coordinators %s are %s", strings.Join(addresses, ", "), state)
		}
	}
}

func describeVolumesIn(state State) func(*Report) string {
	return func(r *Report) string {
		if count := r.CountVolumes()[state]; count > 0 {
			return english.Plural(count, "volume is ", "volumes are ") + string(state)
		}
		return ""
	}
}

func describeFlappingVolumes(r *Report) string {
	var names []string
	for _, volume := range r.Volumes {
		if volume.IsFlapping && !volume.IsRetired() {
			names = append(names, volume.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "volumes that are up, but fail repeatedly: " + strings.Join(names, ", ")
}

func describeUnreachableVolumes(r *Report) string {
	index := slices.IndexFunc(r.Volumes, func(volume VolumeReport) bool { return volume.State == StateUnreachable })
	if index < 0 {
		return ""
	}
	return fmt.Sprintf("%s despite heartbeats: %s", describeVolumesIn(StateUnreachable)(r), r.Volumes[index].ProbeError)
}

func describeFailedLookup(r *Report) string {
	if r.LookupError == "" {
		return ""
	}
	return "gets fail: " + r.LookupError
}

// describeVoterCount returns a check that fails if exactly failingCount coordinators vote.
func describeVoterCount(failingCount int) func(*Report) string {
	return func(r *Report) string {
		voterCount := 0
		for _, coordinator := range r.Coordinators {
			if coordinator.IsVoter {
				voterCount++
			}
		}
		if voterCount != failingCount {
			return ""
		}
		return fmt.Sprintf("the cluster has only %s, so the failure of one stops it",
			english.Plural(voterCount, "voting coordinator", ""))
	}
}
