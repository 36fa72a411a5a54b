package chunkio

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// A put waits protocol.SlowDomainVoteMargin for a volume whose failure domain it needs (R21). If each put did that for
// each volume, a silent zone would stop all writes until its heartbeats time out, and a silent machine would hold puts
// that its neighbours could take. One probe of the whole domain tells these cases apart (journal/zones.md).

// answeredProbeLifetime is the time for which an answer shows that a domain is reachable.
const answeredProbeLifetime = 250 * time.Millisecond

// domainProbe is one call to each live volume of a failure domain.
type domainProbe struct {
	startTime time.Time
	volumeIDs []protocol.VolumeID
	hasAnswer bool
	// promptVolumeIDs have answered within protocol.SlowVoteMargin.
	promptVolumeIDs []protocol.VolumeID
	// hasFailed means that volumeIDs have been added to the avoidance list.
	hasFailed bool
}

func (p *domainProbe) hasExpired() bool {
	age := time.Since(p.startTime)
	return age >= protocol.HeartbeatTimeout || p.hasAnswer && age >= answeredProbeLifetime
}

// domainProbes holds the latest probe of each failure domain in which a volume was unresponsive.
type domainProbes struct {
	volumes *volumeSet
	avoided *avoidanceList
	// stallTime is when a put last waited for a domain of which no volume answers, or nil.
	stallTime atomic.Pointer[time.Time]
	// fullProbeTime is when all domains were last probed, or nil.
	fullProbeTime atomic.Pointer[time.Time]

	// mutex guards byDomainHash and its probes.
	mutex        sync.Mutex
	byDomainHash map[uint32]*domainProbe
}

// probeDomain returns the current probe of the domain of volumeID, or nil if the coordinators report no domains.
func (d *domainProbes) probeDomain(volumeID protocol.VolumeID) *domainProbe {
	routes := d.volumes.router.GetVolumes().Routes
	domainHash := routes[volumeID].GetFailureDomainHash()
	d.mutex.Lock()
	probe := d.byDomainHash[domainHash]
	if domainHash == 0 || probe != nil && !probe.hasExpired() {
		d.mutex.Unlock()
		return probe
	}
	probe = &domainProbe{startTime: time.Now()}
	for id, route := range routes {
		if route.IsLive && route.FailureDomainHash == domainHash {
			probe.volumeIDs = append(probe.volumeIDs, id)
		}
	}
	d.byDomainHash[domainHash] = probe
	d.mutex.Unlock()
	for _, id := range probe.volumeIDs {
		d.volumes.startProbe(id, func(err error) { d.recordResult(probe, id, err) })
	}
	return probe
}

func (d *domainProbes) recordResult(probe *domainProbe, volumeID protocol.VolumeID, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isRefusal := errors.AsType[*rpc.Error](err)
	probe.hasAnswer = probe.hasAnswer || err == nil || isRefusal
	if err == nil && time.Since(probe.startTime) < protocol.SlowVoteMargin {
		probe.promptVolumeIDs = append(probe.promptVolumeIDs, volumeID)
	}
}

// hasPromptNeighbour reports whether another volume in the domain of volumeID answers at once, and is neither avoided
// nor among excludedIDs.
func (d *domainProbes) hasPromptNeighbour(volumeID protocol.VolumeID, excludedIDs []protocol.VolumeID) bool {
	probe, avoidedIDs := d.probeDomain(volumeID), d.avoided.list()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return probe != nil && slices.ContainsFunc(probe.promptVolumeIDs, func(id protocol.VolumeID) bool {
		return id != volumeID && !slices.Contains(avoidedIDs, id) && !slices.Contains(excludedIDs, id)
	})
}

// checkDomainFailure reports whether the domain of volumeID has been silent for protocol.SlowDomainVoteMargin, and
// then makes all writes avoid it. The caller has a vote from another domain, for which it asked at stageTime.
func (d *domainProbes) checkDomainFailure(volumeID protocol.VolumeID, stageTime time.Time) bool {
	probe := d.probeDomain(volumeID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if probe == nil || probe.hasAnswer || time.Since(probe.startTime) < protocol.SlowVoteMargin {
		return false
	}
	d.stallTime.Store(new(time.Now()))
	// A vote from the second half of the silence shows that its cause is not this client's own link.
	if !probe.hasFailed && time.Since(probe.startTime) >= protocol.SlowDomainVoteMargin &&
		stageTime.Sub(probe.startTime) >= protocol.SlowDomainVoteMargin/2 {
		probe.hasFailed = true
		for _, id := range probe.volumeIDs {
			d.avoided.add(id, false)
		}
	}
	return probe.hasFailed
}

func (d *domainProbes) hasStalledWithin(duration time.Duration) bool {
	stallTime := d.stallTime.Load()
	return stallTime != nil && time.Since(*stallTime) < duration
}

// probeAllDomains runs while the leader is silent, perhaps with its zone. No put can show that before the election.
func (d *domainProbes) probeAllDomains() {
	last := d.fullProbeTime.Load()
	isDue := last == nil || time.Since(*last) >= protocol.HeartbeatTimeout
	if !isDue || !d.fullProbeTime.CompareAndSwap(last, new(time.Now())) {
		return
	}
	volumeIDs := map[uint32]protocol.VolumeID{}
	for id, route := range d.volumes.router.GetVolumes().Routes {
		volumeIDs[route.FailureDomainHash] = id
	}
	// With more domains, a put waits for none of them.
	if len(volumeIDs) == protocol.PutLayout.CountShards() {
		for _, id := range volumeIDs {
			d.probeDomain(id)
		}
	}
}

// IsStalled reports whether further writes would only wait: for an election, or for a failure domain of which no volume
// answers. It starts the probes that are due.
func (w *Writer) IsStalled() bool {
	if w.router.IsLeaderSilent() {
		w.domains.probeAllDomains()
		return true
	}
	return w.domains.hasStalledWithin(2 * stageCheckInterval)
}

// HasRecentFailover reports whether the writes that waited for such a cause may still be queued (R24).
func (w *Writer) HasRecentFailover() bool {
	return w.router.HasNewLeader() || w.domains.hasStalledWithin(protocol.FailoverBacklogDuration)
}
