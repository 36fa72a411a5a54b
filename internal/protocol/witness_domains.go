package protocol

import (
	"net"
	"slices"
	"strings"
)

// VolumeLocation is what a volume fails together with.
type VolumeLocation struct {
	// FailureDomain is normalized. Machine is the host of the volume's address in lower case, or "" if it has none.
	FailureDomain, Machine string
}

// NewVolumeLocation returns the location of the volume at address in failureDomain.
func NewVolumeLocation(failureDomain, address string) VolumeLocation {
	host, _, _ := net.SplitHostPort(address)
	return VolumeLocation{FailureDomain: NormalizeFailureDomain(failureDomain), Machine: strings.ToLower(host)}
}

// FindDomainWithoutWitness returns a failure domain of candidates that witnesses lacks, if the latter has only 1 or 2
// distinct failure domains, so that the loss of one ends the witnesses' majority. Otherwise it returns "".
func FindDomainWithoutWitness(witnesses, candidates []VolumeLocation) string {
	return findUnusedLocation(witnesses, candidates, func(location VolumeLocation) VolumeLocation {
		return VolumeLocation{FailureDomain: location.FailureDomain}
	}).FailureDomain
}

// FindMachineWithoutWitness is FindDomainWithoutWitness for machines.
func FindMachineWithoutWitness(witnesses, candidates []VolumeLocation) string {
	return findUnusedLocation(witnesses, candidates, func(location VolumeLocation) VolumeLocation {
		return location
	}).Machine
}

// findUnusedLocation compares locations by getKey, and returns a key or the zero value.
func findUnusedLocation(
	witnesses, candidates []VolumeLocation, getKey func(VolumeLocation) VolumeLocation,
) VolumeLocation {
	isUsed := map[VolumeLocation]bool{}
	for _, witness := range witnesses {
		isUsed[getKey(witness)] = true
	}
	isUnnamed := func(location VolumeLocation) bool { return location.FailureDomain == "" }
	if len(isUsed) == 0 || len(isUsed) > 2 || slices.ContainsFunc(witnesses, isUnnamed) {
		return VolumeLocation{}
	}
	for _, candidate := range candidates {
		if !isUnnamed(candidate) && !isUsed[getKey(candidate)] {
			return getKey(candidate)
		}
	}
	return VolumeLocation{}
}
