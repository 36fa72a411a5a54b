package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// Administrative methods. Only the leader serves them, and each may be repeated after an unknown outcome.
var (
	MethodGetStatus = rpc.NewMethod[Empty, ClusterStatus](64, "GetStatus", rpc.Control, rpc.TrustedToCoordinator)
	// MethodDrainVolume returns once the drain is logged. VolumeStatus.ReplicaCount shows its progress.
	MethodDrainVolume = rpc.NewMethod[DrainVolumeRequest, Volume](65, "DrainVolume", rpc.Control, rpc.TrustedToCoordinator)
	// MethodRemoveVolume accepts only a draining or lost volume that holds no replica.
	MethodRemoveVolume = rpc.NewMethod[RemoveVolumeRequest, Volume](
		66, "RemoveVolume", rpc.Control, rpc.TrustedToCoordinator)
	MethodSetRepairRate = rpc.NewMethod[SetRepairRateRequest, Empty](
		69, "SetRepairRate", rpc.Control, rpc.TrustedToCoordinator)
	// MethodPreviewMaintenance may scan all metadata before it replies, and changes nothing.
	MethodPreviewMaintenance = rpc.NewMethod[SetMaintenance, MaintenancePreview](
		90, "PreviewMaintenance", rpc.Control, rpc.TrustedToCoordinator)
	MethodSetMaintenance = rpc.NewMethod[SetMaintenance, Empty](
		91, "SetMaintenance", rpc.Control, rpc.TrustedToCoordinator)
	// MethodBeginMaintenance is MethodPreviewMaintenance and, if that passes, MethodSetMaintenance as one operation.
	MethodBeginMaintenance = rpc.NewMethod[BeginMaintenanceRequest, BeginMaintenanceResponse](
		150, "BeginMaintenance", rpc.Control, rpc.TrustedToCoordinator)
	// MethodAddCoordinator returns once the coordinator, which must be running, has caught up and votes.
	MethodAddCoordinator = rpc.NewMethod[CoordinatorRequest, Empty](
		70, "AddCoordinator", rpc.Control, rpc.TrustedToCoordinator)
	MethodRemoveCoordinator = rpc.NewMethod[CoordinatorRequest, Empty](
		71, "RemoveCoordinator", rpc.Control, rpc.TrustedToCoordinator)
	// MethodAddNonVoting needs cluster version 1. It returns once the coordinator has caught up.
	MethodAddNonVoting = rpc.NewMethod[CoordinatorRequest, Empty](
		87, "AddNonVoting", rpc.Control, rpc.TrustedToCoordinator)
	// MethodTransferLeadership selects the most up-to-date follower if the address is empty.
	MethodTransferLeadership = rpc.NewMethod[CoordinatorRequest, Empty](
		72, "TransferLeadership", rpc.Control, rpc.TrustedToCoordinator)
	// MethodRaiseClusterVersion returns once the cluster has at least the requested version (R18).
	MethodRaiseClusterVersion = rpc.NewMethod[RaiseClusterVersionRequest, Empty](
		74, "RaiseClusterVersion", rpc.Control, rpc.TrustedToCoordinator)
	MethodReportGateway = rpc.NewMethod[GatewayReport, GatewayReportResponse](
		140, "ReportGateway", rpc.Control, rpc.ClientToCoordinator)
	// MethodRecordBackup needs cluster version 1.
	MethodRecordBackup = rpc.NewMethod[RecordBackup, Empty](76, "RecordBackup", rpc.Control, rpc.TrustedToCoordinator)
)

// Administrative methods that every coordinator serves.
var (
	MethodGetActivity      = rpc.NewMethod[Empty, Activity](73, "GetActivity", rpc.Control, rpc.TrustedToCoordinator)
	MethodGetVersionReport = rpc.NewMethod[Empty, VersionReport](
		75, "GetVersionReport", rpc.Control, rpc.TrustedToCoordinator)
)
