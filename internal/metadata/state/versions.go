package state

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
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

func getMinVersion(parent protoreflect.Descriptor, number int32) protocol.ClusterVersion {
	switch {
	case number <= version0Fields[parent.Name()], parent.Name() == "Command" && number == repairSettingsNumber:
		return protocol.ClusterVersion0
	case slices.Contains(version1Fields[parent.Name()], number):
		return protocol.ClusterVersion1
	case slices.Contains(version2Fields[parent.Name()], number):
		return protocol.ClusterVersion2
	default:
		return protocol.ClusterVersion3
	}
}

// messageFields describes a message that a command can contain.
type messageFields struct {
	name protoreflect.Name
	// byNumber has the zero value for an unused number.
	byNumber []fieldVersion
}

type fieldVersion struct {
	descriptor protoreflect.FieldDescriptor
	minVersion protocol.ClusterVersion
	// At most one of message and enum is set.
	message *messageFields
	enum    protoreflect.EnumDescriptor
}

var commandFields = describeMessage(new(protocol.Command).ProtoReflect().Descriptor())

func describeMessage(message protoreflect.MessageDescriptor) *messageFields {
	result := &messageFields{name: message.Name()}
	for index := range message.Fields().Len() {
		descriptor := message.Fields().Get(index)
		number := descriptor.Number()
		field := fieldVersion{descriptor, getMinVersion(message, int32(number)), nil, descriptor.Enum()}
		for _, entry := range commandTable {
			if entry.field == descriptor {
				field.minVersion = max(field.minVersion, entry.minVersion)
			}
		}
		if descriptor.Message() != nil {
			field.message = describeMessage(descriptor.Message())
		}
		for len(result.byNumber) <= int(number) {
			result.byNumber = append(result.byNumber, fieldVersion{})
		}
		result.byNumber[number] = field
	}
	return result
}

// CheckVersion returns an error if the encoded command has an operation or a field that is unknown to this program,
// or anything that needs a higher cluster version. The leader proposes no such command (R18).
func CheckVersion(encoded []byte, version protocol.ClusterVersion) error {
	return commandFields.checkVersion(encoded, version)
}

func (m *messageFields) checkVersion(encoded []byte, version protocol.ClusterVersion) error {
	for len(encoded) > 0 {
		var number protowire.Number
		var wireType protowire.Type
		var tagBytes, valueBytes int
		// Most fields have one byte of tag and one of value or length, which need no call of the general decoder.
		if len(encoded) >= 2 && encoded[0] >= 1<<3 && encoded[0]|encoded[1] < 0x80 {
			number, wireType, tagBytes = protowire.Number(encoded[0]>>3), protowire.Type(encoded[0]&7), 1
			if wireType == protowire.VarintType {
				valueBytes = 1
			} else if wireType == protowire.BytesType && int(encoded[1]) <= len(encoded)-2 {
				valueBytes = 1 + int(encoded[1])
			}
		} else {
			number, wireType, tagBytes = protowire.ConsumeTag(encoded)
		}
		if valueBytes == 0 {
			valueBytes = protowire.ConsumeFieldValue(number, wireType, encoded[max(tagBytes, 0):])
		}
		if tagBytes < 0 || valueBytes < 0 {
			return fmt.Errorf("%s is malformed: %w", m.name, protowire.ParseError(min(tagBytes, valueBytes)))
		}
		if int(number) >= len(m.byNumber) || m.byNumber[number].descriptor == nil {
			return fmt.Errorf("field %d of %s is unknown to cluster version %d", number, m.name, version)
		}
		value := encoded[tagBytes:][:valueBytes]
		encoded = encoded[tagBytes+valueBytes:]
		field := &m.byNumber[number]
		if field.minVersion > version {
			return newVersionError(field.descriptor, field.minVersion, version)
		}
		var err error
		if field.message != nil {
			content, _ := protowire.ConsumeBytes(value)
			err = field.message.checkVersion(content, version)
		} else if field.enum != nil && wireType == protowire.VarintType {
			err = checkEnumVersion(field.enum, value, version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEnumVersion leaves a number without a name to the validation of its operation.
func checkEnumVersion(enum protoreflect.EnumDescriptor, encoded []byte, version protocol.ClusterVersion) error {
	number, _ := protowire.ConsumeVarint(encoded)
	value, minVersion := enum.Values().ByNumber(protoreflect.EnumNumber(number)), getMinVersion(enum, int32(number))
	if value != nil && minVersion > version {
		return newVersionError(value, minVersion, version)
	}
	return nil
}

func newVersionError(subject protoreflect.Descriptor, minVersion, version protocol.ClusterVersion) error {
	return fmt.Errorf("%s.%s needs cluster version %d, but the cluster has version %d",
		subject.Parent().Name(), subject.Name(), minVersion, version)
}

// hideLaterFields clears the fields that the first release does not know, and so ignores.
func hideLaterFields(message protoreflect.Message, fields *messageFields) {
	for descriptor, value := range message.Range {
		switch field := fields.byNumber[descriptor.Number()]; {
		case field.minVersion > protocol.ClusterVersion0:
			message.Clear(descriptor)
		case field.message != nil && descriptor.IsList():
			for index := range value.List().Len() {
				hideLaterFields(value.List().Get(index).Message(), field.message)
			}
		case field.message != nil:
			hideLaterFields(value.Message(), field.message)
		}
	}
}
