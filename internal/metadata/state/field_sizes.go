package state

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Apply validates what it stores, but by then a command has been replicated, and a large one delays every other. The
// leader therefore limits every field, also one that only selects a row or that is added later.
const (
	// defaultMaxValueBytes limits a string or bytes field.
	defaultMaxValueBytes = 4 << 10
	// defaultMaxListBytes limits all elements of a repeated field together.
	defaultMaxListBytes = 256 << 10
	// maxFeedEndsBytes suffices for maxBucketCount feeds with barriers of 30 cells, and leaves room in a log entry.
	maxFeedEndsBytes = 7 << 20
)

// largeFieldBytes holds the limits that exceed the defaults, by message and field.
var largeFieldBytes = map[[2]protoreflect.Name]int{
	{"Header", "name"}:                      protocol.MaxHeaderBytes,
	{"Header", "value"}:                     protocol.MaxTagBytes,
	{"SetBucketCORS", "cors_configuration"}: maxCORSBytes,
	{"BucketPolicy", "document"}:            protocol.MaxPolicyBytes,
	{"SetObjectTags", "tags"}:               protocol.MaxTagBytes,
	{"LifecycleRule", "tags"}:               protocol.MaxTagBytes,
	{"MarkDamaged", "replicas"}:             schema.MaxReplicasPerCommand * 2 * protocol.MaxKeyBytes,
	{"SettingRecord", "value"}:              maxSettingBytes,
	{"SettingsPage", "records"}:             maxSettingsPageBytes + 2*maxSettingBytes,
	{"BeginMove", "slots"}:                  defaultMaxListBytes,
	{"BeginDrop", "slots"}:                  defaultMaxListBytes,
	{"SlotOwner", "slots"}:                  defaultMaxListBytes,
	{"SlotOffer", "feed_ends"}:              maxFeedEndsBytes,
	{"ImportCommand", "put_version"}:        defaultMaxListBytes,
	{"ImportedChunk", "version_row"}:        defaultMaxListBytes,
	{"MovedUpload", "row"}:                  defaultMaxListBytes,
	{"MovedOutcome", "outcome"}:             defaultMaxListBytes / 4,
	{"DeletionsDone", "cursor"}:             defaultMaxListBytes,
}

// CheckFieldSizes returns an error if a field of a command, which has passed CheckVersion, exceeds its limit.
func CheckFieldSizes(encoded []byte) error {
	return commandFields.checkSizes(encoded)
}

func (m *messageFields) checkSizes(encoded []byte) error {
	if len(encoded) <= defaultMaxValueBytes {
		return nil
	}
	totalBytes := make([]int, len(m.byNumber))
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		field, content := &m.byNumber[number], encoded[protowire.SizeTag(number):fieldBytes]
		if encoded = encoded[fieldBytes:]; wireType == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(content)
		}
		defaultLimit := defaultMaxValueBytes
		if field.descriptor.IsList() {
			// Counting the tags also limits the number of empty elements.
			totalBytes[number], defaultLimit = totalBytes[number]+fieldBytes, defaultMaxListBytes
		} else if field.message == nil {
			totalBytes[number] += len(content)
		}
		name := field.descriptor.Name()
		limit := cmp.Or(largeFieldBytes[[2]protoreflect.Name{m.name, name}], defaultLimit)
		if totalBytes[number] > limit {
			return fmt.Errorf("%s.%s exceeds the limit of %d bytes", m.name, name, limit)
		}
		if field.message != nil {
			if err := field.message.checkSizes(content); err != nil {
				return err
			}
		}
	}
	return nil
}
