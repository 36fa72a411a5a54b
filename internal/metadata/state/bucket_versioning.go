package state

import (
	"fmt"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// hasVersioning is true while versioning is enabled or suspended. b may be nil.
func (b *bucket) hasVersioning() bool {
	return b != nil && b.Description.Versioning != protocol.Versioning_VERSIONING_UNSET
}

// setBucketVersioning leaves in-doubt writes alone, because a write takes the state in which it commits.
func (m *Machine) setBucketVersioning(change *protocol.SetBucketVersioning) *protocol.Outcome {
	b := m.buckets.byName[change.Bucket]
	if b == nil {
		return NewBucketNotFound(change.Bucket)
	}
	if refusal := checkKeepsLock(b, b.Description.Lock, change.Versioning); refusal != nil {
		return refusal
	}
	b.Description.Versioning = change.Versioning
	m.batch.setRecord(schema.MakeBucketKey(change.Bucket), b.Bucket)
	m.buckets.recordSettings(change.Bucket)
	return &protocol.Outcome{}
}

func validateVersioningChange(change *protocol.SetBucketVersioning) error {
	enabled, suspended := protocol.Versioning_VERSIONING_ENABLED, protocol.Versioning_VERSIONING_SUSPENDED
	if change.Versioning != enabled && change.Versioning != suspended {
		return fmt.Errorf("versioning is %v, expected %v or %v", change.Versioning, enabled, suspended)
	}
	return nil
}
