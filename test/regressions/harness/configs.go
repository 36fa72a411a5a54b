package harness

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/coordinator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/clustertest"
	"github.com/zalvora/zalstore/internal/volume"
)

// A volume holds about 250 photos, so the timeouts are scaled down with the time that it takes to fill.
const (
	scaledVolumeBytes = 16 << 20
	ScaledPhotoBytes  = 64_000
	scaledTimeout     = 5 * time.Second
	ScaledPutInterval = 500 * time.Millisecond
)

const ShortDeletionGrace = time.Second

// ConfigureRacks returns a cluster with a rack of volumesPerRack volumes for each factor of their size.
func ConfigureRacks(volumesPerRack int, sizeFactors ...int64) clustertest.Config {
	return clustertest.Config{
		VolumeCount: volumesPerRack * len(sizeFactors),
		ConfigureCoordinator: func(config *coordinator.Config) {
			config.DeletionGrace, config.VolumeLostTimeout = scaledTimeout, 2*scaledTimeout
		},
		ConfigureVolume: func(config *volume.Config) {
			var number int
			_, _ = fmt.Sscanf(config.Name, "volume-%d", &number)
			rackIndex := (number - 1) / volumesPerRack
			config.FailureDomain = fmt.Sprint("rack-", rackIndex+1)
			config.CapacityBytes = sizeFactors[rackIndex] * scaledVolumeBytes
		},
	}
}

// NewWitnessedRackConfig returns a cluster of 3 failure domains with 4 volumes each.
func NewWitnessedRackConfig() clustertest.Config {
	return clustertest.Config{VolumeCount: 12, ConfigureVolume: func(config *volume.Config) {
		var number int
		_, _ = fmt.Sscanf(strings.TrimPrefix(config.Name, "volume-"), "%d", &number)
		config.FailureDomain = fmt.Sprint("rack-", number%3)
	}}
}

// ServingVersions lists the cluster versions at which clients are served.
var ServingVersions = []protocol.ClusterVersion{protocol.ClusterVersion2, protocol.ClusterVersion3}

// Version0Config stands in for the first release. Until the raise, it serves only the requests that release had, and
// stores objects of one chunk as plaintext.
var Version0Config = clustertest.Config{InitialVersion: new(protocol.ClusterVersion0)}

var ShortGraceConfig = clustertest.Config{
	ConfigureCoordinator: func(config *coordinator.Config) { config.DeletionGrace = time.Second },
}

type LockedBuffer struct {
	mutex   sync.Mutex
	Content bytes.Buffer
}

func (b *LockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Content.Write(data)
}

func ConfigureEarlyLoss(volumeCount int) clustertest.Config {
	return clustertest.Config{
		CoordinatorCount: 1, VolumeCount: volumeCount,
		ConfigureCoordinator: func(config *coordinator.Config) { config.VolumeLostTimeout = 5 * time.Second },
	}
}
