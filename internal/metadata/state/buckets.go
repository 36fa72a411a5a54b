package state

import (
	"cmp"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const maxBucketCount = 10_000

func (m *Machine) createBucket(creation *protocol.CreateBucket) *protocol.Outcome {
	name := creation.Bucket
	if m.buckets.byName[name] != nil {
		return newRefusal(protocol.Code_BUCKET_EXISTS, "bucket %q already exists", name)
	}
	if len(m.buckets.byName) >= maxBucketCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d buckets", maxBucketCount)
	}
	description := &protocol.Bucket{Name: name, CreatedUnixMs: m.unixMillis, Tags: creation.Tags}
	if m.cells.HasCellList() {
		description.CreationRevision = m.cells.SettingsRevision + 1
	}
	if creation.EnablesLock {
		description.Versioning, description.Lock = protocol.Versioning_VERSIONING_ENABLED, &protocol.BucketLock{}
	}
	if m.addBucket(description); creation.EnablesLock {
		m.buckets.recordSettings(name)
	}
	return &protocol.Outcome{}
}

func (m *Machine) addBucket(description *protocol.Bucket) {
	m.buckets.add(&metadatapb.Bucket{Id: m.allocateID(), Description: description}, m.newByteCount())
}

func (m *Machine) deleteBucket(deletion *protocol.DeleteBucket) *protocol.Outcome {
	name := deletion.Bucket
	b := m.buckets.byName[name]
	if b == nil {
		return NewBucketNotFound(name)
	}
	if deletion.IfUnversioned && b.hasVersioning() {
		return newRefusal(protocol.Code_BUCKET_VERSIONED, "bucket %q has versioning", name)
	}
	if refusal := cmp.Or(checkBucketIsEmpty(b), m.checkOtherCellsAreEmpty(name)); refusal != nil {
		return refusal
	}
	m.removeBucket(name)
	return &protocol.Outcome{}
}

func checkBucketIsEmpty(b *bucket) *protocol.Outcome {
	switch name := b.Description.Name; {
	case !b.usage.HasVersions():
		return nil
	case b.usage.ObjectCount > 0:
		return newRefusal(protocol.Code_BUCKET_NOT_EMPTY, "bucket %q is not empty: its object count is %d",
			name, b.usage.ObjectCount)
	default:
		return newRefusal(protocol.Code_BUCKET_NOT_EMPTY,
			"bucket %q is not empty: it has %d noncurrent versions and %d delete markers",
			name, b.usage.NoncurrentCount, b.usage.DeleteMarkerCount)
	}
}

// removeBucket takes an empty bucket. It also aborts the bucket's writes and uploads, so that none can finish in a
// later bucket of the same name.
func (m *Machine) removeBucket(name string) {
	b := m.buckets.byName[name]
	m.removeFeed(b)
	m.removeLifecycle(b)
	m.buckets.remove(name)
	m.abortWritesToBucket(name)
	m.sweepRows(&metadatapb.Sweep{Prefix: schema.MakeUploadListingPrefix(b.Id, "")})
	if m.cells.ClosedBucket == name {
		m.closeBucket("")
	}
}

func (m *Machine) abortWritesToBucket(bucketName string) {
	var keys []string
	for name := range m.transactions.lockQueues {
		if name.Bucket == bucketName {
			keys = append(keys, name.Key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		m.abortPredecessors(ObjectName{bucketName, key}, afterAllTransactions)
	}
}

func validateBucketCreation(creation *protocol.CreateBucket) error {
	return cmp.Or(protocol.ValidateBucketName(creation.Bucket), validateBucketTags(creation.Tags))
}
