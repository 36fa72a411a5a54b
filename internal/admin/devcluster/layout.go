package devcluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// PortsPerNode counts a node's service port and the metrics port that follows it.
	PortsPerNode = 2

	maxVolumeCount  = 1000
	maxGatewayCount = 100
	maxPort         = 65535
)

// Layout determines the nodes of a local cluster and their addresses.
type Layout struct {
	CoordinatorCount int `json:"coordinators"`
	VolumeCount      int `json:"volumes"`
	GatewayCount     int `json:"gateways"`
	// FailureDomainCount is 0 if every volume is a failure domain of its own.
	FailureDomainCount int `json:"failure_domains"`
	BasePort           int `json:"base_port"`
}

// DefaultLayout supplies the fields that the layout of a new cluster leaves at 0.
var DefaultLayout = Layout{CoordinatorCount: 3, VolumeCount: 6, GatewayCount: 1, BasePort: 9000}

// WithDefaults returns l with each zero field taken from defaults.
func (l Layout) WithDefaults(defaults Layout) Layout {
	return Layout{
		CoordinatorCount:   cmp.Or(l.CoordinatorCount, defaults.CoordinatorCount),
		VolumeCount:        cmp.Or(l.VolumeCount, defaults.VolumeCount),
		GatewayCount:       cmp.Or(l.GatewayCount, defaults.GatewayCount),
		FailureDomainCount: cmp.Or(l.FailureDomainCount, defaults.FailureDomainCount),
		BasePort:           cmp.Or(l.BasePort, defaults.BasePort),
	}
}

// CountPorts returns the number of consecutive ports, from BasePort, that the nodes listen on.
func (l Layout) CountPorts() int {
	return PortsPerNode * (l.CoordinatorCount + l.VolumeCount + l.GatewayCount)
}

// Validate checks the range of each field, and names it by its flag.
func (l Layout) Validate() error {
	minVolumeCount := protocol.PutLayout.CountShards()
	switch {
	case !slices.Contains([]int{1, 3, 5}, l.CoordinatorCount):
		return fmt.Errorf("--coordinators is %d, expected 1, 3 or 5", l.CoordinatorCount)
	case l.VolumeCount < minVolumeCount || l.VolumeCount > maxVolumeCount:
		return fmt.Errorf("--volumes is %d, expected %d to %d", l.VolumeCount, minVolumeCount, maxVolumeCount)
	case l.GatewayCount < 1 || l.GatewayCount > maxGatewayCount:
		return fmt.Errorf("--gateways is %d, expected 1 to %d", l.GatewayCount, maxGatewayCount)
	case l.FailureDomainCount < 0:
		return fmt.Errorf("--failure-domains is %d, expected at least 1", l.FailureDomainCount)
	case l.BasePort < 1 || l.BasePort > maxPort+1-l.CountPorts():
		return fmt.Errorf("--base-port is %d, expected 1 to %d for %d ports",
			l.BasePort, maxPort+1-l.CountPorts(), l.CountPorts())
	}
	return nil
}

// validateChange checks that the data of a cluster with the layout stored is complete and reachable under l.
func (l Layout) validateChange(stored Layout) error {
	switch {
	case l.CoordinatorCount != stored.CoordinatorCount:
		return fmt.Errorf("--coordinators is %d, but the stored cluster has %d", l.CoordinatorCount, stored.CoordinatorCount)
	case l.BasePort != stored.BasePort:
		return fmt.Errorf("--base-port is %d, but the stored cluster has recorded its addresses from port %d",
			l.BasePort, stored.BasePort)
	case l.VolumeCount < stored.VolumeCount:
		return fmt.Errorf("--volumes is %d, but the stored cluster has data on %d", l.VolumeCount, stored.VolumeCount)
	}
	return nil
}

// getPort returns the service port of a node, whose number starts at 1. The order is the first gateway, the
// coordinators, the volumes and the other gateways, so that adding nodes moves no address that the cluster stores.
func (l Layout) getPort(role manifest.Role, number int) int {
	index := number
	switch {
	case role == manifest.RoleVolume:
		index = l.CoordinatorCount + number
	case role == manifest.RoleGateway && number == 1:
		index = 0
	case role == manifest.RoleGateway:
		index = l.CoordinatorCount + l.VolumeCount + number - 1
	}
	return l.BasePort + PortsPerNode*index
}
