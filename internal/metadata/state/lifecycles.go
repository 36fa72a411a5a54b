package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/lifecycle"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func loadLifecycles(r schema.Reader, buckets map[string]*bucket) {
	for key, value := range schema.ScanPrefix(r, schema.NewKey(schema.TableLifecycle)) {
		stored := &protocol.Lifecycle{}
		if b := buckets[string(key[1:])]; schema.CheckRow(r, key, stored.UnmarshalVT(value)) && b != nil {
			b.lifecycle = stored
		}
	}
}

func (m *Machine) setLifecycle(change *protocol.SetLifecycle) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	next := cmp.Or(change.Lifecycle, &protocol.Lifecycle{})
	if change.IsConditional && next.Revision != b.lifecycle.GetRevision() {
		return newLifecycleChanged(change.Bucket)
	}
	// Applications set their rules at every start, which must not cause a scan.
	if next.Revision = b.lifecycle.GetRevision(); !next.EqualVT(b.lifecycle) {
		m.removeUnusedProgress(b, next.Rules)
		m.replaceLifecycle(b, next.Rules, next.IsSuspended)
	}
	return &protocol.Outcome{}
}

func newLifecycleChanged(bucketName string) *protocol.Outcome {
	return newRefusal(protocol.Code_VERSION_CHANGED, "the lifecycle rules of bucket %.64q have changed", bucketName)
}

func (m *Machine) removeLifecycle(b *bucket) {
	if b.lifecycle != nil {
		m.removeUnusedProgress(b, nil)
		m.replaceLifecycle(b, nil, false)
	}
}

// replaceLifecycle takes a new revision, which invalidates every command that was derived from the previous one.
func (m *Machine) replaceLifecycle(b *bucket, rules []*protocol.LifecycleRule, isSuspended bool) {
	defer m.buckets.recordSettings(b.Description.Name)
	m.state.LifecycleRevision++
	if b.lifecycle.GetIsSuspended() {
		m.state.SuspendedLifecycleCount--
	}
	key := schema.MakeLifecycleKey(b.Description.Name)
	if b.lifecycle = nil; len(rules) == 0 {
		m.batch.Delete(key)
		return
	}
	if isSuspended {
		m.state.SuspendedLifecycleCount++
	}
	b.lifecycle = &protocol.Lifecycle{Revision: m.state.LifecycleRevision, Rules: rules, IsSuspended: isSuspended}
	m.batch.setRecord(key, b.lifecycle)
}

// removeUnusedProgress keeps the cursors of the scans that nextRules need too.
func (m *Machine) removeUnusedProgress(b *bucket, nextRules []*protocol.LifecycleRule) {
	isNeeded := map[string]bool{}
	for _, scan := range lifecycle.ListScans(nextRules) {
		isNeeded[string(scan)] = true
	}
	for _, scan := range lifecycle.ListScans(b.lifecycle.GetRules()) {
		if !isNeeded[string(scan)] {
			m.batch.Delete(schema.MakeLifecycleProgressKey(b.Description.Name, scan))
		}
	}
}

// suspendLifecycles follows every loss of history, so it also suspends the removals in buckets with Object Lock (R34).
func (m *Machine) suspendLifecycles(*protocol.SuspendLifecycles) *protocol.Outcome {
	m.suspendRemovals()
	for _, name := range slices.Sorted(maps.Keys(m.buckets.byName)) {
		if b := m.buckets.byName[name]; b.lifecycle != nil && !b.lifecycle.IsSuspended {
			m.replaceLifecycle(b, b.lifecycle.Rules, true)
		}
	}
	return &protocol.Outcome{}
}

// findLifecycleInForce returns nil unless the bucket's lifecycle has revision and is not suspended.
func (m *Machine) findLifecycleInForce(bucketName string, revision uint64) *protocol.Lifecycle {
	b := m.buckets.byName[bucketName]
	if b == nil || b.lifecycle.GetRevision() != revision || b.lifecycle.GetIsSuspended() {
		return nil
	}
	return b.lifecycle
}

func (m *Machine) setLifecycleProgress(change *protocol.SetLifecycleProgress) *protocol.Outcome {
	if m.findLifecycleInForce(change.Bucket, change.Revision) == nil {
		return newLifecycleChanged(change.Bucket)
	}
	m.batch.setRecord(schema.MakeLifecycleProgressKey(change.Bucket, change.ScanId), change.Progress)
	return &protocol.Outcome{}
}

func validateLifecycleChange(change *protocol.SetLifecycle) error {
	return protocol.ValidateLifecycleRules(change.Lifecycle.GetRules())
}

func validateLifecycleProgress(change *protocol.SetLifecycleProgress) error {
	if change.Progress.GetRevision() == 0 {
		return errors.New("progress of the lifecycle scan has no revision")
	}
	// A key of the store holds an object key in which each byte may be escaped.
	const maxBytes = 3 * protocol.MaxKeyBytes
	return cmp.Or(validateRange("size of the scan ID", len(change.ScanId), 1, maxBytes),
		validateRange("size of the cursor", len(change.Progress.Cursor), 0, maxBytes))
}
