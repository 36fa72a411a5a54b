package txn

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (h *harness) serveReplicaCheck(
	_ context.Context, request *protocol.CheckReplicasRequest,
) (*protocol.CheckReplicasResponse, error) {
	h.fakeMutex.Lock()
	defer h.fakeMutex.Unlock()
	return &protocol.CheckReplicasResponse{
		Epoch: h.config.GetVolumes().GetVolume(request.VolumeId).Epoch,
		DamagedTransactionIds: slices.DeleteFunc(request.TransactionIds, func(id protocol.TransactionID) bool {
			return slices.Contains(h.voterIDs[id], request.VolumeId)
		}),
	}, nil
}

func TestReplicaThatVanishesSoonAfterItsCommitIsMarkedDamaged(t *testing.T) {
	kept, lost := newInheritedPrepare(1, "kept"), newInheritedPrepare(2, "lost")
	runWithManager(t, "a b c", nil, func(t *testing.T, h *harness) {
		h.stageOn(kept.TransactionId, 1, 2, 3)
		h.stageOn(lost.TransactionId, 1, 2, 3)
		h.ApplyDecisions([]state.Decision{{Prepare: kept, IsCommitted: true}, {Prepare: lost, IsCommitted: true}})
		time.Sleep(2 * protocol.HeartbeatInterval)
		h.stageOn(lost.TransactionId, 1, 3)
		time.Sleep(3 * protocol.HeartbeatTimeout)
		synctest.Wait()

		require.Len(t, h.proposed, 1)
		expected := &protocol.MarkDamaged{
			VolumeId: 2, Replicas: []*protocol.OwnedReplica{{TransactionId: lost.TransactionId, Owner: lost.Write.Owner}},
		}
		require.True(t, expected.EqualVT(h.proposed[0].command.GetMarkDamaged()), h.proposed[0].command)
	})
}
