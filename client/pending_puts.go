package client

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc/retry"
)

const barrierKey = "zalstore-barrier"

// WaitForPendingPuts returns once the cluster has decided the puts below prefix that were undecided at the call. A put
// whose sender has died can take effect a second later, so call this before listing the keys of a prefix to delete.
func (c *Client) WaitForPendingPuts(ctx context.Context, bucket, prefix string) error {
	if err := validateBucketName(bucket); err != nil {
		return err
	}
	errs, err := c.callAllCells(ctx, func(cell *cellClient) error {
		key, err := c.findBarrierKey(ctx, cell, bucket)
		if key == "" {
			return err
		}
		return c.waitForCellPuts(ctx, pinTarget(newKeyTarget(bucket, key), cell), prefix)
	})
	return cmp.Or(exportError(err), cmp.Or(errs...))
}

// findBarrierKey returns a key that cell accepts writes of, or "" if there is none. It then has no undecided put.
func (c *Client) findBarrierKey(ctx context.Context, cell *cellClient, bucket string) (string, error) {
	if !c.hasSeveralCells() {
		return barrierKey, nil
	}
	view, err := cell.router.FetchLeaderView(ctx)
	writable := view.GetSlotTable().SelectSlots(protocol.SlotPhase.IsWritable)
	if err != nil || writable.IsEmpty() {
		return "", exportError(protocol.WithoutEffect(err))
	}
	for index := 0; ; index++ {
		if key := barrierKey + strconv.Itoa(index); writable.ContainsKey(bucket, key) {
			return key, nil
		}
	}
}

func (c *Client) waitForCellPuts(ctx context.Context, target cellTarget, prefix string) error {
	// The leader delays a Prepare until it logs another command, such as this delete, whose condition never holds.
	err := retryOverloaded(ctx, func() error {
		if err := c.checkWriteAdmission(ctx, target, nil); err != nil {
			return err
		}
		options := DeleteOptions{Condition: Condition{IfMatch: "*", IfAbsent: true}}
		_, err := c.mutate(ctx, target, nil, newDeleteMutation(target.Bucket, target.Key, options))
		return exportError(err)
	})
	if errors.Is(err, ErrOutcomeUnknown) {
		return cmp.Or(ctx.Err(), newErrorf(ErrUnavailable, "wait for undecided puts: %s", err.Error()))
	} else if !errors.Is(err, ErrKeyNotFound) && !errors.Is(err, ErrPreconditionFailed) {
		return err
	}
	query := &protocol.GetBucket{
		Bucket: target.Bucket, IncludeLastVersionId: true, IncludePending: true, PendingPrefix: prefix,
	}
	var backoff retry.Backoff
	for lastID := ""; ; {
		var result *protocol.QueryResult
		err := retryOverloaded(ctx, func() (err error) {
			result, err = c.query(ctx, target, &protocol.Query{
				Operation: &protocol.Query_GetBucket{GetBucket: query}, AcceptsUndelivered: true,
			})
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
