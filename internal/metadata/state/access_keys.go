package state

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

const maxAccessKeyCount = 10_000

func (m *Machine) createAccessKey(creation *protocol.CreateAccessKey) *protocol.Outcome {
	accessKey := creation.AccessKey
	key := schema.NewKey(schema.TableAccessKey).AddString(accessKey.Id)
	if m.batch.Get(key) != nil {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "access key %q already exists", accessKey.Id)
	}
	if m.state.AccessKeyCount >= maxAccessKeyCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d access keys",
			maxAccessKeyCount)
	}
	m.state.AccessKeyCount++
	accessKey.CreatedUnixMs = m.unixMillis
	m.batch.setRecord(key, accessKey)
	return &protocol.Outcome{ModifiedUnixMs: m.unixMillis}
}

func (m *Machine) revokeAccessKey(revocation *protocol.RevokeAccessKey) *protocol.Outcome {
	id := revocation.Id
	key := schema.NewKey(schema.TableAccessKey).AddString(id)
	if m.batch.Get(key) == nil {
		return newRefusal(protocol.Code_ACCESS_KEY_NOT_FOUND, "access key %.64q does not exist", id)
	}
	m.state.AccessKeyCount--
	m.batch.Delete(key)
	return &protocol.Outcome{}
}

func validateAccessKey(creation *protocol.CreateAccessKey) error {
	key := creation.AccessKey
	err := cmp.Or(
		validateRange("length of the access key ID", len(key.GetId()), 1, maxNameBytes),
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
