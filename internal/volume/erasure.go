package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

var errNoMajority = errors.New("no majority confirms the erasure")

// eraseReplicas is the only way in which a replica leaves the store (R3, R7, R20). One coordinator has said that ids
// are garbage, and evidence tells the voters where to look that up. It returns the IDs that it has erased, and an error
// if it lacks the majority for others. Retained replicas are published instead, so that they are not resolved over and
// over.
func (v *volume) eraseReplicas(
	ctx context.Context, ids []protocol.TransactionID, evidence *protocol.ConfirmErasureRequest,
) (erasedIDs []protocol.TransactionID, err error) {
	store, lastRetainedID := v.store.Load(), v.getLastRetainedID()
	var retainedIDs []protocol.TransactionID
	for _, id := range ids {
		if id <= lastRetainedID {
			retainedIDs = append(retainedIDs, id)
		} else {
			erasedIDs = append(erasedIDs, id)
		}
	}
	store.Publish(retainedIDs)
	if len(erasedIDs) > 0 && v.needsMajority() {
		erasedIDs, err = v.confirmErasure(ctx, erasedIDs, evidence)
	}
	store.Remove(erasedIDs)
	return erasedIDs, err
}

// needsMajority is false only before the raise, when the coordinators may be of a release that confirms nothing.
func (v *volume) needsMajority() bool {
	history := v.history.Load()
	return v.isClusterRaised.Load() || history.mark != nil || history.isLost
}

// confirmErasure returns those of ids that a majority of the voters confirm.
func (v *volume) confirmErasure(
	ctx context.Context, ids []protocol.TransactionID, evidence *protocol.ConfirmErasureRequest,
) (confirmedIDs []protocol.TransactionID, err error) {
	missingCounts, majority := map[protocol.TransactionID]int{}, 0
	err = v.askVoters(ctx, evidence, func(answer *protocol.ConfirmErasureResponse) (isDone bool) {
		if majority == 0 {
			majority = len(answer.VoterAddresses)/2 + 1
			for _, id := range ids {
				missingCounts[id] = majority
			}
		}
		slices.Sort(answer.ErasableTransactionIds)
		for _, id := range slices.Compact(answer.ErasableTransactionIds) {
			if count := missingCounts[id]; count == 1 {
				confirmedIDs = append(confirmedIDs, id)
				delete(missingCounts, id)
			} else if count > 1 {
				missingCounts[id]--
			}
		}
		return len(missingCounts) == 0
	})
	v.confirmationFailures.recordResult(err)
	if err != nil {
		unconfirmedCount := len(ids) - len(confirmedIDs)
		v.metrics.unconfirmedErasures.Add(float64(unconfirmedCount))
		err = protocol.WithCode(protocol.Code_UNAVAILABLE,
			fmt.Errorf("%d replicas are kept: %w", unconfirmedCount, err))
	}
	return confirmedIDs, err
}

// askVoters sends request with the volume's mark to every voter, and passes at most one answer of each to addAnswer,
// until that reports that it is done. An answer counts only if its sender knows the same voters as the volume.
func (v *volume) askVoters(
	ctx context.Context, request *protocol.ConfirmErasureRequest,
	addAnswer func(*protocol.ConfirmErasureResponse) (isDone bool),
) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorCallTimeout)
	defer cancel()
	current, history := v.status.Load(), v.history.Load()
	request.ClusterId, request.VolumeId = current.ClusterID, current.VolumeID
	request.Mark, _ = history.getLatestMark()
	type reply struct {
		answer *protocol.ConfirmErasureResponse
		err    error
	}
	replies := make(chan reply, len(history.voters))
	for _, address := range history.voters {
		call := protocol.MethodConfirmErasure.Start(v.rpcClient.GetPeer(address), request, nil,
			func(answer *protocol.ConfirmErasureResponse, _ *buffer.Buffer, err error) {
				replies <- reply{answer, err}
			})
		defer call.Cancel()
	}
	failures := []error{fmt.Errorf("%w among %q", errNoMajority, history.voters)}
	silentVoters := slices.Clone(history.voters)
	for range history.voters {
		var received reply
		select {
		case received = <-replies:
		case <-ctx.Done():
			return errors.Join(append(failures, ctx.Err())...)
		}
		answer := received.answer
		switch index := slices.Index(silentVoters, answer.GetAddress()); {
		case received.err != nil:
			failures = append(failures, received.err)
		case index < 0 || answer.ClusterId != current.ClusterID || !slices.Equal(answer.VoterAddresses, history.voters):
			failures = append(failures,
				fmt.Errorf("an answer of %s, in cluster %016x with the voters %q, does not count",
					answer.Address, answer.ClusterId, answer.VoterAddresses))
		case addAnswer(answer):
			return nil
		default:
			silentVoters = slices.Delete(silentVoters, index, index+1)
		}
	}
	return errors.Join(failures...)
}
