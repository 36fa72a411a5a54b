package witness

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// The register file, version 1, has two slots, slotSpacing bytes apart, that are written alternately. A slot lies
// within one sector, so a power loss does not tear it. Integers are little-endian. A slot is
//
//	XXH3 of the rest uint64 | version uint64 | sequence uint64 | cluster ID uint64 | register ID uint64 |
//	term uint64 | position term uint64 | position index uint64
const (
	fileName      = "witness"
	formatVersion = 1
	slotBytes     = 64
	slotSpacing   = 4096
)

// register is the state of a witness. The zero value belongs to no cluster.
type register struct {
	clusterID                   protocol.ClusterID
	registerID                  uint64
	term                        uint64
	positionTerm, positionIndex uint64
}

func (r register) toMessage() *consensuspb.WitnessRegister {
	return &consensuspb.WitnessRegister{
		ClusterId:  r.clusterID,
		RegisterId: r.registerID,
		Term:       r.term,
		Position:   &consensuspb.LogPosition{Term: r.positionTerm, Index: r.positionIndex},
	}
}

func (r *register) enroll(clusterID protocol.ClusterID) {
	if r.registerID == 0 || r.clusterID != clusterID {
		*r = register{clusterID: clusterID, registerID: consensuspb.GenerateID()}
	}
}

// update returns an error if it has raised the term by only a part of the requested distance.
func (r *register) update(request *consensuspb.WitnessRegister) error {
	if r.registerID == 0 || request.RegisterId != r.registerID || request.Term < r.term {
		return nil
	}
	if r.term = protocol.LimitTerm(r.term, request.Term); r.term < request.Term {
		return fmt.Errorf("witness has advanced only to term %d of the requested %d", r.term, request.Term)
	}
	if r.toMessage().Position.IsBehind(request.Position) {
		r.positionTerm, r.positionIndex = request.Position.Term, request.Position.Index
	}
	return nil
}

func encodeSlot(sequence uint64, state register) []byte {
	slot := make([]byte, 8, slotBytes)
	for _, field := range []uint64{
		formatVersion, sequence, uint64(state.clusterID), state.registerID, state.term, state.positionTerm,
		state.positionIndex,
	} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	binary.LittleEndian.PutUint64(slot, xxh3.Hash(slot[8:]))
	return slot
}

// decodeSlot returns sequence 0 for a slot that is empty or fails its checksum.
func decodeSlot(slot [slotBytes]byte) (sequence uint64, state register, err error) {
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(slot[8*index:]) }
	if getField(0) != xxh3.Hash(slot[8:]) {
		return 0, register{}, nil
	}
	if version := getField(1); version != formatVersion {
		return 0, register{}, fmt.Errorf("format version is %d, this release reads %d", version, formatVersion)
	}
	return getField(2), register{
		clusterID: protocol.ClusterID(getField(3)), registerID: getField(4), term: getField(5),
		positionTerm: getField(6), positionIndex: getField(7),
	}, nil
}
