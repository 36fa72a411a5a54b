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
	// CellCount is 0 in the directory of an earlier release, which means 1. Coordinators and volumes count per cell.
	CellCount        int `json:"cells,omitempty"`
	CoordinatorCount int `json:"coordinators"`
	VolumeCount      int `json:"volumes"`
	GatewayCount     int `json:"gateways"`
	// FailureDomainCount is 0 if every volume is a failure domain of its own.
	FailureDomainCount int `json:"failure_domains"`
	BasePort           int `json:"base_port"`
	// EarlierSizes holds the sizes from which the cluster has grown, oldest first. Their nodes keep their ports.
	EarlierSizes []Size `json:"earlier_sizes,omitempty"`
}

// Size is the part of a Layout that can grow and whose addresses the cluster stores.
type Size struct {
	CellCount   int `json:"cells"`
	VolumeCount int `json:"volumes"`
}

func (l Layout) getSize() Size {
	return Size{CellCount: l.countCells(), VolumeCount: l.VolumeCount}
}

func (l Layout) countCells() int {
	return max(l.CellCount, 1)
}

// DefaultLayout supplies the fields that the layout of a new cluster leaves at 0.
var DefaultLayout = Layout{CellCount: 1, CoordinatorCount: 3, VolumeCount: 6, GatewayCount: 1, BasePort: 9000}

// WithDefaults returns l with each zero field taken from defaults.
func (l Layout) WithDefaults(defaults Layout) Layout {
	return Layout{
		CellCount:          cmp.Or(l.CellCount, defaults.CellCount),
		CoordinatorCount:   cmp.Or(l.CoordinatorCount, defaults.CoordinatorCount),
		VolumeCount:        cmp.Or(l.VolumeCount, defaults.VolumeCount),
		GatewayCount:       cmp.Or(l.GatewayCount, defaults.GatewayCount),
		FailureDomainCount: cmp.Or(l.FailureDomainCount, defaults.FailureDomainCount),
		BasePort:           cmp.Or(l.BasePort, defaults.BasePort),
		EarlierSizes:       defaults.EarlierSizes,
	}
}

// CountPorts returns the number of consecutive ports, from BasePort, that the nodes listen on.
func (l Layout) CountPorts() int {
	return PortsPerNode * (l.countCells()*(l.CoordinatorCount+l.VolumeCount) + l.GatewayCount)
}

// Validate checks the range of each field, and names it by its flag.
func (l Layout) Validate() error {
	minVolumeCount := protocol.PutLayout.CountShards()
	switch {
	case l.CellCount < 0 || l.CellCount > protocol.MaxCellNumber+1:
		return fmt.Errorf("--cells is %d, expected 1 to %d", l.CellCount, protocol.MaxCellNumber+1)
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
	case l.countCells() < stored.countCells():
		return fmt.Errorf("--cells is %d, but the stored cluster has %d", l.CellCount, stored.CellCount)
	case l.VolumeCount < stored.VolumeCount:
		return fmt.Errorf("--volumes is %d, but the stored cluster has data on %d", l.VolumeCount, stored.VolumeCount)
	}
	return nil
}

// nodeID identifies a node. number starts at 1, and cell is 0 for a gateway.
type nodeID struct {
	cell   int
	role   manifest.Role
	number int
}

// assignPorts returns the service port of each node. The order is the first gateway, the coordinators and volumes that
// each size has added, and the other gateways, so that adding nodes moves no address that the cluster stores.
func (l Layout) assignPorts() map[nodeID]int {
	ports := map[nodeID]int{}
	addNodes := func(cell int, role manifest.Role, count int) {
		for number := 1; number <= count; number++ {
			if id := (nodeID{cell, role, number}); ports[id] == 0 {
				ports[id] = l.BasePort + PortsPerNode*len(ports)
			}
		}
	}
	addNodes(0, manifest.RoleGateway, 1)
	for _, size := range append(slices.Clone(l.EarlierSizes), l.getSize()) {
		for cell := range size.CellCount {
			addNodes(cell, manifest.RoleCoordinator, l.CoordinatorCount)
			addNodes(cell, manifest.RoleVolume, size.VolumeCount)
		}
	}
	addNodes(0, manifest.RoleGateway, l.GatewayCount)
	return ports
}
