package client

import (
	"context"
)

// IsEncrypting reports whether the content of every later write is encrypted before it reaches a volume. If not, the
// cluster has no root key, and refuses puts with [ErrRaiseRequired].
func (c *Client) IsEncrypting(ctx context.Context) (bool, error) {
	// The known key proves nothing, because the cluster may since have been restored without it.
	isEncrypting, err := callAnyCell(ctx, c, func(ctx context.Context, cell *cellClient) (bool, error) {
		key, err := cell.keys.FetchWriteKey(ctx)
		return key != nil, err
	})
	return isEncrypting, exportError(err)
}
