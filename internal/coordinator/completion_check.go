package coordinator

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxCompletionChecks bounds the completions whose chunk rows are being read.
const maxCompletionChecks = 256

// checkCompletion calls proceed unless pending completes an upload with a chunk that cannot be read, which would
// replace a readable object with an unreadable one. It does not block.
//
// The check is the leader's because the logged state cannot make it: after a restore that state still calls every
// volume healthy, until the volume has registered and been audited.
func (l *leadership) checkCompletion(pending pendingMutation, proceed func()) {
	mutation, callback := pending.mutation, pending.callback
	completion := mutation.GetCompleteUpload()
	if completion == nil {
		proceed()
		return
	}
	// A volume serves only after its audit's marks have applied, so the snapshot must be older than the marks.
	volumes := l.liveness.GetSnapshot()
	isServing := func(id protocol.VolumeID) bool { return volumes.GetVolume(id).IsServing }
	if !l.store.MayHaveUnreadableChunks(isServing) {
		proceed()
		return
	}
	if l.completionCheckCount.Add(1) > maxCompletionChecks {
		l.completionCheckCount.Add(-1)
		callback(nil,
			protocol.Errorf(protocol.Code_OVERLOADED, "%d completions are being checked", maxCompletionChecks))
		return
	}
	l.goroutines.Go(func() {
		defer l.completionCheckCount.Add(-1)
		isReplaced := func(id protocol.VolumeID) bool { return volumes.GetVolume(id).IsReplaced }
		switch err := l.store.CheckCompletion(completion, isServing, isReplaced); protocol.GetCode(err) {
		case protocol.Code_OK:
			proceed()
		case protocol.Code_INVALID_PART:
			// The refusal is logged, because an earlier attempt of the request may still apply (R5).
			refusal := &protocol.RefuseRequest{Code: protocol.Code_INVALID_PART, Message: err.Error()}
			if l.store.GetSlotTable() != nil {
				refusal.Bucket, refusal.Key = completion.Upload.GetBucket(), completion.Upload.GetKey()
			}
			l.transactions.Mutate(&protocol.Mutation{
				Request: mutation.Request, Operation: &protocol.Mutation_RefuseRequest{RefuseRequest: refusal},
			}, callback)
		default:
			callback(nil, err)
		}
	})
}
