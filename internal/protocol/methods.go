package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// Method IDs are part of the wire format: 1 to 31 are coordinator methods, 32 to 63 volume methods, 64 to 95
// administrative methods, and 96 to 127 belong to package consensus. IDs 39, 67 and 68 are retired.

// Methods that every coordinator serves. All but MethodGetView and MethodHeartbeat are linearizable (R8), and report
// a missing bucket, key or upload as an error.
var (
	MethodGetView   = rpc.NewMethod[ViewRequest, View](1, "GetView", rpc.Control, rpc.AnyToCoordinator)
	MethodLookup    = rpc.NewMethod[LookupRequest, LookupResponse](2, "Lookup", rpc.Control, rpc.ClientToCoordinator)
	MethodQuery     = rpc.NewMethod[Query, QueryResult](3, "Query", rpc.Bulk, rpc.ClientToCoordinator)
	MethodHeartbeat = rpc.NewMethod[Heartbeat, HeartbeatResponse](4, "Heartbeat", rpc.Control, rpc.VolumeToCoordinator)
	MethodResolve   = rpc.NewMethod[ResolveRequest, ResolveResponse](5, "Resolve", rpc.Control, rpc.VolumeToCoordinator)

	MethodListInventory = rpc.NewMethod[ListInventoryRequest, Inventory](
		8, "ListInventory", rpc.Bulk, rpc.TrustedToCoordinator)
	MethodGetInventory = rpc.NewMethod[GetInventoryRequest, Inventory](
		9, "GetInventory", rpc.Bulk, rpc.TrustedToCoordinator)
	// MethodCheckLiveVolumes fails unless MinLiveVolumeCount volumes answer a new call of the coordinator.
	MethodCheckLiveVolumes = rpc.NewMethod[Empty, Empty](145, "CheckLiveVolumes", rpc.Control, rpc.TrustedToCoordinator)
)

// Methods that only the leader serves. An applied command is reported as an Outcome, whatever its code; an error
// means that the leader has no outcome to report.
var (
	MethodBegin     = rpc.NewMethod[BeginRequest, BeginResponse](10, "Begin", rpc.Control, rpc.ClientToCoordinator)
	MethodCommit    = rpc.NewMethod[Commit, Outcome](11, "Commit", rpc.Control, rpc.ClientToCoordinator)
	MethodAbort     = rpc.NewMethod[Abort, Empty](12, "Abort", rpc.Control, rpc.ClientToCoordinator)
	MethodKeepalive = rpc.NewMethod[KeepaliveRequest, Empty](13, "Keepalive", rpc.Keepalive, rpc.ClientToCoordinator)
	MethodMutate    = rpc.NewMethod[Mutation, Outcome](14, "Mutate", rpc.Control, rpc.ClientToCoordinator)
	MethodRegister  = rpc.NewMethod[RegisterVolume, RegisterResponse](15, "Register", rpc.Control, rpc.VolumeToCoordinator)
	// MethodReportDamage is called by a client whose read missed or failed verification, and by the scrubber.
	MethodReportDamage = rpc.NewMethod[MarkDamaged, Empty](16, "ReportDamage", rpc.Control, rpc.AnyToCoordinator)

	MethodTakePosition = rpc.NewMethod[PositionRequest, QueueTicket](
		26, "TakePosition", rpc.Control, rpc.ClientToCoordinator)
	MethodMutateAtPosition = rpc.NewMethod[PositionedMutation, Outcome](
		27, "MutateAtPosition", rpc.Control, rpc.ClientToCoordinator)
	// MethodBeginAtVersion1 is MethodBegin for a write with a field that the first release would ignore (R18).
	MethodBeginAtVersion1 = rpc.NewMethod[BeginRequest, BeginResponse](
		28, "BeginAtVersion1", rpc.Control, rpc.ClientToCoordinator)
)

// Methods that a volume serves.
var (
	MethodStage     = rpc.NewMethod[StageRequest, Vote](32, "Stage", rpc.Bulk, rpc.ClientToVolume)
	MethodRead      = rpc.NewMethod[ReadRequest, ReadResponse](33, "Read", rpc.Bulk, rpc.AnyToVolume)
	MethodPollVotes = rpc.NewMethod[PollVotesRequest, PollVotesResponse](
		34, "PollVotes", rpc.Control, rpc.AnyToVolume)
	MethodApplyDecisions = rpc.NewMethod[DecisionsRequest, Empty](35, "ApplyDecisions", rpc.Control, rpc.TrustedToVolume)
	MethodDeleteReplicas = rpc.NewMethod[DeleteReplicasRequest, Empty](
		36, "DeleteReplicas", rpc.Control, rpc.TrustedToVolume)
	MethodCopy          = rpc.NewMethod[CopyRequest, Vote](37, "Copy", rpc.Control, rpc.TrustedToVolume)
	MethodCheckReplicas = rpc.NewMethod[CheckReplicasRequest, CheckReplicasResponse](
		38, "CheckReplicas", rpc.Control, rpc.TrustedToVolume)
	MethodEndRetention = rpc.NewMethod[EndRetentionRequest, Empty](40, "EndRetention", rpc.Control, rpc.TrustedToVolume)
	MethodListReplicas = rpc.NewMethod[ListReplicasRequest, ListReplicasResponse](
		42, "ListReplicas", rpc.Control, rpc.TrustedToVolume)
	MethodReadOwners = rpc.NewMethod[ReadOwnersRequest, ReadOwnersResponse](
		43, "ReadOwners", rpc.Control, rpc.TrustedToVolume)
	// MethodSyncMark returns once the request's mark is durable (R20). It needs cluster version 2.
	MethodSyncMark     = rpc.NewMethod[DecisionsRequest, Empty](47, "SyncMark", rpc.Control, rpc.TrustedToVolume)
	MethodExtendCopies = rpc.NewMethod[ExtendCopiesRequest, ExtendCopiesResponse](
		48, "ExtendCopies", rpc.Control, rpc.TrustedToVolume)
)
