package protocol

import (
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// A coordinator serves clients only under a volume lease, which a restore waits out after its fence (R17). Both
// durations are part of the protocol: no later release may hold a longer lease than an earlier one waits for.
const (
	// VolumeLeaseDuration counts from the start of the call that granted the lease.
	VolumeLeaseDuration = 30 * time.Second
	// VolumeLeaseWait allows for clocks whose rates differ by 10%.
	VolumeLeaseWait = VolumeLeaseDuration + VolumeLeaseDuration/10
)

var (
	// MethodGrantLease succeeds only on the volume that the request names, and only unless a restore has fenced it.
	MethodGrantLease = rpc.NewMethod[LeaseRequest, Empty](57, "GrantLease", rpc.Control, rpc.TrustedToVolume)
	// MethodGetLease lets a coordinator that reaches no volume share the lease of another.
	MethodGetLease = rpc.NewMethod[Empty, LeaseReport](157, "GetLease", rpc.Control, rpc.TrustedToCoordinator)
)
