package client

import (
	"context"

	"github.com/zalvora/zalstore/client/internal/admission"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Delete removes key. Without a condition, deleting an absent key succeeds.
func (c *Client) Delete(ctx context.Context, bucket, key string, options *DeleteOptions) error {
	if err := validateObjectName(bucket, key); err != nil {
		return err
	}
	if err := c.checkAdmission(admission.Write); err != nil {
		return exportError(err)
	}
	_, err := c.mutate(ctx, identity{"Delete", bucket, key}, &protocol.Mutation{Operation: &protocol.Mutation_DeleteObject{
		DeleteObject: &protocol.DeleteObject{Bucket: bucket, Key: key, Condition: encodeCondition(getOptions(options).Condition)},
	}})
	return exportError(err)
}
