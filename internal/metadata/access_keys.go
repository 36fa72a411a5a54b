package metadata

import "github.com/zalvora/zalstore/internal/protocol"

const maxAccessKeyCount = 10_000

func (m *machine) createAccessKey(accessKey *protocol.AccessKey) *protocol.Outcome {
	key := newKey(tableAccessKey).addString(accessKey.Id)
	if m.batch.get(key) != nil {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "access key %q already exists", accessKey.Id)
	}
	if m.state.AccessKeyCount >= maxAccessKeyCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d access keys", maxAccessKeyCount)
	}
	m.state.AccessKeyCount++
	accessKey.CreatedUnixMs = m.unixMillis
	m.batch.setRecord(key, accessKey)
	return &protocol.Outcome{ModifiedUnixMs: m.unixMillis}
}

func (m *machine) revokeAccessKey(id string) *protocol.Outcome {
	key := newKey(tableAccessKey).addString(id)
	if m.batch.get(key) == nil {
		return newRefusal(protocol.Code_ACCESS_KEY_NOT_FOUND, "access key %.64q does not exist", id)
	}
	m.state.AccessKeyCount--
	m.batch.delete(key)
	return &protocol.Outcome{}
}
