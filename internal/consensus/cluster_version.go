package consensus

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// VersionLimits lets a test stand in for an earlier release. A nil field means protocol.SupportedClusterVersion.
type VersionLimits struct {
	// Supported is the highest cluster version that the node supports.
	Supported *protocol.ClusterVersion
	// Initial is the highest version of a cluster that the node forms.
	Initial *protocol.ClusterVersion
}

func (l VersionLimits) getSupported() protocol.ClusterVersion {
	if l.Supported == nil {
		return protocol.SupportedClusterVersion
	}
	return *l.Supported
}

func (l VersionLimits) getInitial() protocol.ClusterVersion {
	if l.Initial == nil {
		return l.getSupported()
	}
	return min(*l.Initial, l.getSupported())
}

func (l VersionLimits) checkSupported(version protocol.ClusterVersion) error {
	if version > l.getSupported() {
		return fmt.Errorf("the cluster version is %d, but this release supports at most %d", version, l.getSupported())
	}
	return nil
}

// RaiseClusterVersion logs version (R18) as the leader of term, and returns once it has been applied. Every member must
// respond and support it. The call is idempotent, and refuses to lower the version.
func (n *Node) RaiseClusterVersion(ctx context.Context, term uint64, version protocol.ClusterVersion) error {
	return n.changeConfiguration(ctx, func(l *leaderState, next *consensuspb.Configuration) error {
		switch {
		case l.state.term != term:
			return ErrNotLeader
		case version < next.ClusterVersion:
			return fmt.Errorf("%w: the cluster version is %d and cannot fall to %d",
				ErrChangeRefused, next.ClusterVersion, version)
		case version == next.ClusterVersion:
			return nil
		}
		next.ClusterVersion = version
		for _, address := range l.configurations.listMembers() {
			if !l.isResponsive(address) {
				return fmt.Errorf("%w: coordinator %s does not respond", ErrChangeRefused, address)
			}
			if err := checkMemberVersion(address, l.getSupportedVersion(address), version); err != nil {
				return err
			}
		}
		return nil
	})
}

// GetReceivedVersion returns the cluster version at the end of the node's log, where a raise may be uncommitted.
func (n *Node) GetReceivedVersion() protocol.ClusterVersion {
	return n.membership.Load().configurations.getLatest().ClusterVersion
}

func checkMemberVersion(address string, supported, required protocol.ClusterVersion) error {
	if supported < required {
		return fmt.Errorf("%w: coordinator %s supports cluster version %d, not %d; upgrade it first",
			ErrChangeRefused, address, supported, required)
	}
	return nil
}

// getSupportedVersion returns what the member at address last told the leader.
func (l *leaderState) getSupportedVersion(address string) protocol.ClusterVersion {
	if address == l.node.config.Address {
		return l.node.config.Versions.getSupported()
	}
	return l.supportedVersions[getMemberID(address)]
}

// prepareClusterVersion precedes the use of a state of version.
func (s *storage) prepareClusterVersion(version protocol.ClusterVersion) error {
	if err := s.config.Versions.checkSupported(version); err != nil || s.config.PrepareClusterVersion == nil {
		return err
	}
	return s.config.PrepareClusterVersion(version)
}
