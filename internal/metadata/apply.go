package metadata

import (
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// slowApplyDuration is the p99 limit of a put.
const slowApplyDuration = 100 * time.Millisecond

// StartApply executes the commands of entries, and finish commits their writes together with state. finish returns a
// *protocol.Outcome for each command, which must not be modified. An invalid command is an outcome; an error is a storage
// failure, after which every Apply fails. consensus.StateMachine has the order of the calls.
func (s *Store) StartApply(entries []consensus.Entry, state consensus.AppliedState) (finish func() ([]any, error)) {
	if err := s.failure.get(); err != nil {
		return func() ([]any, error) { return nil, err }
	}
	d, executionStartTime := s.current.Load(), time.Now()
	results := d.executeEntries(entries)
	executed := d.machine.endBatch(state)
	executionDuration := time.Since(executionStartTime)
	return func() ([]any, error) {
		commitStartTime := time.Now()
		if err := d.commitBatch(executed); err != nil {
			return nil, s.failure.set(fmt.Errorf("apply entries up to index %d: %w", state.Index, err))
		}
		s.options.OnEffects(executed.change.effects)
		s.recordApply(len(results), executionDuration, time.Since(commitStartTime))
		return results, nil
	}
}

func (s *Store) recordApply(commandCount int, executionDuration, commitDuration time.Duration) {
	// The two stages of consecutive calls overlap, so the longer one limits the throughput.
	duration := max(executionDuration, commitDuration)
	s.metrics.commands.Add(float64(commandCount))
	s.metrics.applySeconds.Add(duration.Seconds())
	s.congestion.recordApply(duration)
	if duration >= slowApplyDuration {
		s.options.Logger.Info("applying commands was slow", "execution", executionDuration, "commit", commitDuration, "command_count", commandCount)
	}
}

func (d *database) executeEntries(entries []consensus.Entry) []any {
	commands, commandCount := d.takeCommands(entries)
	results := make([]any, 0, commandCount)
	m := d.machine
	m.beginBatch(d.pebble, commandCount)
	for entryIndex, entry := range entries {
		m.beginEntry(entry)
		for index := range commands[entryIndex] {
			results = append(results, m.applyCommand(&commands[entryIndex][index]))
		}
	}
	return results
}

// commitBatch makes executed visible, first in Pebble, then in the row cache and then in the summary.
func (d *database) commitBatch(executed *executedBatch) error {
	byteCount, err := executed.batch.commit(d.failure.get())
	if err != nil {
		return err
	}
	appliedIndex := executed.change.applied.Index
	for _, row := range executed.objects {
		d.rowCache.store(row.key, row.value, appliedIndex)
	}
	d.summary.update(&executed.change)
	return d.throttleWrites(byteCount, appliedIndex)
}

func (m *machine) applyCommand(command *protocol.Command) *protocol.Outcome {
	m.rowBudget = m.limits.rowsPerCommand
	switch operation := command.Operation.(type) {
	case *protocol.Command_Prepare:
		return m.prepareTransaction(operation.Prepare)
	case *protocol.Command_Commit:
		return m.commitTransaction(operation.Commit)
	case *protocol.Command_Abort:
		return m.abortTransaction(operation.Abort)
	case *protocol.Command_Mutation:
		return m.applyMutation(operation.Mutation)
	case *protocol.Command_RegisterVolume:
		return m.registerVolume(operation.RegisterVolume)
	case *protocol.Command_SetVolumeState:
		return m.setVolumeState(operation.SetVolumeState)
	case *protocol.Command_AuditDone:
		return m.finishAudit(operation.AuditDone)
	case *protocol.Command_MarkDamaged:
		return m.markDamaged(operation.MarkDamaged)
	case *protocol.Command_DeletionsDone:
		return m.finishDeletions(operation.DeletionsDone)
	case *protocol.Command_Expire:
		return m.runDueTasks()
	case *protocol.Command_SetRepairSettings:
		m.state.RepairSettings = operation.SetRepairSettings
		return &protocol.Outcome{}
	default:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "command is malformed or has no known operation")
	}
}

// applyMutation executes mutation at most once (R5).
func (m *machine) applyMutation(mutation *protocol.Mutation) *protocol.Outcome {
	if err := validateMutation(mutation); err != nil {
		return toRefusal(err)
	}
	if outcome := m.findFinalOutcome(mutation.Request); outcome != nil {
		return outcome
	}
	outcome := m.executeMutation(mutation)
	m.storeOutcome(mutation.Request, outcome)
	return outcome
}

func (m *machine) executeMutation(mutation *protocol.Mutation) *protocol.Outcome {
	switch operation := mutation.Operation.(type) {
	case *protocol.Mutation_CreateBucket:
		return m.createBucket(operation.CreateBucket)
	case *protocol.Mutation_DeleteBucket:
		return m.deleteBucket(operation.DeleteBucket)
	case *protocol.Mutation_SetBucketCors:
		return m.setBucketCORS(operation.SetBucketCors)
	case *protocol.Mutation_PutEmptyObject:
		return m.putEmptyObject(operation.PutEmptyObject)
	case *protocol.Mutation_DeleteObject:
		return m.deleteObject(operation.DeleteObject)
	case *protocol.Mutation_CreateUpload:
		return m.createUpload(operation.CreateUpload.Upload)
	case *protocol.Mutation_BeginPart:
		return m.beginPart(operation.BeginPart)
	case *protocol.Mutation_RenewLease:
		return m.renewLease(operation.RenewLease)
	case *protocol.Mutation_FinishPart:
		return m.finishPart(operation.FinishPart)
	case *protocol.Mutation_AbortPart:
		return m.abortPart(operation.AbortPart)
	case *protocol.Mutation_CompleteUpload:
		return m.completeUpload(operation.CompleteUpload)
	case *protocol.Mutation_AbortUpload:
		return m.abortUpload(operation.AbortUpload)
	case *protocol.Mutation_CreateAccessKey:
		return m.createAccessKey(operation.CreateAccessKey.AccessKey)
	case *protocol.Mutation_RevokeAccessKey:
		return m.revokeAccessKey(operation.RevokeAccessKey.Id)
	case *protocol.Mutation_RefuseRequest:
		return newRefusal(operation.RefuseRequest.Code, "%s", operation.RefuseRequest.Message)
	default:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "mutation has no known operation")
	}
}
