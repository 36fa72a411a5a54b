package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/consensus/witness"
)

// usesZones reports whether a coordinator or a gateway has a --failure-domain. An operator sets those in a cluster that
// is meant to survive the loss of a whole domain.
func (r *Report) usesZones() bool {
	return slices.ContainsFunc(r.Coordinators, func(node CoordinatorReport) bool { return node.FailureDomain != "" }) ||
		slices.ContainsFunc(r.Gateways, func(node GatewayReport) bool { return node.FailureDomain != "" })
}

// describeCriticalDomain names a domain without which fewer than quorumSize of the members remain, or returns "".
// domains has an element per member, which is "" if its domain is unknown.
func describeCriticalDomain(domains []string, quorumSize int, memberNoun string) string {
	counts := map[string]int{}
	for _, domain := range domains {
		counts[domain]++
	}
	for _, domain := range slices.Sorted(maps.Keys(counts)) {
		if domain != "" && len(domains)-counts[domain] < quorumSize {
			return fmt.Sprintf("failure domain %s has %d of the %d %s, so its loss stops the cluster",
				domain, counts[domain], len(domains), memberNoun)
		}
	}
	return ""
}

func describeVoterDomains(r *Report) string {
	var domains, unlabelledAddresses []string
	for _, coordinator := range r.Coordinators {
		if !coordinator.IsVoter {
			continue
		}
		domains = append(domains, coordinator.FailureDomain)
		// A coordinator that is down or has an empty disk reports nothing.
		if coordinator.FailureDomain == "" && coordinator.Activity.GetIsReady() {
			unlabelledAddresses = append(unlabelledAddresses, coordinator.Address)
		}
	}
	if line := describeCriticalDomain(domains, len(domains)/2+1, "voting coordinators"); line != "" {
		return line
	}
	if len(unlabelledAddresses) == 0 || !r.usesZones() {
		return ""
	}
	return "it is unknown whether the coordinators survive the loss of a failure domain: set --failure-domain on " +
		strings.Join(unlabelledAddresses, ", ")
}

func describeWitnessDomains(r *Report) string {
	if !r.usesZones() {
		return ""
	}
	var domains []string
	for _, volume := range r.Volumes {
		if volume.IsWitness {
			domains = append(domains, volume.FailureDomain)
		}
	}
	return describeCriticalDomain(domains, witness.GetWriteQuorum(len(domains)), "witnesses")
}

// describeGatewaysOutsideDomains finds a mistyped name, which would silently send every read to any zone.
func describeGatewaysOutsideDomains(r *Report) string {
	return describeGateways(r, func(gateway GatewayReport) string {
		isLocal := func(volume VolumeReport) bool { return volume.FailureDomain == gateway.FailureDomain }
		if gateway.FailureDomain == "" || slices.ContainsFunc(r.Volumes, isLocal) {
			return ""
		}
		return "is in failure domain " + gateway.FailureDomain + ", which has no volume"
	})
}
