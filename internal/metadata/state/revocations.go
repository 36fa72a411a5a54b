package state

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// A cell with a cell list keeps the ID of each revoked access key, so that no settings from another cell bring the key
// back (R32). Such a tombstone is never removed. From cluster version 3, a cell without a cell list keeps tombstones
// too, so that no import brings a key back.

const (
	// maxTombstoneCount bounds the tombstones. It stops the creation of keys, and never their revocation.
	maxTombstoneCount = 100_000
	// maxTombstonesWithoutCellList stops only the addition of tombstones, because the released versions limit neither
	// revocations nor the creations after them.
	maxTombstonesWithoutCellList = maxAccessKeyCount
	// maxRevocationsPerCommand keeps an AddRevocations with the longest IDs within the size limit of a list.
	maxRevocationsPerCommand = 256
)

// The value of a tombstone tells whether the key is known to have existed.
const (
	tombstoneOfUnknownKey = 0
	tombstoneOfKnownKey   = 1
)

func makeTombstoneKey(id string) schema.Key {
	return schema.NewKey(schema.TableRevokedKey).AddString(id)
}

func (m *Machine) isRevoked(id string) bool {
	return m.cells.RevokedCount > 0 && m.batch.Get(makeTombstoneKey(id)) != nil
}

// checkIsRevocable returns a refusal for a new access key that could not be revoked for good.
func (m *Machine) checkIsRevocable(id string) *protocol.Outcome {
	if m.isRevoked(id) {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "access key %q has been revoked, and its ID cannot be reused", id)
	}
	if m.cells.RevokedCount >= maxTombstoneCount {
		return newRefusal(protocol.Code_INVALID_ARGUMENT, "cluster has reached the limit of %d revoked access keys",
			maxTombstoneCount)
	}
	return nil
}

// needsTombstone reports whether the revocation of id is recorded. Without other cells, an absent key needs none.
func (m *Machine) needsTombstone(id string) bool {
	return m.cells.HasCellList() || m.state.ClusterVersion >= protocol.ClusterVersion3 &&
		m.cells.RevokedCount < maxTombstonesWithoutCellList && m.hasAccessKey(id)
}

// removeTombstones requires that the cell has no cell list.
func (m *Machine) removeTombstones() {
	for _, id := range ListRevokedIDs(m.batch) {
		m.batch.Delete(makeTombstoneKey(id))
	}
	m.changeCells(func(cells *protocol.CellState) { cells.RevokedCount, cells.RevokedDigest = 0, 0 })
}

// addTombstone also covers a key that this cell lacks, because its creation may be undelivered. It reports whether the
// cell has ever had the key.
func (m *Machine) addTombstone(id string) (isKnown bool) {
	if value := m.batch.Get(makeTombstoneKey(id)); len(value) > 0 {
		return value[0] == tombstoneOfKnownKey
	}
	value := []byte{tombstoneOfUnknownKey}
	if isKnown = m.hasAccessKey(id); isKnown {
		value[0] = tombstoneOfKnownKey
		m.removeAccessKey(id)
	} else if validateAccessKeyID(id) != nil || m.cells.RevokedCount >= 2*maxTombstoneCount {
		return false
	}
	m.batch.Set(makeTombstoneKey(id), value)
	m.changeCells(func(cells *protocol.CellState) {
		cells.RevokedCount++
		cells.RevokedDigest += xxh3.HashString(id)
	})
	return isKnown
}

func validateRevocations(revocations *protocol.AddRevocations) error {
	err := validateRange("number of access key IDs", len(revocations.AccessKeyIds), 1, maxRevocationsPerCommand)
	for _, id := range revocations.AccessKeyIds {
		err = cmp.Or(err, validateAccessKeyID(id))
	}
	return err
}

func (m *Machine) addRevocations(revocations *protocol.AddRevocations) *protocol.Outcome {
	if !m.cells.HasCellList() {
		return newNoCellList()
	}
	for _, id := range revocations.AccessKeyIds {
		m.addTombstone(id)
	}
	return &protocol.Outcome{}
}

// ListRevokedIDs returns the sorted IDs that have a tombstone in the state that r reads.
func ListRevokedIDs(r schema.Reader) (ids []string) {
	for key := range schema.ScanPrefix(r, schema.NewKey(schema.TableRevokedKey)) {
		ids = append(ids, string(key[1:]))
	}
	return ids
}

// NewRevocationCommands returns the commands that add those of ids that the sorted knownIDs lack.
func NewRevocationCommands(ids, knownIDs []string) (commands []*protocol.Command) {
	missingIDs := slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, isKnown := slices.BinarySearch(knownIDs, id)
		return isKnown
	})
	for part := range slices.Chunk(missingIDs, maxRevocationsPerCommand) {
		revocations := &protocol.Command_AddRevocations{AddRevocations: &protocol.AddRevocations{AccessKeyIds: part}}
		commands = append(commands, &protocol.Command{Operation: revocations})
	}
	return commands
}
