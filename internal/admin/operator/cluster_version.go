package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// VersionReport compares the cluster's version with what its nodes and callers support (R18). Its JSON form is the
// output of 'zalstore cluster-version --json'.
type VersionReport struct {
	ClusterVersion protocol.ClusterVersion `json:"cluster_version"`
	// SupportedVersion is that of this program, and the target of a raise. "Old" means below it.
	SupportedVersion protocol.ClusterVersion `json:"supported_version"`
	Coordinators     []CoordinatorVersion    `json:"coordinators"`
	// OldVolumes are live. AbsentVolumes are not, so their versions are unknown.
	OldVolumes    []health.VolumeReport `json:"old_volumes"`
	AbsentVolumes []health.VolumeReport `json:"absent_volumes"`
	OldCallers    []OldCaller           `json:"old_callers"`
	HasRootKey    bool                  `json:"has_root_key"`
}

// CoordinatorVersion is the highest cluster version that a coordinator supports.
type CoordinatorVersion struct {
	Address string `json:"address"`
	IsDown  bool   `json:"down"`
	// IsJoining means that the leader has yet to hear from the coordinator.
	IsJoining bool `json:"joining"`
	// SupportedVersion is 0 if the coordinator is down.
	SupportedVersion protocol.ClusterVersion `json:"supported_version"`
}

// OldCaller stands for the old gateways and Go clients that are connected from one host.
type OldCaller struct {
	Host      string `json:"host"`
	IsGateway bool   `json:"gateway"`
}

// GetVersionReport combines the leader's status with the report of every coordinator.
func (c *Client) GetVersionReport(ctx context.Context) (*VersionReport, error) {
	status, err := c.GetLeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	report := &VersionReport{
		ClusterVersion: status.ClusterVersion, SupportedVersion: protocol.SupportedClusterVersion,
		OldVolumes: []health.VolumeReport{}, AbsentVolumes: []health.VolumeReport{}, OldCallers: []OldCaller{},
		HasRootKey: status.Encryption.GetRootKeyHash() != 0,
	}
	for _, volume := range status.Volumes {
		if !volume.IsLive {
			report.AbsentVolumes = append(report.AbsentVolumes, health.NewVolumeReport(volume))
		} else if volume.SupportedVersion < report.SupportedVersion {
			report.OldVolumes = append(report.OldVolumes, health.NewVolumeReport(volume))
		}
	}
	isGatewayByHost := map[string]bool{}
	for index, answer := range c.collectVersionReports(ctx, status.Coordinators) {
		report.Coordinators = append(report.Coordinators, CoordinatorVersion{
			Address: status.Coordinators[index].Address, IsDown: answer == nil,
			IsJoining: status.Coordinators[index].IsLagUnknown, SupportedVersion: answer.GetSupportedVersion(),
		})
		for _, caller := range answer.GetOldCallers() {
			isGatewayByHost[caller.Host] = isGatewayByHost[caller.Host] || caller.IsGateway
		}
	}
	for _, host := range slices.Sorted(maps.Keys(isGatewayByHost)) {
		report.OldCallers = append(report.OldCallers, OldCaller{Host: host, IsGateway: isGatewayByHost[host]})
	}
	return report, ctx.Err()
}

// collectVersionReports returns one report per coordinator, nil for one that is down.
func (c *Client) collectVersionReports(
	ctx context.Context, coordinators []*protocol.CoordinatorStatus,
) []*protocol.VersionReport {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports := make([]*protocol.VersionReport, len(coordinators))
	var group sync.WaitGroup
	for index, coordinator := range coordinators {
		group.Go(func() {
			peer := c.RPC.GetPeer(coordinator.Address)
			if report, err := protocol.MethodGetVersionReport.Call(ctx, peer, &protocol.Empty{}); err == nil {
				reports[index] = report
			}
		})
	}
	group.Wait()
	return reports
}

// ListObstacles returns the reasons for which the leader would refuse a raise.
func (r *VersionReport) ListObstacles() (obstacles []string) {
	for _, coordinator := range r.Coordinators {
		switch {
		case coordinator.IsDown:
			obstacles = append(obstacles, fmt.Sprintf("coordinator %s is down", coordinator.Address))
		case coordinator.SupportedVersion < r.SupportedVersion:
			obstacles = append(obstacles,
				fmt.Sprintf("coordinator %s supports only version %d",
					coordinator.Address, coordinator.SupportedVersion))
		case coordinator.IsJoining && r.ClusterVersion < r.SupportedVersion:
			obstacles = append(obstacles, fmt.Sprintf("coordinator %s has not joined the leader yet", coordinator.Address))
		}
	}
	for _, volume := range r.OldVolumes {
		obstacles = append(obstacles, fmt.Sprintf("volume %s (ID %d, %s) does not support version %d",
			volume.Name, volume.ID, volume.Address, r.SupportedVersion))
	}
	return obstacles
}

// ListExclusions describes the programs that may be unable to use the cluster after a raise.
func (r *VersionReport) ListExclusions() (exclusions []string) {
	for _, caller := range r.OldCallers {
		kind := "Go client"
		if caller.IsGateway {
			kind = "gateway"
		}
		exclusions = append(exclusions, fmt.Sprintf("an old %s is connected from %s", kind, caller.Host))
	}
	for _, volume := range r.AbsentVolumes {
		exclusions = append(exclusions, fmt.Sprintf("volume %s (ID %d, %s) is %s, so its version is unknown",
			volume.Name, volume.ID, volume.Address, volume.State))
	}
	return exclusions
}

// RaiseClusterVersion raises the cluster's version to at least version. It cannot be undone.
func (c *Client) RaiseClusterVersion(ctx context.Context, version protocol.ClusterVersion) error {
	request := &protocol.RaiseClusterVersionRequest{ClusterVersion: version}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodRaiseClusterVersion, request)
	return err
}
