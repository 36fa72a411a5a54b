package placement

import "github.com/zalvora/zalstore/internal/protocol"

// IsReplacedBy reports whether successor was an empty disk that took the address of v, and has registered there more
// recently. That is how an operator declares a disk dead. A disk that only shares the address proves nothing.
func IsReplacedBy(v, successor *protocol.Volume, isSuccessorLive bool) bool {
	// A registration makes every other volume at its address lost, so an active one was the last to register.
	hasAddress := isSuccessorLive ||
		successor.State == protocol.VolumeState_VOLUME_ACTIVE && v.State != protocol.VolumeState_VOLUME_ACTIVE
	return successor.Address == v.Address && successor.VolumeId > v.VolumeId && !successor.IsRelocated && hasAddress
}
