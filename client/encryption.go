package client

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// IsEncrypting reports whether the content of every later write is encrypted before it reaches a volume. That is so in
// every cluster that has a root key, which an upgraded one gets with 'zalstore cluster-version raise'.
func (c *Client) IsEncrypting(ctx context.Context) (bool, error) {
	version, err := c.router.GetClusterVersion(ctx, protocol.ClusterVersion1)
	if err != nil || version < protocol.ClusterVersion1 {
		return false, exportError(err)
	}
	// The known key proves nothing, because the cluster may since have been restored without it.
	key, err := c.keys.FetchWriteKey(ctx)
	return key != nil, exportError(err)
}
