package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrNoMajority is the cause of a failure of ConfirmErasure.
var ErrNoMajority = errors.New("no majority confirms the erasure")

// needsMajority is false only before the raise, when the coordinators may be of a release that confirms nothing.
func (m *Member) needsMajority() bool {
	history := m.marks.getHistory()
	return m.isClusterRaised.Load() || history.mark != nil || history.isLost
}

// ConfirmErasure returns those of ids that a majority of the voters confirm.
func (m *Member) ConfirmErasure(
	ctx context.Context, ids []protocol.TransactionID, evidence *protocol.ConfirmErasureRequest,
) (confirmedIDs []protocol.TransactionID, err error) {
	if !m.needsMajority() {
		return ids, nil
	}
	missingCounts, majority := map[protocol.TransactionID]int{}, 0
	err = m.askVoters(ctx, evidence, func(answer *protocol.ConfirmErasureResponse) (isDone bool) {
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
	m.confirmationFailures.recordResult(err)
	if err != nil {
		unconfirmedCount := len(ids) - len(confirmedIDs)
		err = protocol.WithCode(protocol.Code_UNAVAILABLE,
			fmt.Errorf("%d replicas are kept: %w", unconfirmedCount, err))
	}
	return confirmedIDs, err
}

// askVoters sends request with the volume's mark to every voter, and passes at most one answer of each to addAnswer,
// until that reports that it is done. An answer counts only if its sender knows the same voters as the volume.
func (m *Member) askVoters(
	ctx context.Context, request *protocol.ConfirmErasureRequest,
	addAnswer func(*protocol.ConfirmErasureResponse) (isDone bool),
) error {
	ctx, cancel := context.WithTimeout(ctx, CoordinatorCallTimeout)
	defer cancel()
	current, history := m.status.Load(), m.marks.getHistory()
	request.ClusterId, request.VolumeId = current.ClusterID, current.VolumeID
	request.Mark, _ = history.getLatestMark()
	type reply struct {
		answer *protocol.ConfirmErasureResponse
		err    error
	}
	replies := make(chan reply, len(history.voters))
	for _, address := range history.voters {
		call := protocol.MethodConfirmErasure.Start(m.config.RPCClient.GetPeer(address), request, nil,
			func(answer *protocol.ConfirmErasureResponse, _ *buffer.Buffer, err error) {
				replies <- reply{answer, err}
			})
		defer call.Cancel()
	}
	failures := []error{fmt.Errorf("%w among %q", ErrNoMajority, history.voters)}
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
