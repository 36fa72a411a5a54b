package fsck

import (
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ProblemSharedDomain means that two replicas of a chunk are in one of 3 or more failure domains (R21).
const ProblemSharedDomain ProblemKind = "shared-domain"

// findSharedDomain returns a failure domain that holds two of the chunk's replicas, or "".
func (c ChunkReport) findSharedDomain() string {
	for index, replica := range c.Replicas {
		isInSameDomain := func(other *ReplicaReport) bool { return other.FailureDomain == replica.FailureDomain }
		if replica.FailureDomain != "" && slices.ContainsFunc(c.Replicas[:index], isInSameDomain) {
			return replica.FailureDomain
		}
	}
	return ""
}

// checkDomains makes report unhealthy if a chunk shares a failure domain although the cluster has enough.
func (i *inspector) checkDomains(report *ObjectReport) {
	domainCount := int(i.domainCount.Load())
	for index := range report.Chunks {
		chunk := &report.Chunks[index]
		if !placement.CanSeparate(chunk.layout, domainCount) {
			continue
		}
		if chunk.SharedDomain = chunk.findSharedDomain(); chunk.SharedDomain != "" {
			report.IsHealthy = false
		}
	}
}

func (r *Result) addSharedDomains(report *ObjectReport) {
	for index, chunk := range report.Chunks {
		if chunk.SharedDomain != "" {
			r.SharedDomainCount++
			r.addProblem(Problem{
				Kind: ProblemSharedDomain, Bucket: report.entry.Owner.Bucket, Key: report.entry.Owner.Key,
				Version: report.getVersion(),
				Detail:  fmt.Sprintf("chunk %d has several replicas in failure domain %q", index, chunk.SharedDomain),
			})
		}
	}
}

func (v *volumeHandle) isInDomain(name string) bool {
	return v.FailureDomain == protocol.NormalizeFailureDomain(name)
}
