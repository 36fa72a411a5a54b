package metadata

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Tasks are removed only by running, in key order, and none is scheduled in the past. All tombstones of tableTask
// therefore lie before State.first_task_key. A renewal leaves its expiry check in place; the check schedules another.

func parseTaskLogTime(key []byte) int64 {
	return int64(parseFirstUint64(key))
}

func (m *machine) scheduleTask(logTime int64, task *metadatapb.Task) {
	m.state.LastTaskId++
	key := newKey(tableTask).addUint64(uint64(logTime)).addUint64(m.state.LastTaskId)
	m.batch.setRecord(key, task)
	if first := m.state.FirstTaskKey; len(first) == 0 || bytes.Compare(key, first) < 0 {
		m.state.FirstTaskKey = key
	}
}

func (m *machine) scheduleExpiryCheck(logTime int64, uploadID, partID uint64) {
	check := &metadatapb.ExpiryCheck{UploadId: uploadID, PartId: partID}
	m.scheduleTask(logTime, &metadatapb.Task{Action: &metadatapb.Task_ExpiryCheck{ExpiryCheck: check}})
}

// runDueTasks runs tasks until none is due or the command's row budget is spent.
func (m *machine) runDueTasks() *protocol.Outcome {
	for ; m.rowBudget > 0; m.rowBudget-- {
		task := m.popDueTask()
		switch check := task.GetExpiryCheck(); {
		case task == nil:
			return &protocol.Outcome{}
		case check == nil:
			m.sweepRows(task.GetSweep())
		case check.PartId == 0:
			m.checkUploadExpiry(check.UploadId)
		default:
			m.checkPartExpiry(check.UploadId, check.PartId)
		}
	}
	return &protocol.Outcome{}
}

// popDueTask removes and returns the first task, or returns nil if none is due.
func (m *machine) popDueTask() *metadatapb.Task {
	key, task := m.state.FirstTaskKey, &metadatapb.Task{}
	if len(key) == 0 || parseTaskLogTime(key) > m.logTime || !m.batch.getRecord(key, task) {
		return nil
	}
	m.batch.delete(key)
	m.state.FirstTaskKey, _ = m.batch.findFirstRow(key, makePrefixEnd(newKey(tableTask)))
	return task
}

// findFirstRow returns a copy of the first row in [start, end), or nil.
func (r *reader) findFirstRow(start, end []byte) (key, value []byte) {
	for key, value := range r.scanRange(start, end) {
		return bytes.Clone(key), bytes.Clone(value)
	}
	return nil, nil
}

// sweepRows removes rows that nothing refers to any more, as far as the command's row budget allows, and schedules a
// task for the rest.
func (m *machine) sweepRows(sweep *metadatapb.Sweep) {
	start, end := sweep.StartKey, makePrefixEnd(sweep.Prefix)
	if len(start) == 0 {
		start = sweep.Prefix
	}
	for key, value := m.batch.findFirstRow(start, end); key != nil; key, value = m.batch.findFirstRow(append(key, 0), end) {
		if m.rowBudget <= 0 {
			sweep.StartKey = key
			m.scheduleTask(m.logTime, &metadatapb.Task{Action: &metadatapb.Task_Sweep{Sweep: sweep}})
			return
		}
		m.rowBudget--
		m.sweepRow(key, value, sweep.WasVisible)
	}
}

func (m *machine) sweepRow(key, value []byte, wasVisible bool) {
	switch key[0] {
	case tableUploadListing:
		if upload := m.batch.getUpload(parseLastUint64(key)); upload != nil {
			m.removeUpload(upload)
		}
	case tableChunk:
		kind := queueImmediate
		if wasVisible {
			kind = queueAfterGrace
		}
		if chunk, hasChunk := m.batch.decodeChunk(key, value); hasChunk {
			m.releaseChunk(&chunk, kind)
		}
		m.batch.delete(key)
	case tablePart:
		m.batch.delete(key)
	}
}
