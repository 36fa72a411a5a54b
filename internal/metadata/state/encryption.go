package state

import (
	"bytes"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/metadata/metadatapb"
	"github.com/zalvora/zalstore/internal/protocol"
)

// GetCurrentKeyID returns the ID of the data key for new writes. It is zero if the cluster has no root key.
func GetCurrentKeyID(row *metadatapb.State) chunkcipher.KeyID {
	return chunkcipher.KeyID{RootKeyHash: chunkcipher.RootKeyHash(row.RootKeyHash), Generation: row.DataKeyGeneration}
}

func validateRootKey(command *protocol.SetRootKey) error {
	_, err := chunkcipher.NewRootKey(command.RootKey)
	return err
}

// setRootKey keeps the first root key for ever (R25).
func (m *Machine) setRootKey(command *protocol.SetRootKey) *protocol.Outcome {
	key, _ := chunkcipher.NewRootKey(command.RootKey) // It has been validated.
	if m.state.RootKeyHash == 0 {
		m.state.RootKey, m.state.RootKeyHash = key.GetMaterial(), uint64(key.ComputeHash())
		m.state.RootKeyIndex, m.state.LastPlaintextId = m.entryIndex, m.state.LastId
		m.state.DataKeyGeneration = max(command.Generation, 1)
	} else if !bytes.Equal(m.state.RootKey, command.RootKey) {
		return newRefusal(protocol.Code_PRECONDITION_FAILED, "the cluster has root key %v, which %v cannot replace",
			GetCurrentKeyID(m.state).RootKeyHash, key.ComputeHash())
	}
	return &protocol.Outcome{}
}

func (m *Machine) rotateDataKey(command *protocol.RotateDataKey) *protocol.Outcome {
	switch current := m.state.DataKeyGeneration; {
	case current == 0:
		return newRefusal(protocol.Code_ROOT_KEY_MISSING, "the cluster has no root key")
	case uint64(command.Generation) > uint64(current)+1 && m.state.ClusterVersion < protocol.ClusterVersion2:
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "data key generation %d does not follow %d",
			command.Generation, current)
	default:
		m.state.DataKeyGeneration = max(current, command.Generation)
		return &protocol.Outcome{}
	}
}

// RaiseDataKeyGeneration rotates the data key, if there is one. Outside a command, it is only for a store that belongs
// to no group.
func (m *Machine) RaiseDataKeyGeneration(generation uint32) {
	if current := m.state.DataKeyGeneration; current != 0 {
		m.state.DataKeyGeneration = max(current, generation)
	}
}

// checkRootKey aborts a write that this cluster could not decrypt.
func (m *Machine) checkRootKey(prepare *protocol.Prepare) *protocol.Outcome {
	if len(prepare.Write.Encryption) == 0 {
		return nil
	}
	switch id, err := chunkcipher.Header(prepare.Write.Encryption).ParseKeyID(); {
	case err != nil:
		return newAborted(prepare.TransactionId, err.Error())
	case uint64(id.RootKeyHash) != m.state.RootKeyHash:
		return newAborted(prepare.TransactionId, "the cluster lacks its root key "+id.RootKeyHash.String())
	default:
		return nil
	}
}
