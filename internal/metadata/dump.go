package metadata

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

type dumpedRow struct {
	Table string `json:"table"`
	// Key holds the parts of the key that Value does not repeat.
	Key   dumpedFields `json:"key,omitempty"`
	Value any          `json:"value,omitempty"`
}

type dumpedFields map[string]any

// Dump writes the flushed rows of the store in directory, which must not be open, as one JSON object per line. It omits
// the secrets of access keys and of notification targets.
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
		r.describeRows(func(row dumpedRow) { r.RecordError(encoder.Encode(row)) })
	})
}

// describeRows shows the sum of the delta log in place of its rows.
func (r *reader) describeRows(emit func(dumpedRow)) {
	schema.GetState(r) // Refuses an unknown format.
	for key, value := range r.ScanRange(nil, nil) {
		if key[0] != schema.TableDelta {
			emit(r.describeRow(key, value))
		}
	}
	replayed := schema.ReplayDeltaLog(r)
	for _, id := range slices.Sorted(maps.Keys(replayed.Counters)) {
		emit(dumpedRow{"volume_counters", dumpedFields{"volume_id": id}, describeCounters(replayed.Counters[id])})
	}
	for _, prepare := range replayed.ListInDoubt() {
		emit(dumpedRow{"in_doubt", nil, protocol.JSONMessage{Message: prepare}})
	}
}

func (r *reader) describeRow(key, value []byte) dumpedRow {
	decode := func(result interface {
		schema.Record
		proto.Message
	}) protocol.JSONMessage {
		schema.CheckRow(r, key, result.UnmarshalVT(value))
		return protocol.JSONMessage{Message: result}
	}
	switch key[0] {
	case schema.TableState:
		row := &metadatapb.State{}
		message := decode(row)
		row.RootKey = nil
		return dumpedRow{"state", nil, message}
	case schema.TableObjectCount:
		usage, fields := schema.DecodeUsage(r, key, value), dumpedFields{"bucket": string(key[1:])}
		if usage.SizeVT() == 0 {
			return dumpedRow{"object_count", fields, usage.ObjectCount}
		}
		return dumpedRow{"object_count", fields,
			dumpedFields{"count": usage.ObjectCount, "byte_count": protocol.JSONMessage{Message: usage.ByteCount}}}
	case schema.TableAccessKey:
		accessKey := &protocol.AccessKey{}
		message := decode(accessKey)
		accessKey.Secret = ""
		return dumpedRow{"access_key", nil, message}
	case schema.TableTarget:
		target := &protocol.NotificationTarget{}
		message := decode(target)
		target.RemoveSecrets()
		return dumpedRow{"target", nil, message}
	case schema.TableBucket:
		return dumpedRow{"bucket", nil, decode(&metadatapb.Bucket{})}
	case schema.TableCells:
		return dumpedRow{"cells", nil, decode(&protocol.CellState{})}
	case schema.TableSlots:
		return dumpedRow{"slots", nil, decode(&protocol.SlotTable{})}
	case schema.TableRevokedKey:
		return dumpedRow{"revoked_key", dumpedFields{"id": string(key[1:])}, nil}
	case schema.TableJournal:
		return dumpedRow{"journal", dumpedFields{"position": schema.ParseLastUint64(key)}, decode(&protocol.MoveItem{})}
	case schema.TableChunk:
		chunk, _ := schema.DecodeChunk(r, key, value)
		return dumpedRow{"chunk", describeOwner(key), describeChunkRow(&chunk)}
	case schema.TableDamaged:
		return dumpedRow{"damaged", describeReplica(key), describeOwner(value)}
	case schema.TableTerm:
		return dumpedRow{"term", nil, decode(&metadatapb.Term{})}
	case schema.TableRemovedDate:
		fields := dumpedFields{"name_hash": fmt.Sprintf("%016x", schema.ParseFirstUint64(key))}
		return dumpedRow{"removed_date", fields, schema.DecodeRemovedDate(r, key, value)}
	case schema.TableFeed:
		return dumpedRow{"feed", dumpedFields{"bucket": string(key[1:])}, decode(&protocol.Feed{})}
	case schema.TableLifecycle:
		return dumpedRow{"lifecycle", dumpedFields{"bucket": string(key[1:])}, decode(&protocol.Lifecycle{})}
	case schema.TableLifecycleProgress:
		return dumpedRow{"lifecycle_progress", describeLifecycleScan(key), decode(&protocol.LifecycleProgress{})}
	case schema.TableEvent:
		fields := dumpedFields{"feed_id": schema.ParseFirstUint64(key), "sequence": schema.ParseLastUint64(key)}
		return dumpedRow{"event", fields, decode(&protocol.FeedEvent{})}
	case schema.TableGeneration:
		return dumpedRow{"generation", nil, decode(&metadatapb.Generation{})}
	case schema.TableUploadListing:
		fields := dumpedFields{"bucket_id": schema.ParseFirstUint64(key), "key": schema.ParseUploadListingKey(key),
			"upload_id": protocol.FormatUploadID(schema.ParseLastUint64(key))}
		return dumpedRow{"upload_listing", fields, nil}
	case schema.TableObject:
		return dumpedRow{"object", describeOwner(key), r.describeObject(key, value)}
	case schema.TableVersion:
		return dumpedRow{"version", describeOwner(key), r.describeObject(key, value)}
	case schema.TableVersionIndex:
		index := schema.DecodeVersionIndex(r, key, value)
		fields := dumpedFields{"latest_marker": index.LatestMarker, "null_version": index.NullVersion}
		return dumpedRow{"version_index", describeOwner(key), fields}
	case schema.TablePart:
		fields := dumpedFields{"upload_id": protocol.FormatUploadID(schema.ParseFirstUint64(key))}
		return dumpedRow{"part", fields, decode(&metadatapb.Part{})}
	case schema.TableDeletionQueue:
		return r.describeQueueRow(key, value)
	case schema.TableOutcome:
		return r.describeOutcomeRow(key, value)
	case schema.TableTask:
		return dumpedRow{"task", dumpedFields{"log_time": schema.ParseTaskLogTime(key)}, decode(&metadatapb.Task{})}
	case schema.TableUpload:
		return dumpedRow{"upload", nil, decode(&metadatapb.Upload{})}
	case schema.TableVolume:
		return dumpedRow{"volume", nil, decode(&protocol.Volume{})}
	case schema.TableQueuedReplica:
		return dumpedRow{"queued_replica", describeReplica(key), nil}
	default:
		schema.CheckRow(r, key, fmt.Errorf("table %q is unknown", key[0]))
		return dumpedRow{}
	}
}

func describeOwner(ownerKey []byte) dumpedFields {
	return dumpedFields{"owner": protocol.JSONMessage{Message: schema.ParseOwnerKey(ownerKey)}}
}

func describeReplica(key []byte) dumpedFields {
	replica := &protocol.Replica{VolumeId: protocol.VolumeID(schema.ParseFirstUint32(key)),
		TransactionId: protocol.TransactionID(schema.ParseLastUint64(key))}
	return dumpedFields{"replica": protocol.JSONMessage{Message: replica}}
}

func describeCounters(counters schema.VolumeCounters) dumpedFields {
	return dumpedFields{
		"required_epoch":        counters.RequiredPosition.Epoch,
		"required_log_position": counters.RequiredPosition.LogPosition,
		"replica_count":         counters.ReplicaCount,
		"damaged_count":         counters.DamagedCount,
		"queued_deletion_count": counters.CountQueuedDeletions(),
	}
}

// decodeWholeObject is every check that the description of an object row makes.
func (r *reader) decodeWholeObject(key, value []byte) (schema.ObjectRow, []*protocol.Header) {
	row := schema.DecodeObject(r, key, value)
	headers, err := row.DecodeHeaders()
	schema.CheckRow(r, key, err)
	return row, headers
}

func (r *reader) describeObject(key, value []byte) dumpedFields {
	row, headers := r.decodeWholeObject(key, value)
	object := row.ToMessage()
	object.SharesSecond, object.Headers = row.SharesSecond, headers
	if row.IsFirstVersion || row.HasChanged() {
		describeHistory(object, &row)
	}
	fields := dumpedFields{"object": protocol.JSONMessage{Message: object}}
	switch row.Kind {
	case schema.ObjectSingleChunk:
		fields["chunk"] = protocol.JSONMessage{Message: row.Chunk.ToMessage()}
		describeFormerReplicas(fields, &row.Chunk)
	case schema.ObjectUploaded:
		fields["upload_id"] = protocol.FormatUploadID(row.UploadID)
	}
	return fields
}

func (r *reader) describeQueueRow(key, value []byte) dumpedRow {
	id, queuedLogTime := schema.DecodeQueueEntry(r, key, value)
	replica := &protocol.Replica{VolumeId: protocol.VolumeID(schema.ParseFirstUint32(key)), TransactionId: id}
	return dumpedRow{
		"deletion_queue",
		dumpedFields{
			"has_grace": schema.QueueKind(key[1+4]) == schema.QueueAfterGrace, "position": schema.ParseLastUint64(key),
		},
		dumpedFields{"replica": protocol.JSONMessage{Message: replica}, "queued_log_time": queuedLogTime},
	}
}

func (r *reader) describeOutcomeRow(key, value []byte) dumpedRow {
	generationID, section, position := schema.ParseFirstUint32(key), key[1+4], schema.ParseLastUint32(key)
	switch pageKey := (dumpedFields{"generation_id": generationID, "page_index": position}); section {
	case schema.SectionFilter:
		return dumpedRow{"outcome_filter", pageKey, nil}
	case schema.SectionIndex:
		return dumpedRow{"outcome_index", pageKey, nil}
	}
	requestID, outcome, expiryLogTime := schema.DecodeOutcome(r, key, value)
	return dumpedRow{
		"outcome",
		dumpedFields{"generation_id": generationID, "position": position},
		dumpedFields{"request_id": hex.EncodeToString(requestID), "outcome": protocol.JSONMessage{Message: outcome},
			"expiry_log_time": expiryLogTime},
	}
}
