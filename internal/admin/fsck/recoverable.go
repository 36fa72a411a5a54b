package fsck

import (
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Restored metadata does not name the replicas that were written or moved after the backup. While volumes retain them
// (R7), a key without an intact named replica is lost only if a search of all volumes finds none that belongs to it.

// maxLossCandidates bounds the memory of a check to about 1 GB. Further versions count as recoverable without a search.
const maxLossCandidates = 1 << 20

type objectName struct {
	bucket, key string
}

// lossCandidate is a key whose versions or open parts are lost unless a volume retains a replica of it.
type lossCandidate struct {
	reports            []*ObjectReport
	hasRetainedReplica bool
}

// lossCandidates is nil if the caller need not tell lost keys from recoverable ones.
type lossCandidates struct {
	byName      map[objectName]*lossCandidate
	reportCount int
}

// deferReport takes report if its availability depends on the search of the volumes.
func (c *lossCandidates) deferReport(report *ObjectReport) (isDeferred bool) {
	if c == nil || report.Availability != AvailabilityRecoverable || c.reportCount >= maxLossCandidates {
		return false
	}
	name := objectName{report.entry.Owner.Bucket, report.entry.Owner.Key}
	if c.byName[name] == nil {
		c.byName[name] = &lossCandidate{}
	}
	c.byName[name].reports = append(c.byName[name].reports, report)
	c.reportCount++
	return true
}

func (c *lossCandidates) addRetainedReplica(owner *protocol.Owner) {
	if candidate := c.byName[objectName{owner.GetBucket(), owner.GetKey()}]; candidate != nil {
		candidate.hasRetainedReplica = true
	}
}

// reportLossCandidates follows the search of volumes.
func (c *checker) reportLossCandidates(volumes []*volumeHandle) error {
	hasUnsearchedVolume := slices.ContainsFunc(volumes, func(volume *volumeHandle) bool {
		return volume.mayRetain() &&
			(volume.checkSearched() != nil || volume.hasUnreadableFooter.Load() || !c.options.Scope.selectsVolume(volume))
	}) || len(describeAbsentVolumes(volumes)) > 0
	c.result.IsRetaining = c.isRetaining.Load()
	for candidate := range maps.Values(c.lossCandidates.byName) {
		for _, report := range candidate.reports {
			report.summarizeHealth(hasUnsearchedVolume || candidate.hasRetainedReplica)
			c.result.addObject(report)
		}
		if err := c.writeUnreadableKeys(candidate.reports); err != nil {
			return err
		}
	}
	return nil
}
