package coordinator

import (
	"context"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// retireSharedSecret ends all traffic with holders of the first release's secret at the raise (R25). The root key
// follows the raise in the log, and the store shows neither while it lags or is a placeholder.
func (c *coordinator) retireSharedSecret(raftClient *rpc.Client) error {
	wasRaisedAtStart, err := disk.IsDirectoryRaised(c.config.FS, c.config.DataDirectory)
	isRaised := func() bool {
		return wasRaisedAtStart || max(c.store.GetClusterVersion(), c.node.GetReceivedVersion()) > protocol.ClusterVersion0
	}
	c.server.RetireSharedSecretWhen(isRaised)
	c.client.RetireSharedSecretWhen(isRaised)
	raftClient.RetireSharedSecretWhen(isRaised)
	return err
}

// getMutation returns the mutation that request is or contains, or nil.
func getMutation(request rpc.Message) *protocol.Mutation {
	if wrapper, ok := request.(interface{ GetMutation() *protocol.Mutation }); ok {
		return wrapper.GetMutation()
	}
	mutation, _ := request.(*protocol.Mutation)
	return mutation
}

// checkCallerRole refuses the administrative requests among those of the methods that clients may call.
func checkCallerRole(ctx context.Context, request rpc.Message) error {
	switch getMutation(request).GetOperation().(type) {
	case *protocol.Mutation_CreateAccessKey, *protocol.Mutation_RevokeAccessKey:
		return rpc.TrustedToCoordinator.CheckCaller(ctx)
	}
	return nil
}

// limitCallerVersion returns 0 for a caller that the raise would lock out for lack of a role's credential.
func limitCallerVersion(ctx context.Context, statedVersion protocol.ClusterVersion) protocol.ClusterVersion {
	if rpc.GetPeerRole(ctx) == rpc.RoleShared {
		return protocol.ClusterVersion0
	}
	return statedVersion
}

// getVersionReport states the version that the configuration supports, which a shared secret limits.
func (c *coordinator) getVersionReport(ctx context.Context, request *protocol.Empty) (*protocol.VersionReport, error) {
	report, err := c.oldCallers.getVersionReport(ctx, request)
	if limit := c.config.Versions.Supported; err == nil && limit != nil {
		report.SupportedVersion = *limit
	}
	return report, err
}
