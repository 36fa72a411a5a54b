package client

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// requireClusterVersion1 refuses feature in a cluster that can still be rolled back to the first release (R18).
func (c *Client) requireClusterVersion1(ctx context.Context, feature string) error {
	version, err := c.cells.GetHomeCell().router.GetClusterVersion(ctx, protocol.ClusterVersion1)
	if err != nil || version >= protocol.ClusterVersion1 {
		return exportError(err)
	}
	return newErrorf(ErrUnsupported, "%s needs cluster version 1: run 'zalstore cluster-version raise'", feature)
}

// checkCondition refuses a condition that a leader of the first release would ignore.
func (c *Client) checkCondition(ctx context.Context, condition Condition) error {
	if !condition.comparesVersion() {
		return nil
	}
	return c.requireClusterVersion1(ctx, "Condition.IfVersion")
}
