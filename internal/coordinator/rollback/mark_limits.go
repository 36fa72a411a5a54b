package rollback

import (
	"cmp"
	"context"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// markSilenceTicks is the number of heartbeat intervals without an exchange of marks after which a limit is logged.
const markSilenceTicks = int(protocol.HeartbeatTimeout / protocol.HeartbeatInterval)

// issuedMarks holds the latest mark that a leader has given to each volume (R20). A leader that is reverted with its
// memory keeps its term ID and uses indexes again, so only this record shows that a mark comes from the lost history.
// The record of a silent volume is logged as its limit, for the other voters and for later leaders.
type issuedMarks struct {
	mutex sync.Mutex
	// firstIndex is that of the term's first mark, which any volume may get.
	firstIndex uint64
	records    map[protocol.VolumeID]*markRecord
}

type markRecord struct {
	index       uint64
	silentTicks int
	// isLimited means that index may be logged as the limit, so it must not rise.
	isLimited bool
	// isPending and hasFailed describe the last SetMarkLimit.
	isPending, hasFailed bool
}

// newIssuedMarks takes over the limits of earlier terms.
func newIssuedMarks(volumes []*protocol.Volume) *issuedMarks {
	records := map[protocol.VolumeID]*markRecord{}
	for _, volume := range volumes {
		if volume.MarkLimit != 0 {
			records[volume.VolumeId] = &markRecord{index: volume.MarkLimit, silentTicks: markSilenceTicks, isLimited: true}
		}
	}
	return &issuedMarks{records: records}
}

// updateRecord calls update under the mutex, and returns a copy of the result.
func (m *issuedMarks) updateRecord(id protocol.VolumeID, update func(*markRecord)) markRecord {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.records[id] == nil {
		m.records[id] = &markRecord{}
	}
	update(m.records[id])
	return *m.records[id]
}

// issueIndex returns the index of the volume's next mark, which is appliedIndex unless the volume has a limit. It
// fails if that limit precedes the term.
func (m *issuedMarks) issueIndex(id protocol.VolumeID, appliedIndex uint64) (index uint64, ok bool) {
	m.updateRecord(id, func(record *markRecord) {
		m.firstIndex = cmp.Or(m.firstIndex, appliedIndex)
		if !record.isLimited {
			record.index = max(record.index, appliedIndex)
		}
		index, ok = record.index, record.index >= m.firstIndex
	})
	return index, ok
}

// exceedsIssuedMark reports whether the heartbeat's mark is of this term, but later than any that its sender was given.
func (i *Issuer) exceedsIssuedMark(heartbeat *protocol.Heartbeat) bool {
	return heartbeat.Mark.GetTermId() == i.termID && i.config.Store.GetClusterVersion() >= protocol.ClusterVersion2 &&
		heartbeat.Mark.Index > i.issuedMarks.updateRecord(heartbeat.VolumeId, func(*markRecord) {}).index
}

// LimitSilentVolumes logs a limit for each volume that exchanges no marks, until ctx is done.
func (i *Issuer) LimitSilentVolumes(ctx context.Context) {
	async.RunPeriodically(ctx, protocol.HeartbeatInterval, func() {
		for _, volume := range i.config.Liveness.GetSnapshot().Volumes {
			i.updateMarkLimit(volume.VolumeId, false)
		}
	})
}

// updateMarkLimit counts an exchange of marks or a tick, and starts the command that sets or clears the volume's limit
// if one is due. It does not block.
func (i *Issuer) updateMarkLimit(id protocol.VolumeID, isExchange bool) {
	var change *protocol.SetMarkLimit
	isSupported := i.config.Store.GetClusterVersion() >= protocol.ClusterVersion2
	i.issuedMarks.updateRecord(id, func(record *markRecord) {
		if record.silentTicks++; isExchange {
			record.silentTicks = 0
		}
		isSilent := record.silentTicks > markSilenceTicks
		record.index = cmp.Or(record.index, i.issuedMarks.firstIndex)
		if !isSupported || record.index == 0 || record.isPending || isSilent == record.isLimited && !record.hasFailed {
			return
		}
		change, record.isLimited, record.isPending = &protocol.SetMarkLimit{VolumeId: id}, true, true
		if isSilent {
			change.Limit = record.index
		}
	})
	if change == nil {
		return
	}
	command := &protocol.Command{Operation: &protocol.Command_SetMarkLimit{SetMarkLimit: change}}
	i.config.Proposer.Submit(command, func(_ *protocol.Outcome, err error) {
		i.issuedMarks.updateRecord(id, func(record *markRecord) {
			record.isPending, record.hasFailed, record.isLimited = false, err != nil, change.Limit != 0 || err != nil
		})
	})
}
