package metadata

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/metadata/lifecycle"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetLifecycle serves protocol.MethodGetLifecycle.
func (s *Store) GetLifecycle(request *protocol.GetLifecycleRequest) (*protocol.Lifecycle, error) {
	return readStore(s, func(_ *database, r *reader) (*protocol.Lifecycle, error) {
		if err := state.CheckBucketIsDelivered(r, request.Bucket); err != nil {
			return nil, err
		}
		if r.Get(schema.MakeBucketKey(request.Bucket)) == nil {
			return nil, toError(state.NewBucketNotFound(request.Bucket))
		}
		return schema.GetLifecycle(r, request.Bucket), nil
	})
}

// GetLifecycleRevision returns a number that rises with each change of any bucket's lifecycle.
func (s *Store) GetLifecycleRevision() uint64 {
	return s.getStateRow().LifecycleRevision
}

// CountSuspendedLifecycles returns the number of buckets whose lifecycle is suspended.
func (s *Store) CountSuspendedLifecycles() uint64 {
	return s.getStateRow().SuspendedLifecycleCount
}

// ListSuspendedLifecycles returns the names of those buckets.
func (s *Store) ListSuspendedLifecycles() ([]string, error) {
	if s.CountSuspendedLifecycles() == 0 {
		return nil, nil
	}
	return readStore(s, func(_ *database, r *reader) (bucketNames []string, _ error) {
		for key, value := range schema.ScanPrefix(r, schema.NewKey(schema.TableLifecycle)) {
			if stored := new(protocol.Lifecycle); schema.CheckRow(r, key, stored.UnmarshalVT(value)) && stored.IsSuspended {
				bucketNames = append(bucketNames, string(key[1:]))
			}
		}
		return bucketNames, nil
	})
}

// LifecycleScan is a periodic scan that one revision of a bucket's lifecycle needs.
type LifecycleScan struct {
	Bucket    string
	ID        lifecycle.ScanID
	Lifecycle *protocol.Lifecycle
	// Progress is initially what was last logged. Its cursor selects the next page.
	Progress *protocol.LifecycleProgress

	rules *lifecycle.RuleSet
	// rowPrefix is that of the keys in the store.
	rowPrefix schema.Key
	// unfinishedKey describes the object key within which the last page ended, at unfinishedCursor.
	unfinishedKey    keyProgress
	unfinishedCursor []byte
}

// CloneAt returns an independent scan whose next page begins at cursor.
func (s *LifecycleScan) CloneAt(cursor []byte) *LifecycleScan {
	return &LifecycleScan{
		Bucket: s.Bucket, ID: s.ID, Lifecycle: s.Lifecycle, Progress: &protocol.LifecycleProgress{Cursor: cursor},
		rules: s.rules, rowPrefix: s.rowPrefix,
	}
}

// ListLifecycleScans returns the scans of the bucket's lifecycle, or none if that is absent or suspended.
func (s *Store) ListLifecycleScans(bucketName string) ([]*LifecycleScan, error) {
	return readStore(s, func(_ *database, r *reader) ([]*LifecycleScan, error) {
		return r.listLifecycleScans(bucketName), nil
	})
}

func (r *reader) listLifecycleScans(bucketName string) (scans []*LifecycleScan) {
	stored := schema.GetLifecycle(r, bucketName)
	if stored.IsSuspended {
		return nil
	}
	rules := lifecycle.NewRuleSet(stored.Rules)
	for _, id := range lifecycle.ListScans(stored.Rules) {
		scan := &LifecycleScan{
			Bucket: bucketName, ID: id, Lifecycle: stored, Progress: &protocol.LifecycleProgress{}, rules: rules,
		}
		schema.GetRecord(r, schema.MakeLifecycleProgressKey(bucketName, id), scan.Progress)
		switch id.GetTable() {
		case schema.TableObject:
			scan.rowPrefix = schema.MakeObjectKey(bucketName, id.GetPrefix())
		case schema.TableVersion:
			scan.rowPrefix = schema.MakeVersionPrefix(bucketName, id.GetPrefix())
		default:
			scan.rowPrefix = schema.MakeUploadListingPrefix(schema.GetBucket(r, bucketName).GetId(), id.GetPrefix())
		}
		scans = append(scans, scan)
	}
	return scans
}

// describeLifecycleScan decodes a key of schema.TableLifecycleProgress for a dump.
func describeLifecycleScan(key []byte) dumpedFields {
	bucketName, encodedID, _ := bytes.Cut(key[1:], []byte{0})
	id := lifecycle.ScanID(encodedID)
	fields := dumpedFields{
		"bucket": string(bucketName), "table": string(id.GetTable()), "period_ms": id.GetPeriodMillis(),
		"prefix": id.GetPrefix(),
	}
	if id.IsTransition() {
		fields["is_transition"] = true
	}
	return fields
}
