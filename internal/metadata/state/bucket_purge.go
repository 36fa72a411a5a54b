package state

import (
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// MaxPurgedKeyCount keeps a PurgeBucket with the longest keys within the size limit of a list.
const MaxPurgedKeyCount = 128

func validatePurge(purge *protocol.PurgeBucket) error {
	return validateRange("number of keys", len(purge.Keys), 0, MaxPurgedKeyCount)
}

// purgeBucket repeats the deletions that a restore has undone in a bucket that no longer exists. The volumes of a
// suspended cell retain their replicas (R7), so it erases none. It overrides locks, because the bucket was deleted
// only after every cell had removed its versions under R34.
func (m *Machine) purgeBucket(purge *protocol.PurgeBucket) *protocol.Outcome {
	if refusal := m.checkIsFencedWith(purge.Token); refusal != nil {
		return refusal
	}
	b := m.buckets.byName[purge.Bucket]
	if b == nil {
		return NewBucketNotFound(purge.Bucket)
	}
	if !m.cells.IsSuspended {
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "cell %d is not suspended", m.cells.Cell)
	}
	keys := purge.Keys
	for count := 0; count < m.limits.RowsPerCommand && len(keys) > 0; count++ {
		versions := m.getVersions(ObjectName{purge.Bucket, keys[0]})
		if latest := versions.FindVersion(""); latest.Kind == schema.ObjectAbsent {
			keys = keys[1:]
		} else {
			m.removeVersion(b, &versions, &latest, overridesLock)
		}
	}
	return &protocol.Outcome{}
}
