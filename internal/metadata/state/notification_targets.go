package state

import (
	"cmp"
	"errors"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

func nameTargetSetting(change *protocol.SetNotificationTarget) []byte {
	return MakeSettingKey(settingTarget, change.Name)
}

func validateTargetChange(change *protocol.SetNotificationTarget) error {
	switch target := change.Target; {
	case target == nil:
		return protocol.ValidateTargetName(change.Name)
	case len(target.Secret) == 0 && !change.Replaces:
		return errors.New("new target has no signing secret")
	default:
		return cmp.Or(checkSettingName(target.Name, change.Name), target.Validate())
	}
}

// setNotificationTarget never leaves a bucket with a rule whose target is absent or does not permit it.
func (m *Machine) setNotificationTarget(change *protocol.SetNotificationTarget) *protocol.Outcome {
	name, next := change.Name, change.Target
	previous := schema.GetTarget(m.batch, name)
	switch {
	case previous == nil && (next == nil || change.Replaces):
		return NewTargetNotFound(name)
	case previous == nil && len(schema.ListTargets(m.batch)) >= protocol.MaxTargetCount:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d notification targets",
			protocol.MaxTargetCount)
	case previous != nil && next != nil && !change.Replaces && !previous.EqualVT(next):
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "notification target %q already exists", name)
	}
	for _, b := range m.listBucketsWithFeeds() {
		if b.feed.FindCursor(name) != nil && !next.PermitsBucket(b.Description.Name) {
			return newRefusal(protocol.Code_PRECONDITION_FAILED,
				"bucket %q sends notifications to target %q: remove those rules first", b.Description.Name, name)
		}
	}
	if next == nil {
		m.removeTarget(name)
		return &protocol.Outcome{}
	}
	if len(next.Secret) == 0 {
		next.Secret = previous.Secret
	}
	m.batch.setRecord(schema.MakeTargetKey(name), next)
	return &protocol.Outcome{}
}

func NewTargetNotFound(name string) *protocol.Outcome {
	return newRefusal(protocol.Code_TARGET_NOT_FOUND, "notification target %.80q does not exist", name)
}

func (m *Machine) removeTarget(name string) {
	m.batch.Delete(schema.MakeTargetKey(name))
}

func decodeTargetSetting(name string, value []byte) (installSetting, error) {
	target := &protocol.NotificationTarget{}
	err := target.UnmarshalVT(value)
	return func(m *Machine, _ bool) { m.batch.setRecord(schema.MakeTargetKey(name), target) },
		cmp.Or(err, validateTargetChange(&protocol.SetNotificationTarget{Name: name, Target: target}))
}
