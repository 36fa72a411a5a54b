package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const barrierKey = "zalstore-barrier"

// WaitForPendingPuts returns once the cluster has decided the puts below prefix that were undecided at the call. A put
// whose sender has died can take effect a second later, so call this before listing the keys of a prefix to delete.
func (c *Client) WaitForPendingPuts(ctx context.Context, bucket, prefix string) error {
	// The leader delays a Prepare until it logs another command, such as this delete, whose condition never holds.
	err := retryOverloaded(ctx, func() error {
		return c.Delete(WithIdempotencyToken(ctx, ""), bucket, barrierKey,
			&DeleteOptions{Condition: Condition{IfMatch: "*", IfAbsent: true}})
	})
	if errors.Is(err, ErrOutcomeUnknown) {
		return cmp.Or(ctx.Err(), newErrorf(ErrUnavailable, "wait for undecided puts: %s", err.Error()))
	} else if !errors.Is(err, ErrKeyNotFound) && !errors.Is(err, ErrPreconditionFailed) {
		return err
	}
	query := &protocol.GetBucket{Bucket: bucket, IncludeLastVersionId: true, IncludePending: true, PendingPrefix: prefix}
	var backoff retry.Backoff
	for lastID := ""; ; {
		var result *protocol.QueryResult
		err := retryOverloaded(ctx, func() (err error) {
			result, err = c.query(ctx, c.getSoleCell(), &protocol.Query{Operation: &protocol.Query_GetBucket{GetBucket: query}})
			return exportError(err)
		})
		lastID = cmp.Or(lastID, result.GetLastVersionId())
		if pendingID := result.GetFirstPendingVersionId(); err != nil || pendingID == "" || pendingID > lastID {
			return err
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}
