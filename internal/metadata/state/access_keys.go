package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const maxAccessKeyCount = 10_000

func makeAccessKeyKey(id string) schema.Key {
	return schema.NewKey(schema.TableAccessKey).AddString(id)
}

func nameAccessKeySetting(creation *protocol.CreateAccessKey) []byte {
	return MakeSettingKey(settingAccessKey, creation.AccessKey.GetId())
}

func (m *Machine) hasAccessKey(id string) bool {
	return m.batch.Get(makeAccessKeyKey(id)) != nil
}

func (m *Machine) createAccessKey(creation *protocol.CreateAccessKey) *protocol.Outcome {
	accessKey := creation.AccessKey
	if m.hasAccessKey(accessKey.Id) {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "access key %q already exists", accessKey.Id)
	}
	if m.state.AccessKeyCount >= maxAccessKeyCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d access keys",
			maxAccessKeyCount)
	}
	if refusal := m.checkIsRevocable(accessKey.Id); refusal != nil {
		return refusal
	}
	accessKey.CreatedUnixMs = m.unixMillis
	m.storeAccessKey(accessKey)
	return &protocol.Outcome{ModifiedUnixMs: m.unixMillis}
}

func (m *Machine) storeAccessKey(accessKey *protocol.AccessKey) {
	if !m.hasAccessKey(accessKey.Id) {
		m.state.AccessKeyCount++
	}
	m.batch.setRecord(makeAccessKeyKey(accessKey.Id), accessKey)
}

// removeAccessKey requires that the key exists.
func (m *Machine) removeAccessKey(id string) {
	m.state.AccessKeyCount--
	m.batch.Delete(makeAccessKeyKey(id))
}

// revokeAccessKey leaves a tombstone in a cell with a cell list, even if it reports the key as absent.
func (m *Machine) revokeAccessKey(revocation *protocol.RevokeAccessKey) *protocol.Outcome {
	id := revocation.Id
	var isKnown bool
	if m.needsTombstone(id) {
		isKnown = m.addTombstone(id)
	} else if isKnown = m.hasAccessKey(id); isKnown {
		m.removeAccessKey(id)
	}
	if !isKnown {
		return newRefusal(protocol.Code_ACCESS_KEY_NOT_FOUND, "access key %.64q does not exist", id)
	}
	return &protocol.Outcome{}
}

func validateAccessKeyID(id string) error {
	return validateRange("length of the access key ID", len(id), 1, maxNameBytes)
}

func validateAccessKey(creation *protocol.CreateAccessKey) error {
	key := creation.AccessKey
	err := cmp.Or(
		validateAccessKeyID(key.GetId()),
		validateRange("length of the secret", len(key.GetSecret()), 1, maxNameBytes),
		validateRange("length of the access key name", len(key.GetName()), 0, maxNameBytes),
		validateRange("grant count", len(key.GetGrants()), 0, maxGrantCount))
	for _, grant := range key.GetGrants() {
		if err == nil && grant.Bucket != "*" {
			err = protocol.ValidateBucketName(grant.Bucket)
		}
	}
	return err
}
