package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// commandTable has one entry for each operation of protocol.Command and of protocol.Mutation. CONTRIBUTING.md tells how
// to add one.
var commandTable = []*operation{
	defineCommand((*protocol.Command).GetPrepare, rule[*protocol.Prepare]{
		apply: (*Machine).prepareTransaction, describeWrite: describePrepare,
	}),
	defineCommand((*protocol.Command).GetCommit, rule[*protocol.Commit]{
		apply: (*Machine).commitTransaction, describeWrite: describeCommit,
	}),
	defineCommand((*protocol.Command).GetAbort, rule[*protocol.Abort]{
		apply: (*Machine).abortTransaction, describeWrite: writeNoObject[*protocol.Abort],
	}),
	defineCommand((*protocol.Command).GetRegisterVolume, rule[*protocol.RegisterVolume]{
		apply: (*Machine).registerVolume, validate: validateRegistration,
	}),
	defineCommand((*protocol.Command).GetSetVolumeState, rule[*protocol.SetVolumeState]{
		apply: (*Machine).setVolumeState,
	}),
	defineCommand((*protocol.Command).GetAuditDone, rule[*protocol.AuditDone]{
		apply: (*Machine).finishAudit,
	}),
	defineCommand((*protocol.Command).GetMarkDamaged, rule[*protocol.MarkDamaged]{
		apply: (*Machine).markDamaged, validate: validateDamageReport,
		describeWrite: writeNoObject[*protocol.MarkDamaged],
	}),
	defineCommand((*protocol.Command).GetDeletionsDone, rule[*protocol.DeletionsDone]{
		apply: (*Machine).finishDeletions, describeWrite: writeNoObject[*protocol.DeletionsDone],
	}),
	defineCommand((*protocol.Command).GetExpire, rule[*protocol.Expire]{
		apply: (*Machine).runDueTasks, describeWrite: writeNoObject[*protocol.Expire],
	}),
	defineCommand((*protocol.Command).GetSetRepairSettings, rule[*protocol.RepairSettings]{
		apply: (*Machine).setRepairSettings,
	}),
	defineCommand((*protocol.Command).GetSetRootKey, rule[*protocol.SetRootKey]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setRootKey, validate: validateRootKey,
	}),
	defineCommand((*protocol.Command).GetRotateDataKey, rule[*protocol.RotateDataKey]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).rotateDataKey,
	}),
	defineCommand((*protocol.Command).GetSetTermId, rule[*protocol.SetTermID]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setTermID, validate: validateTermID,
	}),
	defineCommand((*protocol.Command).GetCheckMark, rule[*protocol.CheckMark]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).checkMark,
	}),
	defineCommand((*protocol.Command).GetSetMarkLimit, rule[*protocol.SetMarkLimit]{
		minVersion: protocol.ClusterVersion2, apply: (*Machine).setMarkLimit,
		describeWrite: writeNoObject[*protocol.SetMarkLimit],
	}),
	defineCommand((*protocol.Command).GetDismissMark, rule[*protocol.DismissMark]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).dismissMark,
	}),
	defineCommand((*protocol.Command).GetSetMaintenance, rule[*protocol.SetMaintenance]{
		apply: (*Machine).setMaintenance, validate: validateMaintenance, minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetRecountSharedChunks, rule[*protocol.RecountSharedChunks]{
		apply: (*Machine).recountSharedChunks, minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSetScanProgress, rule[*protocol.ScanProgress]{
		apply: (*Machine).setScanProgress, validate: validateScanProgress,
		describeWrite: writeNoObject[*protocol.ScanProgress], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetRecordBackup, rule[*protocol.RecordBackup]{
		apply: (*Machine).recordBackup, describeWrite: writeNoObject[*protocol.RecordBackup],
		minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetAdvanceByteCount, rule[*protocol.AdvanceByteCount]{
		apply: (*Machine).advanceByteCount, validate: validateByteCountStep,
		describeWrite: writeNoObject[*protocol.AdvanceByteCount], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetExpireByRule, rule[*protocol.ExpireByRule]{
		apply: (*Machine).expireByRule, validate: validateExpiry,
		describeWrite: writeNamedVersion[*protocol.ExpireByRule], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSetLifecycleProgress, rule[*protocol.SetLifecycleProgress]{
		apply: (*Machine).setLifecycleProgress, validate: validateLifecycleProgress,
		describeWrite: writeNoObject[*protocol.SetLifecycleProgress], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSuspendLifecycles, rule[*protocol.SuspendLifecycles]{
		apply: (*Machine).suspendLifecycles, minVersion: protocol.ClusterVersion1,
	}),

	defineMutation((*protocol.Mutation).GetCreateBucket, rule[*protocol.CreateBucket]{
		apply: (*Machine).createBucket, validate: validateBucketCreation,
	}),
	defineMutation((*protocol.Mutation).GetDeleteBucket, rule[*protocol.DeleteBucket]{
		apply: (*Machine).deleteBucket,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketCors, rule[*protocol.SetBucketCORS]{
		apply: (*Machine).setBucketCORS, validate: validateCORSChange,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketPolicy, rule[*protocol.SetBucketPolicy]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setBucketPolicy, validate: validatePolicyChange,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketVersioning, rule[*protocol.SetBucketVersioning]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setBucketVersioning, validate: validateVersioningChange,
	}),
	defineMutation((*protocol.Mutation).GetSetLifecycle, rule[*protocol.SetLifecycle]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setLifecycle, validate: validateLifecycleChange,
	}),
	defineMutation((*protocol.Mutation).GetEnableFeed, rule[*protocol.EnableFeed]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).enableFeed, validate: (*protocol.EnableFeed).Validate,
	}),
	defineMutation((*protocol.Mutation).GetDisableFeed, rule[*protocol.DisableFeed]{
		minVersion: protocol.ClusterVersion1, apply: (*Machine).disableFeed,
	}),
	defineMutation((*protocol.Mutation).GetPutEmptyObject, rule[*protocol.PutEmptyObject]{
		apply: (*Machine).putEmptyObject, validate: validateEmptyPut,
		describeWrite: writeNamedObject[*protocol.PutEmptyObject],
	}),
	defineMutation((*protocol.Mutation).GetDeleteObject, rule[*protocol.DeleteObject]{
		apply: (*Machine).deleteObject, validate: validateDeletion,
		describeWrite: writeNamedObject[*protocol.DeleteObject],
	}),
	defineMutation((*protocol.Mutation).GetDeleteVersion, rule[*protocol.DeleteVersion]{
		apply: (*Machine).deleteVersion, validate: validateVersionDeletion,
		describeWrite: writeNamedVersion[*protocol.DeleteVersion], minVersion: protocol.ClusterVersion1,
	}),
	defineMutation((*protocol.Mutation).GetSetObjectTags, rule[*protocol.SetObjectTags]{
		apply: (*Machine).setObjectTags, validate: validateTagChange,
		describeWrite: writeNamedVersion[*protocol.SetObjectTags], minVersion: protocol.ClusterVersion1,
	}),
	defineMutation((*protocol.Mutation).GetCreateUpload, rule[*protocol.CreateUpload]{
		apply: (*Machine).createUpload, validate: validateUploadCreation,
		describeWrite: writeNoObject[*protocol.CreateUpload],
	}),
	defineMutation((*protocol.Mutation).GetBeginPart, rule[*protocol.BeginPart]{
		apply: (*Machine).beginPart, validate: validatePartBeginning, describeWrite: writeNoObject[*protocol.BeginPart],
	}),
	defineMutation((*protocol.Mutation).GetRenewLease, rule[*protocol.RenewLease]{
		apply: (*Machine).renewLease, describeWrite: writeNoObject[*protocol.RenewLease],
	}),
	defineMutation((*protocol.Mutation).GetFinishPart, rule[*protocol.FinishPart]{
		apply: (*Machine).finishPart, validate: validatePartFinish, describeWrite: writeNoObject[*protocol.FinishPart],
	}),
	defineMutation((*protocol.Mutation).GetAbortPart, rule[*protocol.AbortPart]{
		apply: (*Machine).abortPart, describeWrite: writeNoObject[*protocol.AbortPart],
	}),
	defineMutation((*protocol.Mutation).GetCompleteUpload, rule[*protocol.CompleteUpload]{
		apply: (*Machine).completeUpload, validate: validateCompletion, describeWrite: describeCompletion,
	}),
	defineMutation((*protocol.Mutation).GetAbortUpload, rule[*protocol.AbortUpload]{
		apply: (*Machine).abortUpload, describeWrite: writeNoObject[*protocol.AbortUpload],
	}),
	defineMutation((*protocol.Mutation).GetCreateAccessKey, rule[*protocol.CreateAccessKey]{
		apply: (*Machine).createAccessKey, validate: validateAccessKey,
	}),
	defineMutation((*protocol.Mutation).GetRevokeAccessKey, rule[*protocol.RevokeAccessKey]{
		apply: (*Machine).revokeAccessKey,
	}),
	defineMutation((*protocol.Mutation).GetRefuseRequest, rule[*protocol.RefuseRequest]{
		apply: (*Machine).refuseRequest, validate: validateRefusal,
	}),
}
