package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
)

// Entry format, version 1. Integers are little-endian. A term's first entry is empty. Any other normal entry is
//
//	version uint8 | log time int64 | Unix milliseconds int64 | { command size uvarint | command }
//
// A configuration entry is a raftpb.ConfChange whose context is
//
//	version uint8 | consensuspb.Configuration
const (
	entryVersion     = 1
	entryHeaderBytes = 17
)

// appendCommand adds command to the data of an entry, which is nil for the first command.
func appendCommand(data, command []byte) []byte {
	if addedBytes := protowire.SizeBytes(len(command)); data == nil {
		data = make([]byte, entryHeaderBytes, entryHeaderBytes+addedBytes)
	} else if len(data)+addedBytes > cap(data) {
		// append alone grows a large slice by a quarter, which allocates five times the final size.
		data = slices.Grow(data, cap(data)+addedBytes)
	}
	return protowire.AppendBytes(data, command)
}

func writeEntryHeader(data []byte, logTime, unixMillis int64) {
	data[0] = entryVersion
	binary.LittleEndian.PutUint64(data[1:], uint64(logTime))
	binary.LittleEndian.PutUint64(data[9:], uint64(unixMillis))
}

func checkEntryVersion(data []byte, minBytes int) error {
	if len(data) > 0 && data[0] != entryVersion {
		return fmt.Errorf("format version is %d, this release reads %d", data[0], entryVersion)
	}
	if len(data) < minBytes {
		return errors.New("header is truncated")
	}
	return nil
}

// decodeCommands fills in the times and commands of entry. The commands share memory with data.
func decodeCommands(entry *Entry, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := checkEntryVersion(data, entryHeaderBytes); err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.Index, err)
	}
	entry.LogTime = int64(binary.LittleEndian.Uint64(data[1:]))
	entry.UnixMillis = int64(binary.LittleEndian.Uint64(data[9:]))
	for data = data[entryHeaderBytes:]; len(data) > 0; {
		command, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return fmt.Errorf("decode entry %d: %w", entry.Index, protowire.ParseError(size))
		}
		entry.Commands, data = append(entry.Commands, command), data[size:]
	}
	return nil
}

func encodeConfiguration(configuration *consensuspb.Configuration) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte{entryVersion}, configuration)
}

func decodeConfigurationEntry(entry *raftpb.Entry) (*raftpb.ConfChange, *consensuspb.Configuration, error) {
	change, configuration := new(raftpb.ConfChange), new(consensuspb.Configuration)
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = checkEntryVersion(change.Context, 1)
	}
	if err == nil {
		err = configuration.UnmarshalVT(change.Context[1:])
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode configuration entry %d: %w", entry.GetIndex(), err)
	}
	configuration.Index = entry.GetIndex()
	return change, configuration, nil
}
