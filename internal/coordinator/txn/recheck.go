package txn

import (
	"context"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A volume that is reverted with its memory notices that by the heartbeats that it has forgotten (R12). A revert that
// spans no heartbeat loses only replicas that have just committed, so the leader checks each of them once, later.

// recentCommits holds the replicas that have committed since the last interval, by the logged state of their
// volume at that time.
type recentCommits map[*protocol.Volume][]*protocol.OwnedReplica

func (c recentCommits) addCommit(prepare *protocol.Prepare, volumes *liveness.Snapshot) {
	replica := &protocol.OwnedReplica{TransactionId: prepare.TransactionId, Owner: prepare.Write.GetOwner()}
	for _, id := range prepare.VolumeIds {
		volume := volumes.GetVolume(id).Volume
		c[volume] = append(c[volume], replica)
	}
}

// runRechecks checks the commits of each interval at the end of the next one.
func (m *Manager) runRechecks(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		m.outcomesMutex.Lock()
		due := m.recentCommits
		m.recentCommits = recentCommits{}
		m.outcomesMutex.Unlock()
		if !async.Sleep(ctx, protocol.HeartbeatTimeout) {
			return
		}
		for volume, replicas := range due {
			calls.Go(func() { m.recheckReplicas(ctx, volume, replicas) })
		}
	}
}

// recheckReplicas marks those of replicas as damaged that volume lacks.
func (m *Manager) recheckReplicas(ctx context.Context, volume *protocol.Volume, replicas []*protocol.OwnedReplica) {
	ctx, cancel := context.WithTimeout(ctx, protocol.HeartbeatTimeout)
	defer cancel()
	for batch := range slices.Chunk(replicas, schema.MaxReplicasPerCommand) {
		request := &protocol.CheckReplicasRequest{ClusterId: m.config.ClusterID, VolumeId: volume.VolumeId}
		for _, replica := range batch {
			request.TransactionIds = append(request.TransactionIds, replica.TransactionId)
		}
		response, err := protocol.MethodCheckReplicas.Call(ctx, m.config.Client.GetPeer(volume.Address), request)
		// A registration has compared the log positions.
		if err != nil || response.Epoch != volume.Epoch {
			return
		}
		if len(response.DamagedTransactionIds) == 0 {
			continue
		}
		report := &protocol.MarkDamaged{VolumeId: volume.VolumeId}
		report.Replicas = slices.DeleteFunc(batch, func(replica *protocol.OwnedReplica) bool {
			return !slices.Contains(response.DamagedTransactionIds, replica.TransactionId)
		})
		m.config.Proposer.Submit(&protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: report}},
			func(*protocol.Outcome, error) {})
	}
}
