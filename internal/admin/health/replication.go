package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/placement"
	"github.com/zalvora/zalstore/internal/protocol"
)

func describeRefusedPuts(r *Report) string {
	if r.AcceptsPuts {
		return ""
	}
	if r.PutRefusal != "" {
		return "puts are refused: " + r.PutRefusal
	}
	if r.CountVolumes()[StateWritable] >= protocol.PutLayout.CountShards() {
		return "puts are refused: all writable volumes are in one failure domain"
	}
	return fmt.Sprintf("puts are refused: fewer than %d volumes are writable", protocol.PutLayout.CountShards())
}

// describeChunks returns "" for a count of 0.
func describeChunks(count uint64, condition string) string {
	if count == 0 {
		return ""
	}
	return english.Plural(int(count), "chunk has ", "chunks have ") + condition
}

func describeUnreadableChunks(r *Report) string {
	return describeChunks(
		r.Repair.Chunks.UnreadableCount,
		r.addStripeCondition("no readable replica", "too few fragments"),
	)
}

func describeSingleReplicas(r *Report) string {
	return describeChunks(r.Repair.Chunks.OneReadableCount,
		r.addStripeCondition("only 1 readable replica", "no fragment to spare"))
}

func describeUnderReplication(r *Report) string {
	chunks := r.Repair.Chunks
	count := r.Repair.UnderReplicatedCount - chunks.OneReadableCount - chunks.UnreadableCount
	if !chunks.IsComplete {
		return describeChunks(
			count,
			r.addStripeCondition("at most 2 readable replicas", "a missing fragment")+" (still counting)",
		)
	}
	return describeChunks(count, r.addStripeCondition("2 readable replicas", "a missing fragment"))
}

func describeSharedDomains(r *Report) string {
	return describeChunks(r.Repair.SharedDomainCount,
		r.addStripeCondition("several replicas in one failure domain", "too many fragments in one"))
}

func describeDomainRecount(r *Report) string {
	if !r.Repair.IsRecountingSharedChunks {
		return ""
	}
	return "the chunks with several replicas in one failure domain are being counted"
}

func describeMassOutage(r *Report) string {
	if !r.Repair.IsMassOutage {
		return ""
	}
	return "over a third of the volumes are down, so only chunks with 1 readable replica are repaired; " +
		"the rest follows after 6 lost timeouts if it fits, or drain the volumes that will not return"
}

func describeStoppedMaintenance(r *Report) string {
	if count := r.CountVolumes()[StateMaintenance]; count > 0 {
		return english.Plural(count, "volume is", "volumes are") + " down for maintenance"
	}
	return ""
}

func describeMaintenanceOnlyChunks(r *Report) string {
	if count := int(r.Repair.MaintenanceOnlyCount); count > 0 {
		return "repair has left up to " + english.Plural(count, "chunk", "") +
			" only on volumes in maintenance, so do not stop those until a volume outside has taken a replica"
	}
	return ""
}

func describeMaintenance(r *Report) string {
	count, lastSeconds := 0, int64(0)
	for _, volume := range r.Volumes {
		if volume.MaintenanceSeconds > 0 {
			count, lastSeconds = count+1, max(lastSeconds, volume.MaintenanceSeconds)
		}
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("%s exempt from repair for up to %v more",
		english.Plural(count, "volume is", "volumes are"), time.Duration(lastSeconds)*time.Second)
}

func describeTooFewDomains(r *Report) string {
	writableDomains := make(map[string]bool)
	for _, volume := range r.Volumes {
		if volume.State == StateWritable {
			writableDomains[volume.FailureDomain] = true
		}
	}
	if !r.AcceptsPuts || len(writableDomains) == 0 || placement.CanSeparate(protocol.PutLayout, len(writableDomains)) {
		return ""
	}
	return fmt.Sprintf("writable volumes are in only %s, so replicas of a new object share one",
		english.Plural(len(writableDomains), "failure domain", ""))
}

func describeDamagedReplicas(r *Report) string {
	if count := int(r.Repair.DamagedCount); count > 0 {
		return english.Plural(count, "replica is", "replicas are") + " missing or corrupt"
	}
	return ""
}

func describeRepairBacklog(r *Report) string {
	if r.Repair.BacklogCount <= r.Repair.DeferredCount {
		return ""
	}
	return fmt.Sprintf("%s to be copied; under this leader %d copies have succeeded and %d failed",
		english.Plural(int(r.Repair.BacklogCount-r.Repair.DeferredCount), "replica waits", "replicas wait"),
		r.Repair.CopiedCount, r.Repair.FailedCopyCount)
}
