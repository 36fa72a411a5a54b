package state

import (
	"math"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/protocol"
)

// version0Fields holds the highest field number of each message, and the highest value of each enumeration, that may
// be logged at cluster version 0. It never changes: whatever it lacks needs a later one. Operations have their version
// in commandTable. The supported_version fields are included because the first release logs and ignores them.
var version0Fields = map[protoreflect.Name]int32{
	"Abort": 1, "AbortPart": 2, "AbortUpload": 1, "AccessKey": 5, "AuditDone": 2, "BeginPart": 2, "ChunkWrite": 8,
	"Command": 10, "Commit": 3, "CompleteUpload": 4, "Condition": 2, "CreateAccessKey": 1, "CreateBucket": 1,
	"CreateUpload": 1, "DeleteBucket": 1, "DeleteObject": 3, "DeletionsDone": 2, "Digests": 4, "FinishPart": 4,
	"Grant": 2, "Header": 2, "MarkDamaged": 2, "Mutation": 16, "OwnedReplica": 3, "Owner": 5, "Prepare": 4,
	"PutEmptyObject": 5, "RefuseRequest": 2, "RegisterVolume": 12, "RenewLease": 2, "RepairSettings": 2, "Replica": 2,
	"Request": 4, "RevokeAccessKey": 1, "SetBucketCORS": 2, "SetVolumeState": 3, "Upload": 9, "UploadReference": 3,
	"Vote": 5,

	"VolumeState": 3,
	"Code":        math.MaxInt32, // Codes are only stored.
}

// repairSettingsNumber is the only field number of version 0 that follows a gap.
const repairSettingsNumber = 15

// version1Fields holds the field numbers and enumeration values that cluster version 1 adds. It never changes either.
var version1Fields = map[protoreflect.Name][]int32{
	"AdvanceByteCount": {1, 2, 3, 4, 5, 6}, "BucketPolicy": {1, 2}, "CheckMark": {1, 2}, "ChunkWrite": {15},
	"Command": {25, 26, 30, 31, 32, 50, 51, 52, 70, 80, 90, 91, 92}, "Commit": {4}, "Condition": {3, 4, 5},
	"DeleteVersion": {1, 2, 3, 4, 5, 6}, "DirectoryLocation": {1, 2}, "DisableFeed": {1}, "DismissMark": {1},
	"EnableFeed": {1, 2, 3}, "ExpireByRule": {1, 2, 3, 4, 5, 6, 7, 8}, "Grant": {3}, "Lifecycle": {1, 2, 3},
	"LifecycleProgress": {1, 2, 3}, "LifecycleRule": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}, "Mark": {1, 2, 3},
	"Mutation": {17, 18, 19, 20, 40, 41, 60}, "Owner": {6}, "RecordBackup": {1, 2}, "RecountSharedChunks": {1, 2, 3},
	"RegisterVolume": {13, 14, 25}, "RotateDataKey": {1}, "ScanJobProgress": {1, 2, 3}, "ScanPosition": {1, 2},
	"ScanProgress": {1, 2, 3}, "SetBucketPolicy": {1, 2}, "SetBucketVersioning": {1, 2}, "SetLifecycle": {1, 2, 3},
	"SetLifecycleProgress": {1, 2, 3, 4}, "SetMaintenance": {1, 2}, "SetObjectTags": {1, 2, 3, 4}, "SetRootKey": {1},
	"SetTermID": {1},

	"LifecycleAction": {1, 2, 3}, "Scan": {1}, "Versioning": {1, 2},
}

// version2Fields holds what cluster version 2 adds. It never changes either.
var version2Fields = map[protoreflect.Name][]int32{
	"ChunkWrite": {16}, "Command": {33}, "DeleteBucket": {2}, "DismissMark": {2}, "ExpireByRule": {9, 10},
	"Mutation": {100}, "RepairSettings": {3}, "SetMarkLimit": {1, 2}, "SetRootKey": {2}, "Vote": {6},
}

// version3Fields holds what cluster version 3 adds. It never changes either.
var version3Fields = map[protoreflect.Name][]int32{
	"AddRevocations": {1}, "AdvanceImport": {1, 2}, "AdvanceNotificationCursors": {1}, "BeginDrop": {1, 2},
	"BeginMove": {1, 2}, "BucketEncryption": {1, 2}, "BucketTag": {1, 2}, "CellList": {1, 2, 3},
	"CellRecord": {1, 2, 3}, "ChunkWrite": {100, 170},
	"Command": {40, 41, 100, 101, 140, 141, 142, 143, 144, 145, 146, 147, 148, 149, 150, 151, 160, 161, 170, 171},
	"Commit":  {40, 100, 101}, "ConfirmSettings": {1}, "Conversion": {1, 2, 3}, "CreateBucket": {170, 193},
	"DefaultRetention": {1, 2, 3}, "DeleteVersion": {170}, "DeliverSetting": {1, 2},
	"DiscardLostVersion": {1, 2, 3, 4, 5}, "DropFormerReplicas": {1}, "FeedBarrier": {1, 2}, "FeedEnd": {1, 2},
	"FeedPosition": {1, 2}, "FenceMoves": {1, 2, 3}, "FinishTransition": {1, 2}, "Fragment": {1, 2, 3, 4, 5, 6, 7},
	"ImportCommand": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, "ImportProgress": {1, 2, 3, 4, 5}, "ImportedChunk": {1, 2, 3},
	"JoinCells": {1, 2, 3, 4}, "LifecycleRule": {40, 41},
	"MoveCommand": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}, "MoveItem": {1, 2, 3, 4},
	"MovedOutcome": {1, 2, 3}, "MovedPart": {1, 2, 3, 4}, "MovedUpload": {1, 2, 3, 4},
	"Mutation": {160, 170, 171, 193, 194, 195, 196}, "NotificationCheckpoint": {1, 2},
	"NotificationProgress": {1, 2, 3, 4}, "NotificationRule": {1, 2, 3, 4, 5, 6},
	"NotificationTarget": {1, 2, 3, 4, 5}, "ObjectLock": {1, 2, 3}, "OutcomePage": {1, 2, 3, 4}, "Owner": {7},
	"Part": {1, 2, 3, 4, 5}, "Prepare": {40}, "PublicAccessBlock": {1, 2, 3, 4}, "PurgeBucket": {1, 2, 3},
	"PutEmptyObject": {170}, "PutUpload": {1, 2}, "RecordBackup": {3}, "RefuseRequest": {3, 4},
	"RegisterVolume": {140}, "ReplaceSettings": {1, 2}, "Request": {160}, "ResumeRemovals": {1},
	"ResumeSlots": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, "RevisionRange": {1, 2}, "RowTotals": {1, 2, 3},
	"SetBucketEncryption": {1, 2}, "SetBucketLock": {1, 2}, "SetBucketNotifications": {1, 2}, "SetBucketTags": {1, 2},
	"SetClosedBucket": {1}, "SetNotificationTarget": {1, 2, 3}, "SetObjectLock": {1, 2, 3, 4, 5, 6},
	"SetOwnershipControls": {1, 2}, "SetPublicAccessBlock": {1, 2}, "SettingRange": {1, 2}, "SettingRecord": {1, 2},
	"SettingsPage": {1, 2}, "SlotOffer": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, "SlotOwner": {1, 2},
	"SlotRange": {1, 2, 3, 4, 5, 6, 7, 8, 9}, "StripeVerification": {1, 2}, "SuspendCell": {1, 2},
	"Transition": {1, 2, 3}, "UpdateCellRecord": {1}, "Upload": {170}, "VersionIdentity": {1, 2},

	"RetentionMode": {1, 2}, "SlotPhase": {1, 2, 3, 4, 5, 6, 7}, "WriteOrigin": {1, 2},
}

// unreleasedVersion is the cluster version of every field and enumeration value that no release has.
const unreleasedVersion = protocol.ClusterVersion3 + 1

func getMinVersion(parent protoreflect.Descriptor, number int32) protocol.ClusterVersion {
	switch {
	case number <= version0Fields[parent.Name()], parent.Name() == "Command" && number == repairSettingsNumber:
		return protocol.ClusterVersion0
	case slices.Contains(version1Fields[parent.Name()], number):
		return protocol.ClusterVersion1
	case slices.Contains(version2Fields[parent.Name()], number):
		return protocol.ClusterVersion2
	case slices.Contains(version3Fields[parent.Name()], number):
		return protocol.ClusterVersion3
	default:
		return unreleasedVersion
	}
}
