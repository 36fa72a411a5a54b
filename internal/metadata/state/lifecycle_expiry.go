package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/lifecycle"
	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// recordEarliestDate maintains lifecycle.Clock.EarliestUnixMillis. An entry without commands has no date.
func (m *Machine) recordEarliestDate() {
	isEarliest := m.state.EarliestUnixMs == 0 || m.unixMillis < m.state.EarliestUnixMs
	if isEarliest && m.unixMillis != 0 && m.state.ClusterVersion >= protocol.ClusterVersion1 {
		m.state.EarliestUnixMs = m.unixMillis
	}
}

// expireByRule evaluates the rule again, so every change that was logged since the leader's scan takes precedence.
func (m *Machine) expireByRule(expiry *protocol.ExpireByRule) *protocol.Outcome {
	if refusal := m.checkWritable(ObjectName{expiry.Bucket, expiry.Key}); refusal != nil {
		return refusal
	}
	rules := m.findLifecycleInForce(expiry.Bucket, expiry.Revision).GetRules()
	if int(expiry.RuleIndex) >= len(rules) {
		return newLifecycleChanged(expiry.Bucket)
	}
	rule := lifecycle.NewRule(rules[expiry.RuleIndex])
	clock := lifecycle.Clock{
		ConfirmedUnixMillis: min(expiry.ConfirmedUnixMs, m.unixMillis), EarliestUnixMillis: m.state.EarliestUnixMs,
	}
	expire := m.expireVersion
	if expiry.Action == protocol.LifecycleAction_EXPIRE_UPLOAD {
		expire = m.expireUpload
	}
	outcome := expire(expiry, rule, clock)
	if outcome.Code == protocol.Code_OK {
		m.effects.Expired = append(m.effects.Expired, Expiry{Command: expiry, RuleID: rule.Id, Term: m.getTerm()})
	}
	return outcome
}

func (m *Machine) expireVersion(
	expiry *protocol.ExpireByRule, rule lifecycle.Rule, clock lifecycle.Clock,
) *protocol.Outcome {
	name := ObjectName{expiry.Bucket, expiry.Key}
	versions := m.getVersions(name)
	version := versions.FindVersion(expiry.VersionId)
	if version.Kind == schema.ObjectAbsent || version.GetVersion() != expiry.Version {
		return newRefusal(protocol.Code_VERSION_CHANGED, "key %q no longer has the scanned version", name.Key)
	}
	subject := lifecycle.DescribeVersion(name.Key, &version)
	if len(expiry.KeptVersionIds) > 0 {
		subject.NewerCount = lifecycle.CountNamedVersions(&versions, &version, expiry.KeptVersionIds)
	} else {
		subject.NewerCount = lifecycle.CountNewerVersions(&versions, version.Newer, rule.KeptNoncurrentCount)
	}
	switch {
	case subject.Action != expiry.Action || !rule.IsDue(&subject, clock):
		return newNotDue(rule, name.Key)
	case subject.Action == protocol.LifecycleAction_EXPIRE_DELETE_MARKER && version.Older.IsSet:
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "the delete marker of key %q hides a version", name.Key)
	case !version.IsCurrentObject():
		refusal := m.removeVersion(m.buckets.byName[name.Bucket], &versions, &version, overridesNothing)
		return cmp.Or(refusal, &protocol.Outcome{})
	case len(m.transactions.lockQueues[name]) > 0 && !expiry.AbortsWrites:
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "key %q has a write in doubt", name.Key)
	default:
		return m.deleteObject(&protocol.DeleteObject{Bucket: name.Bucket, Key: name.Key})
	}
}

func (m *Machine) expireUpload(
	expiry *protocol.ExpireByRule, rule lifecycle.Rule, clock lifecycle.Clock,
) *protocol.Outcome {
	reference := &protocol.UploadReference{Bucket: expiry.Bucket, Key: expiry.Key, UploadId: expiry.Version}
	upload, refusal := m.findOpenUpload(reference)
	if refusal != nil {
		return refusal
	}
	subject := lifecycle.DescribeUpload(upload.Description)
	if !upload.Description.IsMultipart || !rule.IsDue(&subject, clock) {
		return newNotDue(rule, expiry.Key)
	}
	m.removeUpload(upload)
	return &protocol.Outcome{}
}

func newNotDue(rule lifecycle.Rule, key string) *protocol.Outcome {
	return newRefusal(protocol.Code_PRECONDITION_FAILED, "rule %q is not due for key %q", rule.Id, key)
}

func validateExpiry(expiry *protocol.ExpireByRule) error {
	return cmp.Or(protocol.ValidateKey(expiry.Key),
		validateRange("number of kept versions", len(expiry.KeptVersionIds), 0, protocol.MaxKeptNoncurrentCount))
}
