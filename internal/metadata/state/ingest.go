//go:build scale

package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// AddIngestedCounts accounts, within a batch, for one-chunk objects whose rows bypassed the machine. replicaCounts is
// indexed by volume ID minus 1. The bucket's count of bytes omits them.
func (m *Machine) AddIngestedCounts(bucketName string, replicaCounts []uint64) {
	if m.batch.isSumming() {
		m.beginRowSum()
	}
	var totalCount uint64
	for index, count := range replicaCounts {
		m.volumes.changeCounters(protocol.VolumeID(index + 1)).ReplicaCount += count
		totalCount += count
	}
	b := m.buckets.byName[bucketName]
	m.buckets.changeUsage(b).ObjectCount += totalCount / uint64(protocol.PutLayout.CountShards())
}
