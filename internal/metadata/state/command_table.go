package state

import (
	"github.com/zalvora/zalstore/internal/protocol"
)

// commandTable has one entry for each operation of protocol.Command and of protocol.Mutation. CONTRIBUTING.md tells how
// to add one.
var commandTable = []*operation{
	defineCommand((*protocol.Command).GetPrepare, rule[*protocol.Prepare]{
		scope: scopeKey,
		apply: (*Machine).prepareTransaction, describeWrite: describePrepare,
	}),
	defineCommand((*protocol.Command).GetCommit, rule[*protocol.Commit]{
		scope: scopeKey,
		apply: (*Machine).commitTransaction, describeWrite: describeCommit,
	}),
	defineCommand((*protocol.Command).GetAbort, rule[*protocol.Abort]{
		scope: scopeCell,
		apply: (*Machine).abortTransaction, describeWrite: writeNoObject[*protocol.Abort],
	}),
	defineCommand((*protocol.Command).GetRegisterVolume, rule[*protocol.RegisterVolume]{
		scope: scopeCell,
		apply: (*Machine).registerVolume, validate: validateRegistration,
	}),
	defineCommand((*protocol.Command).GetSetVolumeState, rule[*protocol.SetVolumeState]{
		scope: scopeCell,
		apply: (*Machine).setVolumeState,
	}),
	defineCommand((*protocol.Command).GetAuditDone, rule[*protocol.AuditDone]{
		scope: scopeCell,
		apply: (*Machine).finishAudit,
	}),
	defineCommand((*protocol.Command).GetMarkDamaged, rule[*protocol.MarkDamaged]{
		scope: scopeCell,
		apply: (*Machine).markDamaged, validate: validateDamageReport,
		describeWrite: writeNoObject[*protocol.MarkDamaged],
	}),
	defineCommand((*protocol.Command).GetDeletionsDone, rule[*protocol.DeletionsDone]{
		scope: scopeCell,
		apply: (*Machine).finishDeletions, describeWrite: writeNoObject[*protocol.DeletionsDone],
	}),
	defineCommand((*protocol.Command).GetExpire, rule[*protocol.Expire]{
		scope: scopeKey,
		apply: (*Machine).runDueTasks, describeWrite: writeNoObject[*protocol.Expire],
	}),
	defineCommand((*protocol.Command).GetSetRepairSettings, rule[*protocol.RepairSettings]{
		scope: scopeCell,
		apply: (*Machine).setRepairSettings,
	}),
	defineCommand((*protocol.Command).GetSetRootKey, rule[*protocol.SetRootKey]{
		scope:      scopeCell, // A cell joins only with the same root key, which never changes.
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setRootKey, validate: validateRootKey,
	}),
	defineCommand((*protocol.Command).GetRotateDataKey, rule[*protocol.RotateDataKey]{
		scope: scopeSetting, settingKey: nameSingleSetting[*protocol.RotateDataKey](SettingDataKey),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).rotateDataKey,
	}),
	defineCommand((*protocol.Command).GetSetTermId, rule[*protocol.SetTermID]{
		scope:      scopeCell,
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setTermID, validate: validateTermID,
	}),
	defineCommand((*protocol.Command).GetCheckMark, rule[*protocol.CheckMark]{
		scope:      scopeCell,
		minVersion: protocol.ClusterVersion1, apply: (*Machine).checkMark,
	}),
	defineCommand((*protocol.Command).GetSetMarkLimit, rule[*protocol.SetMarkLimit]{
		scope:      scopeCell,
		minVersion: protocol.ClusterVersion2, apply: (*Machine).setMarkLimit,
		describeWrite: writeNoObject[*protocol.SetMarkLimit],
	}),
	defineCommand((*protocol.Command).GetDismissMark, rule[*protocol.DismissMark]{
		scope:      scopeCell,
		minVersion: protocol.ClusterVersion1, apply: (*Machine).dismissMark,
	}),
	defineCommand((*protocol.Command).GetSetMaintenance, rule[*protocol.SetMaintenance]{
		scope: scopeCell,
		apply: (*Machine).setMaintenance, validate: validateMaintenance, minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetRecountSharedChunks, rule[*protocol.RecountSharedChunks]{
		scope: scopeCell,
		apply: (*Machine).recountSharedChunks, minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSetScanProgress, rule[*protocol.ScanProgress]{
		scope: scopeCell,
		apply: (*Machine).setScanProgress, validate: validateScanProgress,
		describeWrite: writeNoObject[*protocol.ScanProgress], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetRecordBackup, rule[*protocol.RecordBackup]{
		scope: scopeCell,
		apply: (*Machine).recordBackup, describeWrite: writeNoObject[*protocol.RecordBackup],
		minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetAdvanceByteCount, rule[*protocol.AdvanceByteCount]{
		scope: scopeCell,
		apply: (*Machine).advanceByteCount, validate: validateByteCountStep,
		describeWrite: writeNoObject[*protocol.AdvanceByteCount], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetExpireByRule, rule[*protocol.ExpireByRule]{
		scope: scopeKey,
		apply: (*Machine).expireByRule, validate: validateExpiry,
		describeWrite: writeNamedVersion[*protocol.ExpireByRule], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSetLifecycleProgress, rule[*protocol.SetLifecycleProgress]{
		scope: scopeCell,
		apply: (*Machine).setLifecycleProgress, validate: validateLifecycleProgress,
		describeWrite: writeNoObject[*protocol.SetLifecycleProgress], minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetSuspendLifecycles, rule[*protocol.SuspendLifecycles]{
		scope: scopeCell,
		apply: (*Machine).suspendLifecycles, minVersion: protocol.ClusterVersion1,
	}),
	defineCommand((*protocol.Command).GetResumeRemovals, rule[*protocol.ResumeRemovals]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.ResumeRemovals](SettingBucket),
		apply: (*Machine).resumeRemovals, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetDiscardLostVersion, rule[*protocol.DiscardLostVersion]{
		scope: scopeKey,
		apply: (*Machine).discardLostVersion, validate: validateDiscard,
		describeWrite: writeNamedVersion[*protocol.DiscardLostVersion], minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetUpdateCellRecord, rule[*protocol.UpdateCellRecord]{
		scope: scopeCell,
		apply: (*Machine).updateCellRecord, validate: validateCellRecordUpdate,
		describeWrite: writeNoObject[*protocol.UpdateCellRecord], minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetDeliverSetting, rule[*protocol.DeliverSetting]{
		scope: scopeCell,
		apply: (*Machine).deliverSetting, validate: validateDelivery, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetConfirmSettings, rule[*protocol.ConfirmSettings]{
		scope:         scopeCell,
		apply:         (*Machine).confirmSettings,
		describeWrite: writeNoObject[*protocol.ConfirmSettings], minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetSetClosedBucket, rule[*protocol.SetClosedBucket]{
		scope: scopeSetting, settingKey: nameSingleSetting[*protocol.SetClosedBucket](settingClosedBucket),
		apply: (*Machine).setClosedBucket, validate: validateClosing,
		describeWrite: writeNoObject[*protocol.SetClosedBucket], minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetAddRevocations, rule[*protocol.AddRevocations]{
		scope: scopeCell,
		apply: (*Machine).addRevocations, validate: validateRevocations, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetJoinCells, rule[*protocol.JoinCells]{
		scope: scopeCell,
		apply: (*Machine).joinCells, validate: validateJoin, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetSuspendCell, rule[*protocol.SuspendCell]{
		scope: scopeCell,
		apply: (*Machine).suspendCell, validate: validateSuspension, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetFenceMoves, rule[*protocol.FenceMoves]{
		scope: scopeCell,
		apply: (*Machine).fenceMoves, validate: validateFence, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetReplaceSettings, rule[*protocol.ReplaceSettings]{
		scope: scopeCell,
		apply: (*Machine).replaceSettings, validate: validateReplacement, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetPurgeBucket, rule[*protocol.PurgeBucket]{
		scope: scopeCell,
		apply: (*Machine).purgeBucket, validate: validatePurge, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetBeginDrop, rule[*protocol.BeginDrop]{
		scope: scopeCell,
		apply: (*Machine).beginDrop, validate: validateCopyDrop, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetResumeSlots, rule[*protocol.ResumeSlots]{
		scope: scopeCell,
		apply: (*Machine).resumeSlots, validate: validateResumption, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetMove, rule[*protocol.MoveCommand]{
		scope: scopeCell,
		apply: (*Machine).applyMoveCommand, validate: validateMoveCommand, minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetImport, rule[*protocol.ImportCommand]{
		scope: scopeCell,
		apply: (*Machine).applyImportCommand, validate: validateImportCommand,
		describeWrite: writeNoObject[*protocol.ImportCommand], minVersion: protocol.ClusterVersion3,
	}),

	defineCommand((*protocol.Command).GetDropFormerReplicas, rule[*protocol.DropFormerReplicas]{
		scope: scopeCell,
		apply: (*Machine).dropFormerReplicas, validate: validateDrop,
		describeWrite: writeNoObject[*protocol.DropFormerReplicas], minVersion: protocol.ClusterVersion3,
	}),
	defineCommand((*protocol.Command).GetFinishTransition, rule[*protocol.FinishTransition]{
		scope: scopeKey,
		apply: (*Machine).finishTransition, validate: validateTransitionFinish,
		describeWrite: describeTransitionFinish, minVersion: protocol.ClusterVersion3,
	}),
	defineMutation((*protocol.Mutation).GetCreateBucket, rule[*protocol.CreateBucket]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.CreateBucket](SettingBucket),
		apply: (*Machine).createBucket, validate: validateBucketCreation,
	}),
	defineMutation((*protocol.Mutation).GetDeleteBucket, rule[*protocol.DeleteBucket]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.DeleteBucket](SettingBucket),
		apply: (*Machine).deleteBucket,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketCors, rule[*protocol.SetBucketCORS]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketCORS](SettingBucket),
		apply: (*Machine).setBucketCORS, validate: validateCORSChange,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketTags, rule[*protocol.SetBucketTags]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketTags](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setBucketTags, validate: validateBucketTagChange,
	}),
	defineMutation((*protocol.Mutation).GetSetPublicAccessBlock, rule[*protocol.SetPublicAccessBlock]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetPublicAccessBlock](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setPublicAccessBlock,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketEncryption, rule[*protocol.SetBucketEncryption]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketEncryption](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setBucketEncryption,
	}),
	defineMutation((*protocol.Mutation).GetSetOwnershipControls, rule[*protocol.SetOwnershipControls]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetOwnershipControls](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setOwnershipControls,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketPolicy, rule[*protocol.SetBucketPolicy]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketPolicy](SettingBucket),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setBucketPolicy, validate: validatePolicyChange,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketVersioning, rule[*protocol.SetBucketVersioning]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketVersioning](SettingBucket),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setBucketVersioning, validate: validateVersioningChange,
	}),
	defineMutation((*protocol.Mutation).GetSetLifecycle, rule[*protocol.SetLifecycle]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetLifecycle](settingLifecycle),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).setLifecycle, validate: validateLifecycleChange,
	}),
	defineCommand((*protocol.Command).GetSetNotificationTarget, rule[*protocol.SetNotificationTarget]{
		scope: scopeSetting, settingKey: nameTargetSetting,
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setNotificationTarget, validate: validateTargetChange,
		describeWrite: writeNoObject[*protocol.SetNotificationTarget],
	}),
	defineCommand((*protocol.Command).GetAdvanceNotificationCursors, rule[*protocol.AdvanceNotificationCursors]{
		scope: scopeCell,
		apply: (*Machine).advanceNotificationCursors, validate: validateCursorAdvance,
		describeWrite: writeNoObject[*protocol.AdvanceNotificationCursors], minVersion: protocol.ClusterVersion3,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketNotifications, rule[*protocol.SetBucketNotifications]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketNotifications](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setBucketNotifications, validate: validateNotificationChange,
	}),
	defineMutation((*protocol.Mutation).GetEnableFeed, rule[*protocol.EnableFeed]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.EnableFeed](settingFeed),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).enableFeed, validate: (*protocol.EnableFeed).Validate,
	}),
	defineMutation((*protocol.Mutation).GetDisableFeed, rule[*protocol.DisableFeed]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.DisableFeed](settingFeed),
		minVersion: protocol.ClusterVersion1, apply: (*Machine).disableFeed,
	}),
	defineMutation((*protocol.Mutation).GetPutEmptyObject, rule[*protocol.PutEmptyObject]{
		scope: scopeKey,
		apply: (*Machine).putEmptyObject, validate: validateEmptyPut,
		describeWrite: writeNamedObject[*protocol.PutEmptyObject],
	}),
	defineMutation((*protocol.Mutation).GetDeleteObject, rule[*protocol.DeleteObject]{
		scope: scopeKey,
		apply: (*Machine).deleteObject, validate: validateDeletion,
		describeWrite: writeNamedObject[*protocol.DeleteObject],
	}),
	defineMutation((*protocol.Mutation).GetDeleteVersion, rule[*protocol.DeleteVersion]{
		scope: scopeKey,
		apply: (*Machine).deleteVersion, validate: validateVersionDeletion,
		describeWrite: writeNamedVersion[*protocol.DeleteVersion], minVersion: protocol.ClusterVersion1,
	}),
	defineMutation((*protocol.Mutation).GetSetObjectTags, rule[*protocol.SetObjectTags]{
		scope: scopeKey,
		apply: (*Machine).setObjectTags, validate: validateTagChange,
		describeWrite: writeNamedVersion[*protocol.SetObjectTags], minVersion: protocol.ClusterVersion1,
	}),
	defineMutation((*protocol.Mutation).GetSetBucketLock, rule[*protocol.SetBucketLock]{
		scope: scopeSetting, settingKey: nameBucketSetting[*protocol.SetBucketLock](SettingBucket),
		minVersion: protocol.ClusterVersion3, apply: (*Machine).setBucketLock, validate: validateBucketLockChange,
	}),
	defineMutation((*protocol.Mutation).GetSetObjectLock, rule[*protocol.SetObjectLock]{
		scope: scopeKey,
		apply: (*Machine).setObjectLock, validate: validateLockChange,
		describeWrite: writeNamedVersion[*protocol.SetObjectLock], minVersion: protocol.ClusterVersion3,
	}),
	defineMutation((*protocol.Mutation).GetCreateUpload, rule[*protocol.CreateUpload]{
		scope: scopeKey,
		apply: (*Machine).createUpload, validate: validateUploadCreation,
		describeWrite: writeNoObject[*protocol.CreateUpload],
	}),
	defineMutation((*protocol.Mutation).GetBeginPart, rule[*protocol.BeginPart]{
		scope: scopeKey,
		apply: (*Machine).beginPart, validate: validatePartBeginning, describeWrite: writeNoObject[*protocol.BeginPart],
	}),
	defineMutation((*protocol.Mutation).GetRenewLease, rule[*protocol.RenewLease]{
		scope: scopeKey,
		apply: (*Machine).renewLease, describeWrite: writeNoObject[*protocol.RenewLease],
	}),
	defineMutation((*protocol.Mutation).GetFinishPart, rule[*protocol.FinishPart]{
		scope: scopeKey,
		apply: (*Machine).finishPart, validate: validatePartFinish, describeWrite: writeNoObject[*protocol.FinishPart],
	}),
	defineMutation((*protocol.Mutation).GetAbortPart, rule[*protocol.AbortPart]{
		scope: scopeKey,
		apply: (*Machine).abortPart, describeWrite: writeNoObject[*protocol.AbortPart],
	}),
	defineMutation((*protocol.Mutation).GetCompleteUpload, rule[*protocol.CompleteUpload]{
		scope: scopeKey,
		apply: (*Machine).completeUpload, validate: validateCompletion, describeWrite: describeCompletion,
	}),
	defineMutation((*protocol.Mutation).GetAbortUpload, rule[*protocol.AbortUpload]{
		scope: scopeKey,
		apply: (*Machine).abortUpload, describeWrite: writeNoObject[*protocol.AbortUpload],
	}),
	defineMutation((*protocol.Mutation).GetCreateAccessKey, rule[*protocol.CreateAccessKey]{
		scope: scopeSetting, settingKey: nameAccessKeySetting,
		apply: (*Machine).createAccessKey, validate: validateAccessKey,
	}),
	defineMutation((*protocol.Mutation).GetRevokeAccessKey, rule[*protocol.RevokeAccessKey]{
		scope: scopeEveryCell,
		apply: (*Machine).revokeAccessKey,
	}),
	defineMutation((*protocol.Mutation).GetRefuseRequest, rule[*protocol.RefuseRequest]{
		scope: scopeKey,
		apply: (*Machine).refuseRequest, validate: validateRefusal,
	}),
}
