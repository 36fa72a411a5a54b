package state

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Tasks are removed only by running, in key order, and none is scheduled in the past. All tombstones of TableTask
// therefore lie before State.first_task_key. A renewal leaves its expiry check in place; the check schedules another.

func (m *Machine) scheduleTask(logTime int64, task *metadatapb.Task) {
	m.state.LastTaskId++
	key := schema.NewKey(schema.TableTask).AddUint64(uint64(logTime)).AddUint64(m.state.LastTaskId)
	m.batch.setRecord(key, task)
	if first := m.state.FirstTaskKey; len(first) == 0 || bytes.Compare(key, first) < 0 {
		m.state.FirstTaskKey = key
	}
}

func (m *Machine) scheduleExpiryCheck(logTime int64, uploadID, partID uint64) {
	check := &metadatapb.ExpiryCheck{UploadId: uploadID, PartId: partID}
	m.scheduleTask(logTime, &metadatapb.Task{Action: &metadatapb.Task_ExpiryCheck{ExpiryCheck: check}})
}

// runDueTasks runs tasks until none is due or the command's row budget is spent.
func (m *Machine) runDueTasks(*protocol.Expire) *protocol.Outcome {
	m.endExpiredMaintenance()
	for m.rowBudget = m.limits.RowsPerCommand; m.rowBudget > 0; m.rowBudget-- {
		task := m.popDueTask()
		switch check := task.GetExpiryCheck(); {
		case task == nil:
			return &protocol.Outcome{}
		case task.GetFeedTrim() != nil:
			m.runFeedTrim(task.GetFeedTrim())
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
func (m *Machine) popDueTask() *metadatapb.Task {
	key, task := m.state.FirstTaskKey, &metadatapb.Task{}
	if len(key) == 0 || schema.ParseTaskLogTime(key) > m.logTime || !schema.GetRecord(m.batch, key, task) {
		return nil
	}
	m.batch.Delete(key)
	m.state.FirstTaskKey, _ = schema.FindFirstRow(m.batch, key, schema.MakePrefixEnd(schema.NewKey(schema.TableTask)))
	return task
}

// sweepRows removes rows that nothing refers to any more, as far as the row budget allows, and schedules a task for the
// rest.
func (m *Machine) sweepRows(sweep *metadatapb.Sweep) {
	start, end := sweep.StartKey, schema.MakePrefixEnd(sweep.Prefix)
	if len(start) == 0 {
		start = sweep.Prefix
	}
	scheduleRest := func(key []byte) {
		sweep.StartKey = key
		m.scheduleTask(m.logTime, &metadatapb.Task{Action: &metadatapb.Task_Sweep{Sweep: sweep}})
	}
	if m.rowBudget <= 0 && m.state.ClusterVersion >= protocol.ClusterVersion1 {
		scheduleRest(start) // Even the first row may be on the disk.
		return
	}
	// One scan reads all rows first, because a seek that follows a write starts again in every level.
	var rows []ChangedRow
	for key, value := range m.batch.ScanRange(start, end) {
		if rows = append(rows, ChangedRow{bytes.Clone(key), bytes.Clone(value)}); len(rows) > m.rowBudget {
			break
		}
	}
	for _, row := range rows {
		if m.rowBudget <= 0 {
			scheduleRest(row.Key)
			return
		}
		m.rowBudget--
		m.sweepRow(row.Key, row.Value, sweep.WasVisible)
	}
}

func (m *Machine) sweepRow(key, value []byte, wasVisible bool) {
	switch key[0] {
	case schema.TableUploadListing:
		if upload := schema.GetUpload(m.batch, schema.ParseLastUint64(key)); upload != nil {
			m.removeUpload(upload)
		}
	case schema.TableChunk:
		kind := schema.QueueImmediate
		if wasVisible {
			kind = schema.QueueAfterGrace
		}
		if chunk, hasChunk := schema.DecodeChunk(m.batch, key, value); hasChunk {
			m.releaseChunk(&chunk, kind)
			m.rowBudget -= chunk.ComputeReleaseCost() - 1
		}
		m.batch.deleteKnown(key, value)
	case schema.TablePart, schema.TableEvent, schema.TableJournal:
		m.batch.deleteKnown(key, value)
	}
}
