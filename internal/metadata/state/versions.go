package state

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/protocol"
)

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
