package metadata

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Query answers query at one applied index. A limit of 0 or above MaxListEntries means MaxListEntries.
func (s *Store) Query(query *protocol.Query) (*protocol.QueryResult, error) {
	pendingID := s.findFirstPendingPut(query.GetGetBucket())
	return readStore(s, func(d *database, r *reader) (result *protocol.QueryResult, _ error) {
		if query.GetListAccessKeys() == nil {
			r.slots = r.readSlotFilter()
			defer func() {
				if result != nil {
					result.UnreadableSlots = r.slots.encodeUnreadable()
				}
			}()
		}
		if err := checkQueryIsDelivered(r, query); err != nil {
			return nil, err
		}
		switch operation := query.GetOperation().(type) {
		case *protocol.Query_GetBucket:
			result, err := r.queryBucket(operation.GetBucket)
			if err == nil {
				result.FirstPendingVersionId = pendingID
			}
			return result, err
		case *protocol.Query_ListBuckets:
			return r.queryBuckets(operation.ListBuckets), nil
		case *protocol.Query_ListObjects:
			return d.queryObjects(r, operation.ListObjects)
		case *protocol.Query_ListVersions:
			return d.queryVersions(r, operation.ListVersions)
		case *protocol.Query_ListUploads:
			return d.queryUploads(r, operation.ListUploads)
		case *protocol.Query_ListParts:
			return r.queryParts(operation.ListParts)
		case *protocol.Query_ListAccessKeys:
			if operation.ListAccessKeys.GetPrefersIndex() {
				return d.accessKeyIndex.query(r, operation.ListAccessKeys.KnownIndexDigest), nil
			}
			return r.queryAccessKeys(operation.ListAccessKeys), nil
		default:
			return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "query has no known operation")
		}
	})
}

// findFirstPendingPut returns QueryResult.FirstPendingVersionId. query may be nil.
func (s *Store) findFirstPendingPut(query *protocol.GetBucket) string {
	if !query.GetIncludePending() {
		return ""
	}
	for _, prepare := range s.ListInDoubt() {
		if owner := prepare.Write.Owner; prepare.IsClientWrite() && owner.UploadId == 0 && owner.Bucket == query.Bucket &&
			strings.HasPrefix(owner.Key, query.PendingPrefix) {
			return schema.VersionID{TransactionID: prepare.TransactionId}.String()
		}
	}
	return ""
}

func getPageSize(limit uint32) int {
	if limit == 0 {
		return protocol.MaxListEntries
	}
	return int(min(limit, protocol.MaxListEntries))
}

func (r *reader) queryBucket(query *protocol.GetBucket) (*protocol.QueryResult, error) {
	b := schema.GetBucket(r, query.GetBucket())
	if b == nil {
		return nil, toError(state.NewBucketNotFound(query.GetBucket()))
	}
	if query.IncludeUsage {
		b.Description.Usage = schema.GetUsage(r, query.Bucket).ToMessage()
	}
	result := &protocol.QueryResult{Buckets: []*protocol.Bucket{b.Description}}
	if query.IncludeLastVersionId {
		row := schema.GetState(r)
		result.LastVersionId = schema.VersionID{TransactionID: row.Watermark, Counter: row.LastVersionCounter}.String()
	}
	return result, nil
}

func (r *reader) queryBuckets(query *protocol.ListBuckets) *protocol.QueryResult {
	result := &protocol.QueryResult{}
	rows := r.scanTablePage(schema.TableBucket, query.GetPage(), maxTablePageBytes, result)
	for b := range schema.DecodeRecords[metadatapb.Bucket](r, rows) {
		if query.GetOmitCors() {
			b.Description.CorsConfiguration, b.Description.Policy, b.Description.Tags = nil, nil, nil
			b.Description.Notifications = nil
		}
		result.Buckets = append(result.Buckets, b.Description)
	}
	if query.GetIncludeUsage() {
		for _, b := range result.Buckets {
			b.Usage = schema.GetUsage(r, b.Name).ToMessage()
		}
	}
	return result
}

func (r *reader) queryAccessKeys(query *protocol.ListAccessKeys) *protocol.QueryResult {
	result := &protocol.QueryResult{}
	result.AccessKeys = slices.Collect(schema.DecodeRecords[protocol.AccessKey](r,
		r.scanTablePage(schema.TableAccessKey, query.GetPage(), maxAccessKeyPageBytes, result)))
	return result
}

func (d *database) queryObjects(r *reader, query *protocol.ListObjects) (*protocol.QueryResult, error) {
	if r.Get(schema.MakeBucketKey(query.GetBucket())) == nil {
		return nil, toError(state.NewBucketNotFound(query.GetBucket()))
	}
	result := &protocol.QueryResult{}
	makeKey := func(name string) schema.Key { return schema.MakeObjectKey(query.Bucket, name) }
	nameOffset := len(makeKey(""))
	d.listPage(r, result, &listing{
		query:        query,
		makeStartKey: func(name string) schema.Key { return makeKey(name).AddByte(0) },
		makePrefix:   makeKey,
		parseName:    func(key []byte) string { return string(key[nameOffset:]) },
		addRow: func(name string, key, value []byte) {
			row := schema.DecodeObject(r, key, value)
			object := row.ToMessage()
			object.Key = name
			result.Objects = append(result.Objects, object)
		},
	})
	return result, nil
}

func (d *database) queryUploads(r *reader, query *protocol.ListUploads) (*protocol.QueryResult, error) {
	b := schema.GetBucket(r, query.GetRange().GetBucket())
	if b == nil {
		return nil, toError(state.NewBucketNotFound(query.GetRange().GetBucket()))
	}
	result := &protocol.QueryResult{}
	var uploadIDs []uint64
	lastDeletedKey := d.listPage(r, result, &listing{
		query: query.Range,
		makeStartKey: func(name string) schema.Key {
			return schema.MakeUploadListingKey(b.Id, name, cmp.Or(query.StartAfterUploadId, math.MaxUint64)).AddByte(0)
		},
		makePrefix: func(namePrefix string) schema.Key { return schema.MakeUploadListingPrefix(b.Id, namePrefix) },
		parseName:  schema.ParseUploadListingKey,
		addRow:     func(_ string, key, _ []byte) { uploadIDs = append(uploadIDs, schema.ParseLastUint64(key)) },
	})
	if lastDeletedKey != nil {
		result.NextStartAfterUploadId = schema.ParseLastUint64(lastDeletedKey)
	}
	for _, id := range uploadIDs {
		// With headers and conditions, a full page might not fit in one message.
		if upload := schema.GetUpload(r, id); upload != nil {
			upload.Description.Headers, upload.Description.Condition = nil, nil
			result.Uploads = append(result.Uploads, upload.Description)
		}
	}
	return result, nil
}

func (r *reader) queryParts(query *protocol.ListParts) (*protocol.QueryResult, error) {
	if err := r.slots.checkReadable(query.GetUpload().GetBucket(), query.GetUpload().GetKey()); err != nil {
		return nil, err
	}
	upload, refusal := state.FindUpload(r, query.GetUpload())
	if refusal != nil {
		return nil, toError(refusal)
	}
	if upload.Phase != metadatapb.UploadPhase_OPEN && !query.IncludeCompleted {
		return nil, toError(state.NewUploadNotFound(query.Upload.UploadId))
	}
	result := &protocol.QueryResult{Uploads: []*protocol.Upload{upload.Description}}
	if query.StartAfterNumber >= protocol.MaxPartCount {
		return result, nil
	}
	for part := range schema.ScanParts(r, query.Upload.UploadId, query.StartAfterNumber+1, protocol.MaxPartCount) {
		if !part.IsFinished {
			continue
		}
		if result.IsTruncated = len(result.Parts) == getPageSize(query.Limit); result.IsTruncated {
			break
		}
		result.Parts = append(result.Parts, part.Description)
	}
	return result, nil
}

// toError converts a refusal to the form in which reads report it.
func toError(refusal *protocol.Outcome) error {
	return protocol.Errorf(refusal.Code, "%s", refusal.Message)
}
