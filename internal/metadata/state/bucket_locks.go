package state

import (
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file holds the part of R34 that concerns a bucket.

// hasSuspendedRemovals accepts a nil b.
func (b *bucket) hasSuspendedRemovals() bool {
	return b != nil && b.Description.Lock.GetIsSuspended()
}

// checkHasLock returns a refusal unless the bucket with name has Object Lock.
func (m *Machine) checkHasLock(name string) *protocol.Outcome {
	switch b := m.buckets.byName[name]; {
	case b == nil:
		return NewBucketNotFound(name)
	case b.Description.Lock == nil:
		return newRefusal(protocol.Code_LOCK_NOT_ENABLED, "bucket %q does not have Object Lock enabled", name)
	default:
		return nil
	}
}

// changeBucketLock stores the lock of b, or a new one, after change has modified it.
func (m *Machine) changeBucketLock(b *bucket, change func(*protocol.BucketLock)) {
	if b.Description.Lock == nil {
		b.Description.Lock = &protocol.BucketLock{}
	}
	change(b.Description.Lock)
	m.batch.setRecord(schema.MakeBucketKey(b.Description.Name), b.Bucket)
	m.buckets.recordSettings(b.Description.Name)
}

func (m *Machine) setBucketLock(change *protocol.SetBucketLock) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	if b.Description.Versioning != protocol.Versioning_VERSIONING_ENABLED {
		return newRefusal(protocol.Code_INVALID_BUCKET_STATE,
			"Object Lock needs versioning, which is not enabled in bucket %q", change.Bucket)
	}
	m.changeBucketLock(b, func(lock *protocol.BucketLock) { lock.DefaultRetention = change.DefaultRetention })
	return &protocol.Outcome{}
}

func validateBucketLockChange(change *protocol.SetBucketLock) error {
	return change.DefaultRetention.Validate()
}

// checkKeepsLock returns a refusal if b has Object Lock, and would be left without lock or without enabled versioning.
// A write could then replace a protected null version.
func checkKeepsLock(b *bucket, lock *protocol.BucketLock, versioning protocol.Versioning) *protocol.Outcome {
	if b.Description.Lock != nil && (lock == nil || versioning != protocol.Versioning_VERSIONING_ENABLED) {
		return newRefusal(protocol.Code_INVALID_BUCKET_STATE,
			"bucket %q has Object Lock, so both that and its versioning stay enabled", b.Description.Name)
	}
	return nil
}

// suspendRemovals follows a loss of history, which may have held a legal hold or an extension.
func (m *Machine) suspendRemovals() {
	for _, name := range slices.Sorted(maps.Keys(m.buckets.byName)) {
		if b := m.buckets.byName[name]; b.Description.Lock != nil && !b.hasSuspendedRemovals() {
			m.changeBucketLock(b, func(lock *protocol.BucketLock) { lock.IsSuspended = true })
		}
	}
}

func (m *Machine) resumeRemovals(resumption *protocol.ResumeRemovals) *protocol.Outcome {
	if refusal := m.checkHasLock(resumption.Bucket); refusal != nil {
		return refusal
	}
	m.changeBucketLock(m.buckets.byName[resumption.Bucket], func(lock *protocol.BucketLock) {
		lock.IsSuspended, lock.ResumeCount = false, lock.ResumeCount+1
	})
	return &protocol.Outcome{}
}

// keepSuspension adds this cell's suspension to next, another cell's value of own, unless next delivers a
// ResumeRemovals. Either may be nil.
func keepSuspension(own, next *protocol.BucketLock, isCommanded bool) {
	if own.GetIsSuspended() && next != nil && (!isCommanded || next.ResumeCount <= own.ResumeCount) {
		next.IsSuspended = true
	}
}

// checkNoSuspendedRemovals keeps a slot from leaving for a cell that does not know of the suspension.
func (m *Machine) checkNoSuspendedRemovals() *protocol.Outcome {
	for _, b := range m.buckets.byName {
		if b.hasSuspendedRemovals() {
			return newMoveRefusal("cell %d has suspended the removals in a bucket with Object Lock", m.cells.Cell)
		}
	}
	return nil
}
