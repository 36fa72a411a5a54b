package operator

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
)

func describeRefusedPuts(r *Report) string {
	if r.AcceptsPuts {
		return ""
	}
	return fmt.Sprintf("puts are refused: fewer than %d volumes are writable", protocol.ReplicaCount)
}

func describeUnderReplication(r *Report) string {
	if count := int(r.Repair.UnderReplicatedCount); count > 0 {
		return english.Plural(count, "chunk has", "chunks have") + " an unavailable or damaged replica"
	}
	return ""
}

func describeTooFewDomains(r *Report) string {
	writableDomains := make(map[string]bool)
	for _, volume := range r.Volumes {
		if volume.State == StateWritable {
			writableDomains[volume.FailureDomain] = true
		}
	}
	if !r.AcceptsPuts || len(writableDomains) == 0 || len(writableDomains) >= protocol.ReplicaCount {
		return ""
	}
	return fmt.Sprintf("writable volumes are in only %s, so replicas of a new object share one",
		english.Plural(len(writableDomains), "failure domain", ""))
}
