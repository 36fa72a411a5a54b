package simulation

import (
	"fmt"
	"strings"
	"time"
)

// settings are the sizes and timeouts of one simulated cluster.
type settings struct {
	CoordinatorCount, VolumeCount int
	// FurtherCellCount cells follow cell 0, with the same settings.
	FurtherCellCount int
	// FailureDomainCount is 0 if each volume is a domain of its own.
	FailureDomainCount               int
	SegmentBytes, LogRetentionBytes  int64
	DeletionGrace, VolumeLostTimeout time.Duration
	MaxNetworkDelay, MaxDiskDelay    time.Duration

	ClientCount                         int
	ThinkTime                           time.Duration
	ClientCacheBytes, ClientBufferBytes int64
	// LargeWriteInterval is that of history.Workload.
	LargeWriteInterval time.Duration
	// HasGateways runs a gateway in each client process, and sends half of the requests through S3.
	HasGateways bool
	// HasFaultyFormation starts the faults before the cluster has formed.
	HasFaultyFormation bool
	// IsAtPreviousVersion forms the cluster at the version before protocol.SupportedClusterVersion.
	IsAtPreviousVersion bool
	bucketFeatures
}

// scenario is everything that a seed determines. Goroutine scheduling and election timeouts still vary between runs.
type scenario struct {
	settings
	rounds []round
	random generator
}

// round is a period of load and faults, after which the cluster must recover completely.
type round struct {
	duration time.Duration
	faults   []scheduledFault
}

type scheduledFault struct {
	kind             faultKind
	offset, duration time.Duration
	// seed selects the fault's cell, targets and parameters.
	seed uint64
}

func (s settings) selectCell(fault scheduledFault) int {
	return int(fault.seed % uint64(s.FurtherCellCount+1))
}

func generateScenario(seed uint64) scenario {
	random := newGenerator(seed)
	generated := scenario{settings: generateSettings(random), random: random}
	generated.HasGateways, generated.bucketFeatures = seed%2 == 0, selectBucketFeatures(seed)
	for range 1 + random.IntN(2) {
		generated.rounds = append(generated.rounds, generateRound(random))
	}
	return generated
}

func generateSettings(random generator) settings {
	return settings{
		CoordinatorCount:   drawElement(random, 1, 3, 3, 3, 3, 3, 3, 5, 5),
		VolumeCount:        drawElement(random, 3, 4, 5, 6, 7),
		FailureDomainCount: drawElement(random, 0, 0, 3),
		SegmentBytes:       drawElement[int64](random, 32<<10, 256<<10, 2<<20, 1<<30),
		LogRetentionBytes:  drawElement[int64](random, 4<<10, 32<<10, 512<<20),
		DeletionGrace:      drawLogUniform(random, 10*time.Millisecond, 20*time.Second),
		VolumeLostTimeout:  drawLogUniform(random, 3*time.Second, 30*time.Second),
		MaxNetworkDelay:    drawLogUniform(random, 200*time.Microsecond, 5*time.Millisecond),
		MaxDiskDelay:       drawLogUniform(random, 200*time.Microsecond, 10*time.Millisecond),
		ClientCount:        2 + random.IntN(2),
		ThinkTime:          drawLogUniform(random, 150*time.Millisecond, 600*time.Millisecond),
		ClientCacheBytes:   drawElement[int64](random, -1, -1, 1<<20),
		ClientBufferBytes:  drawElement[int64](random, minClientBufferBytes, minClientBufferBytes, 1<<30),
		LargeWriteInterval: drawElement(random, 0, 0, 0, 0, 6*time.Second),
		HasFaultyFormation: random.drawBool(0.15),
	}
}

// generateRound enables a random subset of the fault kinds, so that some rounds repeat a few kinds many times.
func generateRound(random generator) round {
	kinds := []faultKind{drawElement(random, faultKinds...)}
	enabledShare := drawElement(random, 0.15, 0.4, 1)
	for _, kind := range faultKinds {
		if random.drawBool(enabledShare) {
			kinds = append(kinds, kind)
		}
	}
	generated := round{duration: drawLogUniform(random, 8*time.Second, 25*time.Second)}
	maxGap := drawLogUniform(random, 2*time.Second, 8*time.Second)
	drawGap := func() time.Duration { return drawLogUniform(random, 20*time.Millisecond, maxGap) }
	for offset := drawGap(); offset < generated.duration; offset += drawGap() {
		generated.faults = append(generated.faults, scheduledFault{
			kind:     drawWeighted(random, kinds, func(kind faultKind) int { return kind.weight }),
			offset:   offset,
			duration: min(drawLogUniform(random, 30*time.Millisecond, 15*time.Second), generated.duration-offset),
			seed:     random.Uint64(),
		})
	}
	return generated
}

func (s scenario) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%+v\n", s.settings)
	for index, round := range s.rounds {
		fmt.Fprintf(&text, "round %d, %.3f s:\n", index+1, round.duration.Seconds())
		for _, fault := range round.faults {
			fmt.Fprintf(&text, "  at %6.3f s for %6.3f s in cell %d: %s\n",
				fault.offset.Seconds(), fault.duration.Seconds(), s.selectCell(fault), fault.kind.name)
		}
	}
	return text.String()
}
