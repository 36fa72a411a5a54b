package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// Entries have format 1 at cluster version 0, and format 2 from the entry that raises the version on (R18). Integers
// are little-endian. A term's first entry is empty. Any other normal entry is
//
//	prefix | log time int64 | Unix milliseconds int64 | { command size uvarint | command }
//
// A configuration entry is a raftpb.ConfChange whose context is
//
//	prefix | consensuspb.Configuration
//
// The prefix is
//
//	format uint8 | cluster version uint32, in format 2 only
const (
	entryFormat1 = 1
	entryFormat2 = 2

	maxPrefixBytes      = 5
	entryTimesBytes     = 16
	maxEntryHeaderBytes = maxPrefixBytes + entryTimesBytes
)

// appendCommand adds command to the data of an unfinished entry, which is nil for the first command.
func appendCommand(data, command []byte) []byte {
	if addedBytes := protowire.SizeBytes(len(command)); data == nil {
		data = make([]byte, maxEntryHeaderBytes, maxEntryHeaderBytes+addedBytes)
	} else if len(data)+addedBytes > cap(data) {
		// append alone grows a large slice by a quarter, which allocates five times the final size.
		data = slices.Grow(data, cap(data)+addedBytes)
	}
	return protowire.AppendBytes(data, command)
}

// finishEntry writes the header for which appendCommand has left room, and returns the entry's data.
func finishEntry(data []byte, version protocol.ClusterVersion, logTime, unixMillis int64) []byte {
	binary.LittleEndian.PutUint64(data[maxPrefixBytes:], uint64(logTime))
	binary.LittleEndian.PutUint64(data[maxPrefixBytes+8:], uint64(unixMillis))
	prefix := appendPrefix(make([]byte, 0, maxPrefixBytes), version)
	data = data[maxPrefixBytes-len(prefix):]
	copy(data, prefix)
	return data
}

func appendPrefix(data []byte, version protocol.ClusterVersion) []byte {
	if version == protocol.ClusterVersion0 {
		return append(data, entryFormat1)
	}
	return binary.LittleEndian.AppendUint32(append(data, entryFormat2), uint32(version))
}

// consumePrefix returns the cluster version of an entry and the data after the prefix, which has at least minBytes.
func consumePrefix(data []byte, minBytes int) (version protocol.ClusterVersion, rest []byte, err error) {
	switch {
	case len(data) > 0 && data[0] != entryFormat1 && data[0] != entryFormat2:
		return 0, nil, fmt.Errorf("format version is %d, this release reads %d and %d",
			data[0], entryFormat1, entryFormat2)
	case len(data) > minBytes && data[0] == entryFormat1:
		return protocol.ClusterVersion0, data[1:], nil
	case len(data) >= maxPrefixBytes+minBytes:
		version = protocol.ClusterVersion(binary.LittleEndian.Uint32(data[1:]))
		return version, data[maxPrefixBytes:], VersionLimits{}.checkSupported(version)
	}
	return 0, nil, fmt.Errorf("header is truncated at %d bytes", len(data))
}

// decodeCommands fills in the version, times and commands of entry, unless data is empty. The commands share memory
// with data.
func decodeCommands(entry *Entry, data []byte) (err error) {
	if len(data) == 0 {
		return nil
	}
	if entry.ClusterVersion, data, err = consumePrefix(data, entryTimesBytes); err != nil {
		return fmt.Errorf("decode entry %d: %w", entry.Index, err)
	}
	entry.LogTime = int64(binary.LittleEndian.Uint64(data))
	entry.UnixMillis = int64(binary.LittleEndian.Uint64(data[8:]))
	for data = data[entryTimesBytes:]; len(data) > 0; {
		command, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return fmt.Errorf("decode entry %d: %w", entry.Index, protowire.ParseError(size))
		}
		entry.Commands, data = append(entry.Commands, command), data[size:]
	}
	return nil
}

func encodeConfiguration(configuration *consensuspb.Configuration) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(appendPrefix(nil, configuration.ClusterVersion), configuration)
}

func decodeConfigurationEntry(entry *raftpb.Entry) (*raftpb.ConfChange, *consensuspb.Configuration, error) {
	change, configuration := new(raftpb.ConfChange), new(consensuspb.Configuration)
	var content []byte
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		_, content, err = consumePrefix(change.Context, 0)
	}
	if err == nil {
		err = configuration.UnmarshalVT(content)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode configuration entry %d: %w", entry.GetIndex(), err)
	}
	configuration.Index = entry.GetIndex()
	return change, configuration, nil
}
