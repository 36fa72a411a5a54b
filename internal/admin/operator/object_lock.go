package operator

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
)

// ResumeRemovals ends the suspension of removals in a bucket with Object Lock (R34), in every cell. c must be the
// client of the home cell.
func (c *Client) ResumeRemovals(ctx context.Context, bucket string) error {
	resumption := &protocol.LockOperation_ResumeRemovals{ResumeRemovals: &protocol.ResumeRemovals{Bucket: bucket}}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodRunLockOperation,
		&protocol.LockOperation{Operation: resumption})
	return err
}
