// Package consensuspb holds the messages and methods of package consensus and its witnesses.
package consensuspb

import (
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// Methods that every coordinator serves, also while it is starting.
var (
	MethodRaft         = rpc.NewMethod[RaftMessage, Empty](96, "Raft", rpc.Control, rpc.TrustedToCoordinator)
	MethodReport       = rpc.NewMethod[ReportRequest, Report](97, "Report", rpc.Control, rpc.TrustedToCoordinator)
	MethodFetchEntries = rpc.NewMethod[FetchEntriesRequest, FetchEntriesResponse](
		98, "FetchEntries", rpc.Bulk, rpc.TrustedToCoordinator)
	MethodOpenCheckpoint = rpc.NewMethod[OpenCheckpointRequest, Checkpoint](
		99, "OpenCheckpoint", rpc.Bulk, rpc.TrustedToCoordinator)
	MethodReadCheckpoint = rpc.NewMethod[ReadCheckpointRequest, ReadCheckpointResponse](
		100, "ReadCheckpoint", rpc.Bulk, rpc.TrustedToCoordinator)
	MethodReadIndex      = rpc.NewMethod[ReadIndexRequest, Empty](108, "ReadIndex", rpc.Control, rpc.TrustedToCoordinator)
	MethodReadIndexReply = rpc.NewMethod[ReadIndexReply, Empty](
		109, "ReadIndexReply", rpc.Control, rpc.TrustedToCoordinator)
	MethodDiagnose = rpc.NewMethod[Empty, Diagnosis](110, "Diagnose", rpc.Control, rpc.TrustedToCoordinator)
	// MethodGetMemberState returns the member's share of a round that a gateway or client runs (R8).
	MethodGetMemberState = rpc.NewMethod[Empty, MemberState](120, "GetMemberState", rpc.Control, rpc.ClientToCoordinator)
	// MethodReadWitnesses reads the witnesses for a round that ends without the leader (R8).
	MethodReadWitnesses = rpc.NewMethod[Empty, WitnessedPosition](
		121, "ReadWitnesses", rpc.Control, rpc.ClientToCoordinator)
	// MethodWaive replaces the member's waiver, which it keeps in memory for WaiverDuration.
	MethodWaive = rpc.NewMethod[Waiver, Empty](111, "Waive", rpc.Control, rpc.TrustedToCoordinator)
	// MethodWriteWitnesses writes to the witnesses for the caller.
	MethodWriteWitnesses = rpc.NewMethod[WitnessWrite, WitnessWriteResult](
		114, "WriteWitnesses", rpc.Control, rpc.TrustedToCoordinator)
)

// WaiverDuration is how long a waiver holds unless it is sent again.
const WaiverDuration = 10 * time.Second

// Methods that every volume serves. Both reply with the durable register.
var (
	// MethodEnrollWitness creates a register unless the witness has one of the same cluster.
	MethodEnrollWitness = rpc.NewMethod[EnrollWitnessRequest, WitnessRegister](
		112, "EnrollWitness", rpc.Control, rpc.TrustedToVolume)
	// MethodUpdateWitness stores the request's term and the higher position, unless the request has another register
	// ID or a lower term. A request with term 0 therefore only reads.
	MethodUpdateWitness = rpc.NewMethod[WitnessRegister, WitnessRegister](
		113, "UpdateWitness", rpc.Control, rpc.TrustedToVolume)
)
