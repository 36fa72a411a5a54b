package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

const (
	zoneCount, volumesPerZone = 3, 4
	// zoneSteadyDuration of load precedes an outage, and zoneReturnDuration follows it.
	zoneSteadyDuration, zoneReturnDuration = 2 * time.Second, 4 * time.Second
	// The p99 limits of the product. Every duration of a simulation is a sum of simulated delays.
	getP99Limit, putP99Limit = 25 * time.Millisecond, 100 * time.Millisecond
	// zoneRecoveryDeadline is the time after the start of an outage from which new requests keep those limits.
	zoneRecoveryDeadline = 1500 * time.Millisecond
)

// zoneOutage is the loss and the return of one of 3 zones, each with coordinators, volumes and a gateway.
type zoneOutage struct {
	name                string
	coordinatorCount    int
	roundTrip, duration time.Duration
	requestsPerSecond   int
	hitsLeader          bool
	// losesPower discards unsynced writes. Like a partition, it closes no connection until the zone returns.
	losesPower bool
	// lostTimeout is below duration if repair copies the zone's replicas meanwhile.
	lostTimeout time.Duration
}

func (o zoneOutage) String() string {
	return o.name
}

func TestLossOfZoneFailsNoRequestOfOtherZones(t *testing.T) {
	longtest.SkipIfShort(t)
	const ms, s = time.Millisecond, time.Second
	for _, outage := range []zoneOutage{
		{"partition of the leader's zone", 3, 2 * ms, 5 * s, 600, true, false, time.Hour},
		{"power loss of the leader's zone", 5, 5 * ms, 5 * s, 600, true, true, time.Hour},
		{"partition of a follower's zone", 5, 5 * ms, 5 * s, 600, false, false, time.Hour},
		{"power loss of a follower's zone", 3, 2 * ms, 5 * s, 600, false, true, time.Hour},
		{"outage that outlasts the witnesses and the lost timeout", 3, 2 * ms, 40 * s, 50, true, true, 10 * s},
	} {
		t.Run(outage.name, func(t *testing.T) {
			t.Parallel()
			settings := settings{
				CoordinatorCount: outage.coordinatorCount, VolumeCount: zoneCount * volumesPerZone,
				FailureDomainCount: zoneCount, SegmentBytes: 2 << 20, DeletionGrace: time.Second,
				VolumeLostTimeout: outage.lostTimeout, MaxNetworkDelay: 100 * time.Microsecond, MaxDiskDelay: 2 * ms,
				ThinkTime: 200 * ms, HasGateways: true,
			}
			eventCounts := runSimulation(t, outage, settings, newGenerator(*firstSeed), func(s *simulation) error {
				return s.runZoneOutage(t, outage)
			})
			expectedLostCount := 0
			if outage.lostTimeout < outage.duration {
				expectedLostCount = volumesPerZone
			}
			require.Equal(t, expectedLostCount, eventCounts["declaring volume lost"])
		})
	}
}

// zone is a failure domain with its own coordinators and gateway.
type zone struct {
	name    string
	nodes   []*node
	gateway *zoneGateway
}

func (z *zone) listHostNames() []string {
	names := []string{z.gateway.name}
	for _, member := range z.nodes {
		names = append(names, member.name)
	}
	return names
}

// listLinks returns both directions of every link between z and the other elements of zones.
func (z *zone) listLinks(zones []*zone) (links []link) {
	for _, other := range zones {
		for _, from := range z.listHostNames() {
			for _, to := range other.listHostNames() {
				if other != z {
					links = append(links, link{from, to}, link{to, from})
				}
			}
		}
	}
	return links
}

// startZones deals the coordinators to the volumes' domains, and runs a gateway in each until ctx ends.
func (s *simulation) startZones(ctx context.Context, roundTrip time.Duration) (zones []*zone) {
	for index := range zoneCount {
		name := formatName("rack", index)
		zones = append(zones, &zone{
			name: name, gateway: s.startZoneGateway(ctx, formatName("gateway", index), name),
			nodes: slices.DeleteFunc(s.listVolumes(), func(volume *node) bool { return volume.failureDomain != name }),
		})
	}
	for index, coordinator := range s.listCoordinators() {
		zones[index%zoneCount].nodes = append(zones[index%zoneCount].nodes, coordinator)
	}
	for _, source := range zones {
		for _, delayed := range source.listLinks(zones) {
			s.fabric.SetDelay(delayed.from, delayed.to, roundTrip/2)
		}
	}
	return zones
}

func (s *simulation) runZoneOutage(t *testing.T, outage zoneOutage) error {
	if err := errors.Join(s.waitUntilFormed(), s.createBucket()); err != nil {
		return err
	}
	gatewayContext, stopGateways := context.WithCancel(context.Background())
	defer s.workload.wait()
	defer stopGateways()
	zones := s.startZones(gatewayContext, outage.roundTrip)
	status, err := s.admin.GetLeaderStatus(gatewayContext)
	if err != nil {
		return err
	}
	lost := zones[slices.IndexFunc(zones, func(candidate *zone) bool {
		isLeader := func(member *node) bool { return member.address == status.LeaderAddress }
		return slices.ContainsFunc(candidate.nodes, isLeader) == outage.hitsLeader
	})]

	load := s.startZoneLoad(zones, outage.requestsPerSecond)
	time.Sleep(zoneSteadyDuration)
	faultTime := s.recorder.GetTime()
	lost.gateway.isInService.Store(false)
	s.holdZoneOutage(outage, lost, lost.listLinks(zones))
	returnTime := s.recorder.GetTime()
	time.Sleep(zoneReturnDuration / 2)
	lost.gateway.isInService.Store(true)
	time.Sleep(zoneReturnDuration / 2)
	load.stop()

	var errs []error
	for _, survivor := range zones {
		if survivor != lost {
			errs = append(errs, survivor.gateway.getFailure())
		}
	}
	gets, puts := load.listLatencies(faultTime, returnTime)
	t.Logf("the slowest get took %v, and the slowest put %v", slices.Max(gets), slices.Max(puts))
	return errors.Join(errors.Join(errs...), load.checkLimits(faultTime+zoneRecoveryDeadline, returnTime),
		load.checkLimits(returnTime, s.recorder.GetTime()), s.checkRecovery())
}

func (s *simulation) holdZoneOutage(outage zoneOutage, lost *zone, links []link) {
	s.logger.Info("zone is lost", "zone", lost.name)
	defer s.logger.Info("zone has returned", "zone", lost.name)
	for _, blocked := range links {
		s.fabric.Block(blocked.from, blocked.to)
		defer s.fabric.Unblock(blocked.from, blocked.to)
	}
	if outage.losesPower {
		// A kill resets connections, so the processes run on in isolation, and end when the power returns.
		for _, member := range lost.nodes {
			s.fabric.Isolate(member.name)
			image := losePageCache(rand.New(rand.NewPCG(*firstSeed, 0)))(member.getDisk())
			defer func() {
				member.beginOutage(func(diskImage) diskImage { return image })
				s.fabric.Reconnect(member.name)
				member.endOutage()
			}()
		}
	}
	time.Sleep(outage.duration)
}
