package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Segment format, version 1. Integers are little-endian. A segment is a header,
//
//	"ZRFT" | version uint32 | sequence uint64 | salt uint64 | previous segment's length uint64 | XXH3 uint64
//
// followed by records, one per sync:
//
//	salt uint64 | XXH3 of the rest, seeded with the record's offset uint64 | body size uint32 | flags uint8 | body
//
// The body is a raftpb.Message with the hard state (Term, Vote, Commit), the position that precedes its entries
// (Index, LogTerm) and the entries. The salt is random, so that neither the old content of a recycled file nor bytes
// within a command pass for a record.
const (
	segmentMagic       = "ZRFT"
	formatVersion      = 1
	segmentHeaderBytes = 40
	recordHeaderBytes  = 21

	flagReset = 1
)

type segmentHeader struct {
	sequence uint64
	salt     uint64
	// previousLength tells the end of the previous segment's records from the damage of its last records.
	previousLength int64
}

func (h segmentHeader) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	for _, field := range []uint64{h.sequence, h.salt, uint64(h.previousLength)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
}

func decodeSegmentHeader(data []byte) (segmentHeader, error) {
	if len(data) < segmentHeaderBytes || string(data[:4]) != segmentMagic {
		return segmentHeader{}, fmt.Errorf("%w: segment has no header", ErrCorrupt)
	}
	header := segmentHeader{
		sequence:       binary.LittleEndian.Uint64(data[8:]),
		salt:           binary.LittleEndian.Uint64(data[16:]),
		previousLength: int64(binary.LittleEndian.Uint64(data[24:])),
	}
	expected := header.encode()
	// If the checksum is that of this format, another version number is damage and not another release.
	hasChecksum := bytes.Equal(data[32:segmentHeaderBytes], expected[32:])
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion && !hasChecksum {
		return segmentHeader{}, fmt.Errorf("format version is %d, this release reads %d", version, formatVersion)
	}
	if !bytes.Equal(data[:segmentHeaderBytes], expected) {
		return segmentHeader{}, fmt.Errorf("%w: segment header fails its checksum", ErrCorrupt)
	}
	return header, nil
}

// record replaces the hard state and the entries after previousIndex.
type record struct {
	hardState                   HardState
	previousIndex, previousTerm uint64
	entries                     []*raftpb.Entry
	// isReset also discards the entries up to previousIndex.
	isReset bool
}

// encodeRecord returns the bytes to write at offset, reusing the memory of scratch.
func encodeRecord(scratch []byte, r record, salt uint64, offset int64) ([]byte, error) {
	scratch = append(scratch[:0], make([]byte, recordHeaderBytes)...)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(scratch, &raftpb.Message{
		Term: &r.hardState.Term, Vote: &r.hardState.Vote, Commit: &r.hardState.Commit,
		Index: &r.previousIndex, LogTerm: &r.previousTerm, Entries: r.entries,
	})
	if err != nil {
		return nil, err
	}
	if r.isReset {
		encoded[20] = flagReset
	}
	sealRecord(encoded, salt, offset)
	return encoded, nil
}

// sealRecord fills in the salt, size and checksum.
func sealRecord(encoded []byte, salt uint64, offset int64) {
	binary.LittleEndian.PutUint64(encoded, salt)
	binary.LittleEndian.PutUint32(encoded[16:], uint32(len(encoded)-recordHeaderBytes))
	binary.LittleEndian.PutUint64(encoded[8:], xxh3.HashSeed(encoded[16:], uint64(offset)))
}

// measureRecord returns the size of the record that starts data, which lies at offset, or 0 if there is none that
// passes its checksum.
func measureRecord(data []byte, salt uint64, offset int64) int {
	if len(data) < recordHeaderBytes || binary.LittleEndian.Uint64(data) != salt {
		return 0
	}
	size := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[16:]))
	if size > int64(len(data)) || binary.LittleEndian.Uint64(data[8:]) != xxh3.HashSeed(data[16:size], uint64(offset)) {
		return 0
	}
	return int(size)
}

// decodeRecord decodes a record that measureRecord has accepted. The result does not share memory with encoded.
func decodeRecord(encoded []byte) (record, error) {
	var body raftpb.Message
	if err := proto.Unmarshal(encoded[recordHeaderBytes:], &body); err != nil {
		return record{}, err
	}
	decoded := record{
		hardState:     HardState{Term: body.GetTerm(), Vote: body.GetVote(), Commit: body.GetCommit()},
		previousIndex: body.GetIndex(), previousTerm: body.GetLogTerm(),
		entries: body.Entries, isReset: encoded[20] == flagReset,
	}
	if decoded.previousIndex > math.MaxInt64 {
		return record{}, fmt.Errorf("index %d is out of range", decoded.previousIndex)
	}
	for i, entry := range decoded.entries {
		if expected := decoded.previousIndex + uint64(i) + 1; entry.GetIndex() != expected {
			return record{}, fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expected)
		}
	}
	return decoded, nil
}

// scanRecords visits the consecutive valid records at the start of data, which lies at offset, and returns their
// total size.
func scanRecords(data []byte, salt uint64, offset int64, visit func(r record, size int) error) (int, error) {
	scannedBytes := 0
	for {
		recordOffset := offset + int64(scannedBytes)
		size := measureRecord(data[scannedBytes:], salt, recordOffset)
		if size == 0 {
			return scannedBytes, nil
		}
		decoded, err := decodeRecord(data[scannedBytes:][:size])
		if err == nil {
			err = visit(decoded, size)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, recordOffset, err)
		}
		scannedBytes += size
	}
}

// findRecord returns the offset of the first valid record at or after start in a whole segment, or -1.
func findRecord(segmentData []byte, salt uint64, start int) int {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for offset := start; ; offset++ {
		distance := bytes.Index(segmentData[offset:], pattern)
		if distance < 0 {
			return -1
		}
		offset += distance
		if measureRecord(segmentData[offset:], salt, int64(offset)) > 0 {
			return offset
		}
	}
}
