package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// MethodIdentifyDisk returns the only volume at the caller's address on which the metadata lists one of the caller's
// replicas. The response has no volume if there is no such one.
var MethodIdentifyDisk = rpc.NewMethod[IdentifyDiskRequest, RegisterResponse](
	17, "IdentifyDisk", rpc.Control, rpc.VolumeToCoordinator)
