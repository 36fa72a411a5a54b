package volume

import (
	"context"

	"github.com/zalvora/zalstore/internal/protocol"
)

// eraseReplicas is the only way in which a replica leaves the store (R3, R7, R20). One coordinator has said that ids
// are garbage, and evidence tells the voters where to look that up. It returns the IDs that it has erased, and an error
// if it lacks the majority for others. Retained replicas are published instead, so that they are not resolved over and
// over.
func (v *volume) eraseReplicas(
	ctx context.Context, ids []protocol.TransactionID, evidence *protocol.ConfirmErasureRequest,
) (erasedIDs []protocol.TransactionID, err error) {
	store, lastRetainedID := v.store.Load(), v.member.GetLastRetainedID()
	var retainedIDs []protocol.TransactionID
	for _, id := range ids {
		if id <= lastRetainedID {
			retainedIDs = append(retainedIDs, id)
		} else {
			erasedIDs = append(erasedIDs, id)
		}
	}
	store.Publish(retainedIDs)
	if len(erasedIDs) > 0 {
		requestedCount := len(erasedIDs)
		erasedIDs, err = v.member.ConfirmErasure(ctx, erasedIDs, evidence)
		v.metrics.unconfirmedErasures.Add(float64(requestedCount - len(erasedIDs)))
	}
	store.Remove(erasedIDs)
	return erasedIDs, err
}
