package registry

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/liveness/livenesstest"
	"github.com/zalvora/zalstore/internal/protocol"
)

func selectAmongHealthy(current []consensus.Witness, volumes *liveness.Snapshot) []consensus.Witness {
	return selectWitnesses(current, volumes, nil, func(string) (time.Duration, bool) { return 0, false })
}

// generateMachines returns the same volumes twice: with the addresses of their machines, and with one host for all,
// which shows what a selection that ignores machines does.
func generateMachines(random *rand.Rand) (volumes, withOneHost *liveness.Snapshot) {
	var domains, addresses []string
	for rack := range 1 + random.IntN(7) {
		for machine := range 1 + random.IntN(5) {
			for disk := range 1 + random.IntN(5) {
				domains = append(domains, fmt.Sprint("rack-", rack))
				addresses = append(addresses, fmt.Sprintf("10.0.%d.%d:%d", rack, machine, 7200+disk))
			}
		}
	}
	description := strings.Join(domains, " ")
	volumes, withOneHost = livenesstest.ParseSnapshot(description), livenesstest.ParseSnapshot(description)
	for index, volume := range volumes.Volumes {
		volume.Address = addresses[index]
	}
	return volumes, withOneHost
}

func convertWitnesses(witnesses []consensus.Witness, volumes *liveness.Snapshot) (converted []consensus.Witness) {
	for _, witness := range witnesses {
		converted = append(converted, newWitness(volumes.GetVolume(witness.VolumeID)))
	}
	return converted
}

func TestWitnessesSpreadOverMachinesInOneChange(t *testing.T) {
	for seed := range uint64(2000) {
		volumes, withOneHost := generateMachines(rand.New(rand.NewPCG(seed, 0)))
		initial := convertWitnesses(selectAmongHealthy(nil, withOneHost), volumes)
		selected := selectAmongHealthy(initial, volumes)
		if selected == nil {
			selected = initial
		}
		require.Len(t, selected, len(initial), "seed %d", seed)
		require.Nil(t, selectAmongHealthy(selected, volumes), "seed %d: the selection must be stable", seed)
		require.Nil(t, selectAmongHealthy(convertWitnesses(selected, withOneHost), withOneHost),
			"seed %d: a leader that ignores machines must keep the set", seed)

		var witnesses, candidates []protocol.VolumeLocation
		witnessCounts, hasSpareDisk := map[protocol.VolumeLocation]int{}, map[protocol.VolumeLocation]bool{}
		for _, volume := range volumes.Volumes {
			location := protocol.NewVolumeLocation(volume.FailureDomain, volume.Address)
			if slices.Contains(selected, newWitness(volume)) {
				witnesses = append(witnesses, location)
				witnessCounts[location]++
			} else {
				candidates, hasSpareDisk[location] = append(candidates, location), true
			}
		}
		for used, count := range witnessCounts {
			for spare := range maps.Keys(hasSpareDisk) {
				if spare.FailureDomain == used.FailureDomain {
					require.LessOrEqual(t, count, witnessCounts[spare]+1, "seed %d: %v and %v", seed, used, spare)
				}
			}
		}
		require.Empty(t, protocol.FindMachineWithoutWitness(witnesses, candidates), "seed %d", seed)
	}
}
