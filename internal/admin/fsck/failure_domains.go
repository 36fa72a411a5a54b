package fsck

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
)

// ProblemSharedDomain means that two replicas of a chunk are in one of 3 or more failure domains (R21), or more
// fragments than placement.Domains.GetSeparationLimit.
const ProblemSharedDomain ProblemKind = "shared-domain"

// findSharedDomain returns a failure domain that holds more than limit of the chunk's replicas or fragments, or "".
func (c ChunkReport) findSharedDomain(limit int) string {
	for index, replica := range c.Replicas {
		isInSameDomain := func(other *ReplicaReport) bool { return other.FailureDomain == replica.FailureDomain }
		if replica.FailureDomain != "" && quorum.Count(c.Replicas[:index], isInSameDomain) >= limit {
			return replica.FailureDomain
		}
	}
	return ""
}

// checkDomains makes report unhealthy if a chunk shares a failure domain although the cluster has enough.
func (i *inspector) checkDomains(report *ObjectReport) {
	domains := i.domains.Load()
	if domains == nil || !placement.CanSeparate(protocol.PutLayout, domains.Count()) {
		return
	}
	for index := range report.Chunks {
		chunk, limit := &report.Chunks[index], 1
		if chunk.layout.IsStripe() {
			limit = domains.GetSeparationLimit(chunk.layout)
		}
		if chunk.SharedDomain = chunk.findSharedDomain(limit); chunk.SharedDomain != "" {
			report.IsHealthy = false
		}
	}
}

func (r *Result) addSharedDomains(report *ObjectReport) {
	for index, chunk := range report.Chunks {
		if chunk.SharedDomain != "" {
			r.SharedDomainCount++
			excess := "several replicas"
			if chunk.layout.IsStripe() {
				excess = "too many fragments"
			}
			r.addProblem(Problem{
				Kind: ProblemSharedDomain, Bucket: report.entry.Owner.Bucket, Key: report.entry.Owner.Key,
				Version: report.getVersion(),
				Detail:  fmt.Sprintf("chunk %d has %s in failure domain %q", index, excess, chunk.SharedDomain),
			})
		}
	}
}

func (v *volumeHandle) isInDomain(name string) bool {
	return v.FailureDomain == protocol.NormalizeFailureDomain(name)
}
