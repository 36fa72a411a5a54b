package routing

import (
	"errors"
	"fmt"
	"net"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Seed is the configured way to reach one cell.
type Seed struct {
	// Number is only assumed for the first seed, whose views can correct it.
	Number    uint32
	Addresses []string
	// ClusterID is the argument of Router.PinCluster.
	ClusterID protocol.ClusterID
	// DeploymentID is the argument of Router.PinDeployment.
	DeploymentID string
}

// ParseSeed validates a configured cell. clusterID may be empty.
func ParseSeed(number int, addresses []string, clusterID string) (seed Seed, err error) {
	seed = Seed{Number: uint32(number), Addresses: addresses}
	if number < 0 || number > protocol.MaxCellNumber {
		return seed, fmt.Errorf("expected a number from 0 to %d", protocol.MaxCellNumber)
	}
	if len(addresses) == 0 {
		return seed, errors.New("no coordinator address is configured, expected at least 1 host:port")
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return seed, fmt.Errorf("coordinator is %q, expected host:port: %w", address, err)
		}
	}
	if clusterID != "" {
		if seed.ClusterID, err = protocol.ParseClusterID(clusterID); err != nil {
			return seed, fmt.Errorf("cluster ID is %q, %w", clusterID, err)
		}
	}
	return seed, nil
}
