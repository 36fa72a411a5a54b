package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// Methods of R20.
var (
	// MethodConfirmErasure is a linearizable read that every coordinator serves.
	MethodConfirmErasure = rpc.NewMethod[ConfirmErasureRequest, ConfirmErasureResponse](
		24, "ConfirmErasure", rpc.Control, rpc.VolumeToCoordinator)
	// MethodDismissVolumes is served by the leader. It has no effect unless one of the volumes is ahead.
	MethodDismissVolumes = rpc.NewMethod[DismissVolumesRequest, Empty](
		84, "DismissVolumes", rpc.Control, rpc.TrustedToCoordinator)
)

// RollbackVolumeCount is the number of volumes that must be ahead before the cluster concludes that it was rolled back.
// One volume alone could be wrong.
const RollbackVolumeCount = 2

// IsAhead reports whether the volume is in the cluster, and has seen changes that the metadata lacks (R20).
func (v *Volume) IsAhead() bool {
	return v.GetMarkState() == MarkState_MARK_AHEAD && v.State != VolumeState_VOLUME_REMOVED
}

// CanBecomeAhead reports whether the log has yet to record a mark of the volume that the metadata lacks. v may be nil.
func (v *Volume) CanBecomeAhead() bool {
	return (v.GetMarkState() == MarkState_MARK_CONTAINED || v.GetAwaitsMove()) &&
		v.GetState() != VolumeState_VOLUME_REMOVED
}

// IsBeyondMarkLimit reports whether the logged state rules out that the volume was given mark (R20).
func (v *Volume) IsBeyondMarkLimit(mark *Mark) bool {
	return v.GetMarkLimit() != 0 && mark.GetIndex() > v.MarkLimit
}
