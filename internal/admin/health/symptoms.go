package health

import (
	"fmt"
	"time"
)

const (
	// maxListedSymptoms bounds a line of the status. Its JSON form has the symptom of every node.
	maxListedSymptoms = 8
	// minReportedDowntime exceeds a restart.
	minReportedDowntime     = 30 * time.Second
	minReportedRestartCount = 5
)

// symptomList collects the nodes of one line of the status.
type symptomList []string

func (l *symptomList) add(name, symptom string) {
	if symptom != "" {
		*l = append(*l, name+" ("+symptom+")")
	}
}

func (l *symptomList) describe(condition string) string {
	line := describeNodes(condition, (*l)[:min(len(*l), maxListedSymptoms)])
	if omittedCount := len(*l) - maxListedSymptoms; omittedCount > 0 {
		line += fmt.Sprintf(" and %d more", omittedCount)
	}
	return line
}

func describeSlowNodes(r *Report) string {
	var list symptomList
	for _, coordinator := range r.Coordinators {
		list.add(coordinator.Address, coordinator.SlowReason)
	}
	for _, volume := range r.Volumes {
		list.add(volume.Name, volume.SlowReason)
	}
	return list.describe("slow nodes")
}

func describeBrokenLinks(r *Report) string {
	var list symptomList
	for _, coordinator := range r.Coordinators {
		list.add(coordinator.Address, coordinator.BrokenLinks)
	}
	return list.describe("coordinators that cannot call running nodes")
}

// describeRestartLoops covers the loops that are too slow for describeFlappingVolumes.
func describeRestartLoops(r *Report) string {
	var list symptomList
	for _, volume := range r.Volumes {
		if volume.RestartCount >= minReportedRestartCount && !volume.IsFlapping && !volume.IsRetired() {
			list.add(volume.Name, fmt.Sprintf("%d times", volume.RestartCount))
		}
	}
	return list.describe("volumes that keep restarting")
}

func describeUnreadyNodes(r *Report) string {
	var list symptomList
	for _, coordinator := range r.Coordinators {
		list.add(coordinator.Address, coordinator.UnreadyReason)
	}
	for _, volume := range r.Volumes {
		list.add(volume.Name, volume.UnreadyReason)
	}
	return list.describe("nodes that are not ready")
}

func describeDowntime(r *Report) string {
	var list symptomList
	for _, volume := range r.Volumes {
		downtime := time.Duration(volume.DowntimeSeconds) * time.Second
		if downtime >= minReportedDowntime && volume.State != StateLost && !volume.IsRetired() {
			list.add(volume.Name, downtime.String())
		}
	}
	return list.describe("accumulated downtime that counts towards the loss of a volume")
}
