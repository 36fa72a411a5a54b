package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// This file holds the part of R34 that concerns one version.

// removalAuthority tells which protection a removal overrides.
type removalAuthority uint8

const (
	overridesNothing removalAuthority = iota
	overridesGovernance
	// overridesLock is for a version whose content is lost, or which a history that the cell lacks has removed.
	overridesLock
)

func getAuthority(bypassesGovernance bool) removalAuthority {
	if bypassesGovernance {
		return overridesGovernance
	}
	return overridesNothing
}

// checkRemoval returns a refusal if version is protected from a removal with authority.
func (m *Machine) checkRemoval(
	b *bucket, key string, version *schema.ObjectRow, authority removalAuthority,
) *protocol.Outcome {
	switch name := b.Description.Name; {
	case version.IsDeleteMarker || authority == overridesLock:
		return nil
	case version.Lock.HasLegalHold:
		return newRefusal(protocol.Code_OBJECT_LOCKED, "version %s of key %q has a legal hold",
			version.FormatVersionID(), key)
	case m.isRetentionBinding(version.Lock, authority):
		return newRetentionRefusal(key, version)
	case b.hasSuspendedRemovals():
		return newRefusal(protocol.Code_OBJECT_LOCKED, "removals in bucket %q are suspended, because the cluster has "+
			"lost changes that may have locked the version: an operator ends that with 'zalstore bucket lock resume'", name)
	default:
		return nil
	}
}

func (m *Machine) isRetentionBinding(lock schema.Lock, authority removalAuthority) bool {
	isOverridden := authority == overridesGovernance && lock.Mode == protocol.RetentionMode_RETENTION_GOVERNANCE
	return lock.IsRetained(m.unixMillis) && !isOverridden
}

func newRetentionRefusal(key string, version *schema.ObjectRow) *protocol.Outcome {
	return newRefusal(protocol.Code_OBJECT_LOCKED, "version %s of key %q has %s retention until %s",
		version.FormatVersionID(), key, version.Lock.Mode.FormatName(),
		protocol.FormatDate(version.Lock.RetainUntilUnixMillis))
}

// checkRequestedLock returns a refusal unless a request may give lock, which is valid or nil, to a version in the
// bucket with bucketName.
func (m *Machine) checkRequestedLock(bucketName string, lock *protocol.ObjectLock) *protocol.Outcome {
	if lock == nil {
		return nil
	}
	if refusal := m.checkHasLock(bucketName); refusal != nil || !lock.Mode.HasRetention() {
		return refusal
	}
	maxUnixMillis := (&protocol.DefaultRetention{Years: protocol.MaxRetentionYears}).ComputeEnd(m.unixMillis)
	if lock.RetainUntilUnixMs <= m.unixMillis || lock.RetainUntilUnixMs > maxUnixMillis {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "retain-until date is %s, expected one in the %d years after %s",
			protocol.FormatDate(lock.RetainUntilUnixMs), protocol.MaxRetentionYears, protocol.FormatDate(m.unixMillis))
	}
	return nil
}

// applyDefaultRetention takes a new version that has its final date.
func applyDefaultRetention(b *bucket, version *schema.ObjectRow) {
	retention := b.Description.Lock.GetDefaultRetention()
	if retention != nil && !version.IsDeleteMarker && !version.Lock.Mode.HasRetention() {
		version.Lock.Mode = retention.Mode
		version.Lock.RetainUntilUnixMillis = retention.ComputeEnd(version.GetModifiedUnixMillis())
	}
}

// setObjectLock is the only rule that changes the lock of an existing version.
func (m *Machine) setObjectLock(change *protocol.SetObjectLock) *protocol.Outcome {
	if refusal := cmp.Or(m.checkHasLock(change.Bucket), m.checkRequestedLock(change.Bucket, change.Lock)); refusal != nil {
		return refusal
	}
	name := ObjectName{change.Bucket, change.Key}
	versions := m.getVersions(name)
	previous := versions.FindVersion(change.VersionId)
	if refusal := CheckIsObject(name, change.VersionId, &previous); refusal != nil {
		return refusal
	}
	object, requested := previous, schema.NewLock(change.Lock)
	object.PinVersion()
	isExtension := requested.Mode == previous.Lock.Mode &&
		requested.RetainUntilUnixMillis >= previous.Lock.RetainUntilUnixMillis
	switch {
	case change.ChangesLegalHold:
		object.Lock.HasLegalHold = requested.HasLegalHold
	case !isExtension && m.isRetentionBinding(previous.Lock, getAuthority(change.BypassesGovernance)):
		return newRetentionRefusal(name.Key, &previous)
	default:
		object.Lock.Mode, object.Lock.RetainUntilUnixMillis = requested.Mode, requested.RetainUntilUnixMillis
	}
	m.replaceVersionRows(name, &previous, &object)
	m.abortPredecessors(name, afterAllTransactions)
	return &protocol.Outcome{VersionId: object.FormatVersionID()}
}

func validateLockChange(change *protocol.SetObjectLock) error {
	return cmp.Or(
		protocol.ValidateKey(change.Key), protocol.ValidateOptionalVersionID(change.VersionId), change.Lock.Validate())
}
