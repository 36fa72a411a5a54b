package metadata

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

type dumpedRow struct {
	Table string `json:"table"`
	// Key holds the parts of the key that Value does not repeat.
	Key   dumpedFields `json:"key,omitempty"`
	Value any          `json:"value,omitempty"`
}

type dumpedFields map[string]any

// dumpedMessage makes package json use the protobuf JSON mapping.
type dumpedMessage struct{ proto.Message }

func (d dumpedMessage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(d.Message)
}

// Dump writes the flushed rows of the store in directory, which must not be open, as one JSON object per line. It omits
// the secrets of access keys.
func Dump(fs vfs.FS, directory string, output io.Writer) error {
	options := newInspectionOptions(fs, directory)
	number, _, err := findDatabases(options)
	if err != nil {
		return err
	}
	return DumpCheckpoint(fs, options.getDatabasePath(number), output)
}

// DumpCheckpoint is Dump for the directory of a checkpoint.
func DumpCheckpoint(fs vfs.FS, directory string, output io.Writer) error {
	encoder := json.NewEncoder(output)
	return inspectDirectory(newInspectionOptions(fs, directory), directory, func(r *reader) {
		r.describeRows(func(row dumpedRow) { r.recordError(encoder.Encode(row)) })
	})
}

// describeRows shows the sum of the delta log in place of its rows.
func (r *reader) describeRows(emit func(dumpedRow)) {
	r.getState() // Refuses an unknown format.
	for key, value := range r.scanRange(nil, nil) {
		if key[0] != tableDelta {
			emit(r.describeRow(key, value))
		}
	}
	replayed := r.replayDeltaLog()
	for _, id := range slices.Sorted(maps.Keys(replayed.counters)) {
		emit(dumpedRow{"volume_counters", dumpedFields{"volume_id": id}, describeCounters(replayed.counters[id])})
	}
	for _, prepare := range replayed.listInDoubt() {
		emit(dumpedRow{"in_doubt", nil, dumpedMessage{prepare}})
	}
}

func (r *reader) describeRow(key, value []byte) dumpedRow {
	decode := func(result interface {
		record
		proto.Message
	}) dumpedMessage {
		r.checkRow(key, result.UnmarshalVT(value))
		return dumpedMessage{result}
	}
	switch key[0] {
	case tableState:
		return dumpedRow{"state", nil, decode(&metadatapb.State{})}
	case tableObjectCount:
		count, _ := binary.Uvarint(value)
		return dumpedRow{"object_count", dumpedFields{"bucket": string(key[1:])}, count}
	case tableAccessKey:
		accessKey := &protocol.AccessKey{}
		message := decode(accessKey)
		accessKey.Secret = ""
		return dumpedRow{"access_key", nil, message}
	case tableBucket:
		return dumpedRow{"bucket", nil, decode(&metadatapb.Bucket{})}
	case tableChunk:
		chunk, _ := r.decodeChunk(key, value)
		return dumpedRow{"chunk", describeOwner(key), dumpedMessage{chunk.toMessage()}}
	case tableDamaged:
		return dumpedRow{"damaged", describeReplica(key), describeOwner(value)}
	case tableGeneration:
		return dumpedRow{"generation", nil, decode(&metadatapb.Generation{})}
	case tableUploadListing:
		fields := dumpedFields{"bucket_id": parseFirstUint64(key), "key": parseUploadListingKey(key), "upload_id": parseLastUint64(key)}
		return dumpedRow{"upload_listing", fields, nil}
	case tableObject:
		return dumpedRow{"object", describeOwner(key), r.describeObject(key, value)}
	case tablePart:
		return dumpedRow{"part", dumpedFields{"upload_id": parseFirstUint64(key)}, decode(&metadatapb.Part{})}
	case tableDeletionQueue:
		return r.describeQueueRow(key, value)
	case tableOutcome:
		return r.describeOutcomeRow(key, value)
	case tableTask:
		return dumpedRow{"task", dumpedFields{"log_time": parseTaskLogTime(key)}, decode(&metadatapb.Task{})}
	case tableUpload:
		return dumpedRow{"upload", nil, decode(&metadatapb.Upload{})}
	case tableVolume:
		return dumpedRow{"volume", nil, decode(&protocol.Volume{})}
	case tableQueuedReplica:
		return dumpedRow{"queued_replica", describeReplica(key), nil}
	default:
		r.checkRow(key, fmt.Errorf("table %q is unknown", key[0]))
		return dumpedRow{}
	}
}

func describeOwner(ownerKey []byte) dumpedFields {
	return dumpedFields{"owner": dumpedMessage{parseOwnerKey(ownerKey)}}
}

func describeReplica(key []byte) dumpedFields {
	replica := &protocol.Replica{VolumeId: protocol.VolumeID(parseFirstUint32(key)), TransactionId: protocol.TransactionID(parseLastUint64(key))}
	return dumpedFields{"replica": dumpedMessage{replica}}
}

func describeCounters(counters volumeCounters) dumpedFields {
	return dumpedFields{
		"required_epoch":        counters.requiredPosition.epoch,
		"required_log_position": counters.requiredPosition.logPosition,
		"replica_count":         counters.replicaCount,
		"damaged_count":         counters.damagedCount,
		"queued_deletion_count": counters.countQueuedDeletions(),
	}
}

func (r *reader) describeObject(key, value []byte) dumpedFields {
	row := r.decodeObject(key, value)
	object := row.toMessage()
	var err error
	object.Headers, err = row.decodeHeaders()
	r.checkRow(key, err)
	fields := dumpedFields{"object": dumpedMessage{object}}
	switch row.kind {
	case objectInline:
		fields["chunk"] = dumpedMessage{row.chunk.toMessage()}
	case objectUploaded:
		fields["upload_id"] = row.uploadID
	}
	return fields
}

func (r *reader) describeQueueRow(key, value []byte) dumpedRow {
	id, queuedLogTime := r.decodeQueueEntry(key, value)
	replica := &protocol.Replica{VolumeId: protocol.VolumeID(parseFirstUint32(key)), TransactionId: id}
	return dumpedRow{
		"deletion_queue",
		dumpedFields{"has_grace": queueKind(key[1+4]) == queueAfterGrace, "position": parseLastUint64(key)},
		dumpedFields{"replica": dumpedMessage{replica}, "queued_log_time": queuedLogTime},
	}
}

func (r *reader) describeOutcomeRow(key, value []byte) dumpedRow {
	generationID, section, position := parseFirstUint32(key), key[1+4], parseLastUint32(key)
	switch pageKey := (dumpedFields{"generation_id": generationID, "page_index": position}); section {
	case sectionFilter:
		return dumpedRow{"outcome_filter", pageKey, nil}
	case sectionIndex:
		return dumpedRow{"outcome_index", pageKey, nil}
	}
	requestID, outcome, expiryLogTime := r.decodeOutcome(key, value)
	return dumpedRow{
		"outcome",
		dumpedFields{"generation_id": generationID, "position": position},
		dumpedFields{"request_id": hex.EncodeToString(requestID), "outcome": dumpedMessage{outcome}, "expiry_log_time": expiryLogTime},
	}
}
