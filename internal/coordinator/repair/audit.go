package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// auditBatchSize is small because applying MarkDamaged reads one row per replica, which delays the puts behind it.
const auditBatchSize = 256

// auditBatch holds the owners of replicas on one volume.
type auditBatch map[protocol.TransactionID]*protocol.Owner

// volumeAudit is the state of one volume during an audit scan.
type volumeAudit struct {
	volume    *liveness.Volume
	startTime time.Time
	// ctx is cancelled, with the cause, once a batch has failed. The audits of other volumes continue.
	ctx  context.Context
	fail context.CancelCauseFunc

	mutex sync.Mutex
	batch auditBatch
}

// addReplica returns a full batch for the caller to check, or nil.
func (a *volumeAudit) addReplica(id protocol.TransactionID, owner *protocol.Owner) (full auditBatch) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.batch[id] = owner; len(a.batch) == auditBatchSize {
		full, a.batch = a.batch, auditBatch{}
	}
	return full
}

// auditVolumes compares the volumes that registered with an old or damaged disk against the metadata (R12).
func (m *Manager) auditVolumes(ctx context.Context) {
	m.repeatPass(ctx, func() uint64 { return uint64(len(m.listAuditableVolumes())) }, m.runAuditPass)
}

func (m *Manager) listAuditableVolumes() []*liveness.Volume {
	var auditable []*liveness.Volume
	for _, volume := range m.config.Liveness.GetSnapshot().Volumes {
		if volume.IsLive && volume.NeedsAudit {
			auditable = append(auditable, volume)
		}
	}
	return auditable
}

// runAuditPass audits all volumes in one scan. The scan needs no snapshot: no row can gain a replica on these
// volumes, because their earlier votes are refused and they cast no new ones.
func (m *Manager) runAuditPass(ctx context.Context) (hasProgressed bool) {
	audits := map[protocol.VolumeID]*volumeAudit{}
	for _, volume := range m.listAuditableVolumes() {
		auditContext, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		audits[volume.VolumeId] = &volumeAudit{volume: volume, startTime: time.Now(), ctx: auditContext, fail: fail, batch: auditBatch{}}
	}
	isAudited := func(id protocol.VolumeID) bool { return audits[id] != nil }
	err := m.config.Store.ScanChunks(ctx, getScanParallelism(), isAudited, func(owner *protocol.Owner, chunk *protocol.Chunk) error {
		for _, replica := range chunk.Replicas {
			if audit := audits[replica.VolumeId]; audit != nil {
				m.checkBatch(audit, audit.addReplica(replica.TransactionId, owner))
			}
		}
		return requireRunningAudit(audits)
	})
	if err != nil {
		m.logFailure(ctx, err, "audit scan failed")
		return false
	}
	for id, audit := range audits {
		err := m.finishAudit(audit)
		m.logFailure(ctx, err, "audit failed", "volume_id", id)
		hasProgressed = hasProgressed || err == nil
	}
	return hasProgressed
}

// requireRunningAudit returns the failure of one of audits if all have failed.
func requireRunningAudit(audits map[protocol.VolumeID]*volumeAudit) error {
	var audit *volumeAudit
	for _, audit = range audits {
		if audit.ctx.Err() == nil {
			return nil
		}
	}
	return fmt.Errorf("volume %d: %w", audit.volume.VolumeId, context.Cause(audit.ctx))
}

func (m *Manager) finishAudit(audit *volumeAudit) error {
	m.checkBatch(audit, audit.batch)
	if err := context.Cause(audit.ctx); err != nil {
		return err
	}
	done := &protocol.AuditDone{VolumeId: audit.volume.VolumeId, Epoch: audit.volume.Epoch}
	if _, err := m.config.Proposer.Apply(audit.ctx, &protocol.Command{Operation: &protocol.Command_AuditDone{AuditDone: done}}); err != nil {
		return err
	}
	m.config.Logger.Info("audit finished", "volume_id", done.VolumeId, "epoch", done.Epoch)
	return nil
}

// checkBatch logs the missing replicas of batch as damaged, or fails the audit.
func (m *Manager) checkBatch(audit *volumeAudit, batch auditBatch) {
	if len(batch) == 0 || audit.ctx.Err() != nil {
		return
	}
	if err := m.markMissingReplicas(audit, batch); err != nil {
		audit.fail(err)
	}
}

func (m *Manager) markMissingReplicas(audit *volumeAudit, batch auditBatch) error {
	volume := audit.volume
	ctx, cancel := context.WithTimeout(audit.ctx, batchCallTimeout)
	defer cancel()
	// Waiting for the volume is worth as much time as repeating the scan so far would take.
	response, err := m.checkReplicas(ctx, volume, slices.Sorted(maps.Keys(batch)), time.Since(audit.startTime))
	switch {
	case err != nil:
		return err
	case response.Epoch != volume.Epoch:
		return fmt.Errorf("volume answered in epoch %d, expected %d", response.Epoch, volume.Epoch)
	case len(response.DamagedTransactionIds) == 0:
		return nil
	}
	mark := &protocol.MarkDamaged{VolumeId: volume.VolumeId}
	for _, id := range response.DamagedTransactionIds {
		mark.Replicas = append(mark.Replicas, &protocol.OwnedReplica{TransactionId: id, Owner: batch[id]})
	}
	_, err = m.config.Proposer.Apply(ctx, &protocol.Command{Operation: &protocol.Command_MarkDamaged{MarkDamaged: mark}})
	return err
}

// checkReplicas repeats a failed call for up to retryDuration.
func (m *Manager) checkReplicas(
	ctx context.Context, volume *liveness.Volume, ids []protocol.TransactionID, retryDuration time.Duration,
) (*protocol.CheckReplicasResponse, error) {
	request := &protocol.CheckReplicasRequest{ClusterId: m.config.ClusterID, VolumeId: volume.VolumeId, TransactionIds: ids}
	for deadline := time.Now().Add(retryDuration); ; {
		response, err := protocol.MethodCheckReplicas.Call(ctx, m.config.Client.GetPeer(volume.Address), request)
		if err == nil || time.Until(deadline) < pollInterval || !async.Sleep(ctx, pollInterval) {
			return response, err
		}
	}
}
