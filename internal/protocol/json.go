package protocol

import (
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// idFormatters has a group of idFieldPattern for each kind of ID.
var (
	idFieldPattern = regexp.MustCompile(
		`"(?:(\w*transaction_ids?|watermark)|(\w*cluster_id)|(upload_id))":\s*(?:"\d+"|\[[\d",\s]*\])`)
	idFormatters = []func(uint64) string{
		func(id uint64) string { return FormatTransactionID(TransactionID(id)) },
		func(id uint64) string { return FormatClusterID(ClusterID(id)) },
		FormatUploadID,
	}
	decimalPattern = regexp.MustCompile(`\d+`)
)

// JSONMessage makes package json use the protobuf JSON mapping, with IDs in the form that commands accept.
type JSONMessage struct{ proto.Message }

// MarshalJSON implements json.Marshaler.
func (m JSONMessage) MarshalJSON() ([]byte, error) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m.Message)
	// The pattern cannot match within a string, whose quotes are escaped.
	return idFieldPattern.ReplaceAllFunc(encoded, func(field []byte) []byte {
		kind := slices.IndexFunc(idFieldPattern.FindSubmatch(field)[1:], func(name []byte) bool { return name != nil })
		return decimalPattern.ReplaceAllFunc(field, func(digits []byte) []byte {
			id, _ := strconv.ParseUint(string(digits), 10, 64) // protojson has printed a uint64.
			return []byte(idFormatters[kind](id))
		})
	}), err
}
