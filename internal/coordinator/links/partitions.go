package links

import (
	"fmt"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// clientReportLifetime spans two reports of a client that puts continuously.
	clientReportLifetime = 2 * time.Second
	// minPartitionDuration exceeds the time that clients and volumes take to find a restarted coordinator.
	minPartitionDuration = 3 * time.Second
)

// partitionDetector finds the coordinators that the leader reaches, but clients or volumes do not. Those route around
// them by themselves, so the result only appears in the status. The zero value is ready for concurrent use.
type partitionDetector struct {
	mutex sync.Mutex
	// records has an entry for each coordinator that answers the leader.
	records map[string]*partitionRecord
}

type partitionRecord struct {
	clientReportTime time.Time
	symptomDuration  time.Duration
}

func (d *partitionDetector) recordClientReport(silentAddresses []string) {
	for _, address := range silentAddresses {
		d.mutex.Lock()
		if record := d.records[address]; record != nil {
			record.clientReportTime = time.Now()
		}
		d.mutex.Unlock()
	}
}

// findSymptoms is called once per liveness.LatencyInterval. missingVolumeCounts holds, for each coordinator that
// answers the leader, the number of volumes that are live only at the leader.
func (d *partitionDetector) findSymptoms(missingVolumeCounts map[string]int) map[string]string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	symptoms, records := map[string]string{}, map[string]*partitionRecord{}
	for address, missingCount := range missingVolumeCounts {
		record, symptom := d.records[address], ""
		if record == nil {
			record = &partitionRecord{}
		}
		records[address], record.symptomDuration = record, record.symptomDuration+liveness.LatencyInterval
		switch {
		case time.Since(record.clientReportTime) < clientReportLifetime:
			symptom = "clients do not reach it"
		case missingCount > 0:
			symptom = fmt.Sprintf("it receives no heartbeat from %d of the live volumes", missingCount)
		default:
			record.symptomDuration = 0
		}
		if record.symptomDuration >= minPartitionDuration {
			symptoms[address] = symptom
		}
	}
	d.records = records
	return symptoms
}

// countMissingVolumes returns the number of volumes that serve according to own, but not to another member's routes.
func countMissingVolumes(own *liveness.Snapshot, routes []*protocol.VolumeRoute) (count int) {
	for _, route := range routes {
		if !route.IsLive && !route.IsAuditing && own.GetVolume(route.VolumeId).IsServing {
			count++
		}
	}
	return count
}
