package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/rpc"
)

// Methods that a volume serves from its start on, even without a registration.
var (
	// MethodRecordMembership durably replaces the volume's Membership, unless that is of a later term. A request
	// without applied members only adds its volumes.
	MethodRecordMembership = rpc.NewMethod[Membership, Empty](60, "RecordMembership", rpc.Control, rpc.TrustedToVolume)
	MethodGetMembership    = rpc.NewMethod[GetMembershipRequest, MembershipReport](
		61, "GetMembership", rpc.Control, rpc.AnyToVolume)
)

// MethodProbeAddress makes a coordinator call MethodGetMembership. The result has only the fields of the process.
var MethodProbeAddress = rpc.NewMethod[ProbeAddressRequest, MembershipReport](
	163, "ProbeAddress", rpc.Control, rpc.TrustedToCoordinator)

// HashDiskID identifies a disk to callers that must not learn diskID, with which they could register in its name. The
// result is never 0.
func HashDiskID(diskID []byte) uint64 {
	return xxh3.Hash(diskID) | 1
}

// HashProcessID is HashDiskID for the ID with which a caller could send heartbeats in a volume's name.
func HashProcessID(processID uint64) uint64 {
	return HashDiskID(binary.LittleEndian.AppendUint64(nil, processID))
}
