package index

import (
	"encoding/binary"

	"github.com/zalvora/zalstore/internal/protocol"
)

// State is the stage of a replica's life.
type State uint16

const (
	// Absent is the state of a replica that the index does not hold.
	Absent State = iota
	// Staged replicas are durable, and their transaction's outcome is not known to the volume.
	Staged
	// Published replicas belong to a committed transaction.
	Published
	// Damaged replicas failed their last verification.
	Damaged
	stateCount
)

func (s State) String() string {
	return [stateCount]string{"absent", "staged", "published", "damaged"}[s]
}

// Location is the byte range of a payload. The footer of its record follows it.
type Location struct {
	SegmentID    uint32
	Offset       uint32
	PayloadBytes uint32
}

// Entry describes one replica. It holds no pointer, so the garbage collector does not scan the index.
type Entry struct {
	TransactionID protocol.TransactionID
	Location
	FooterBytes uint16
	State       State
}

// GetFooterOffset returns the offset at which the payload ends.
func (e Entry) GetFooterOffset() int64 {
	return int64(e.Offset) + int64(e.PayloadBytes)
}

// GetEndOffset returns the offset at which the record ends.
func (e Entry) GetEndOffset() int64 {
	return e.GetFooterOffset() + int64(e.FooterBytes)
}

// GetRecordBytes returns the length of the record.
func (e Entry) GetRecordBytes() int64 {
	return int64(e.PayloadBytes) + int64(e.FooterBytes)
}

// EntryBytes is the size of an entry, in memory and in a checkpoint file, where it has this little-endian layout:
//
//	transaction ID uint64 | segment ID uint32 | offset uint32 | payload bytes uint32 | footer bytes uint16 |
//	state uint16
const EntryBytes = 24

func appendEntries(encoded []byte, entries []Entry) []byte {
	for _, entry := range entries {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(entry.TransactionID))
		encoded = binary.LittleEndian.AppendUint32(encoded, entry.SegmentID)
		encoded = binary.LittleEndian.AppendUint32(encoded, entry.Offset)
		encoded = binary.LittleEndian.AppendUint32(encoded, entry.PayloadBytes)
		encoded = binary.LittleEndian.AppendUint16(encoded, entry.FooterBytes)
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(entry.State))
	}
	return encoded
}

func decodeEntry(encoded []byte) Entry {
	return Entry{
		TransactionID: protocol.TransactionID(binary.LittleEndian.Uint64(encoded)),
		Location: Location{
			SegmentID:    binary.LittleEndian.Uint32(encoded[8:]),
			Offset:       binary.LittleEndian.Uint32(encoded[12:]),
			PayloadBytes: binary.LittleEndian.Uint32(encoded[16:]),
		},
		FooterBytes: binary.LittleEndian.Uint16(encoded[20:]),
		State:       State(binary.LittleEndian.Uint16(encoded[22:])),
	}
}
