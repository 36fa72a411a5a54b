package liveness

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// LatencyInterval is the period of a coordinator's latency reports, and of the leader's evaluation of them.
const LatencyInterval = time.Second

// maxReferenceRatio keeps the latencies of a past outage from hiding a slow coordinator.
const maxReferenceRatio = 4

// SlowCoordinatorDetector decides which coordinators are slow (R22). One goroutine may use the zero value.
type SlowCoordinatorDetector struct {
	records map[string]coordinatorRecord
	// meanReference is the moving average of the majority's latency. Where all links lose packets, a majority has a
	// lucky second now and then.
	meanReference time.Duration
}

type coordinatorRecord struct {
	// excessDuration is the time for which the latency has been excessive without interruption.
	excessDuration, remainingSlowDuration time.Duration
	symptom                               string
}

// CoordinatorVerdict is the immutable result of one evaluation.
type CoordinatorVerdict struct {
	// SlowReasons holds the symptom of each slow coordinator, and SlowAddresses its sorted keys.
	SlowReasons   map[string]string
	SlowAddresses []string
	// Successor is the voter to which the leader should transfer because it is slow, or "".
	Successor string
}

func convertMicros(micros int64) time.Duration {
	return roundLatency(time.Duration(micros) * time.Microsecond)
}

func sumLatency(latency *protocol.CoordinatorLatency) time.Duration {
	return convertMicros(latency.LogWriteMicros + latency.ApplyMicros + latency.RoundTripMicros)
}

// EvaluateReports is called once per LatencyInterval with the current reports by address, none of which is nil.
func (d *SlowCoordinatorDetector) EvaluateReports(
	reports map[string]*protocol.CoordinatorLatency, voters []string, leader string,
) *CoordinatorVerdict {
	verdict, previous := &CoordinatorVerdict{SlowReasons: map[string]string{}}, d.records
	d.records = map[string]coordinatorRecord{}
	majority := slices.DeleteFunc(slices.Clone(voters), func(address string) bool { return reports[address] == nil })
	if len(majority) <= len(voters)/2 {
		return verdict
	}
	slices.SortFunc(majority, func(a, b string) int { return int(sumLatency(reports[a]) - sumLatency(reports[b])) })
	majority = majority[:len(voters)/2+1]
	reference := sumLatency(reports[majority[len(majority)-1]])
	d.meanReference += (reference - d.meanReference) / (slowEvidenceDuration / LatencyInterval)
	d.meanReference = min(d.meanReference, maxReferenceRatio*reference)
	reference = roundLatency(max(reference, d.meanReference))
	for address, report := range reports {
		record := previous[address].addReport(report, reference)
		if d.records[address] = record; record.remainingSlowDuration > 0 {
			verdict.SlowReasons[address] = record.symptom
		}
	}
	verdict.SlowAddresses = slices.Sorted(maps.Keys(verdict.SlowReasons))
	index := slices.IndexFunc(majority, func(address string) bool {
		return !reports[address].WasSlowLeader && verdict.SlowReasons[address] == ""
	})
	if index >= 0 && d.records[leader].excessDuration >= slowEvidenceDuration {
		verdict.Successor = majority[index]
	}
	return verdict
}

func (r coordinatorRecord) addReport(report *protocol.CoordinatorLatency, reference time.Duration) coordinatorRecord {
	r.remainingSlowDuration = max(r.remainingSlowDuration-LatencyInterval, 0)
	if r.excessDuration += LatencyInterval; sumLatency(report) <= slowFactor*reference+nodeMargin {
		r.excessDuration = 0
	}
	if r.excessDuration >= slowEvidenceDuration || r.excessDuration > 0 && r.remainingSlowDuration > 0 {
		r.remainingSlowDuration = minSlowDuration
		r.symptom = fmt.Sprintf("log write %v, apply %v and round trip %v, against %v in total on a majority",
			convertMicros(report.LogWriteMicros), convertMicros(report.ApplyMicros),
			convertMicros(report.RoundTripMicros), reference)
	}
	return r
}

// InheritVerdict makes a new leader start from the slow coordinators that its predecessor listed, and returns
// their symptoms.
func (d *SlowCoordinatorDetector) InheritVerdict(slowAddresses []string) map[string]string {
	const symptom = "the previous leader found it slow"
	symptoms := map[string]string{}
	d.records = map[string]coordinatorRecord{}
	for _, address := range slowAddresses {
		d.records[address] = coordinatorRecord{remainingSlowDuration: minSlowDuration, symptom: symptom}
		symptoms[address] = symptom
	}
	return symptoms
}
