package protocol

import "slices"

// RemovalAwaitsGraceText is part of the only refusal of MethodRemoveVolume that ends without an operator.
const RemovalAwaitsGraceText = "holds moved or deleted replicas whose deletion grace has not ended"

// CheckRetentionEnded returns an error if v may hold writes that the metadata lacks, which a removal would hide from
// their recovery (R7). volumes are all of the cluster's.
func (v *VolumeStatus) CheckRetentionEnded(volumes []*VolumeStatus) error {
	if v.isLiveAndUnreleased() || !v.IsLive && mayAwaitRelease(volumes) {
		return Errorf(Code_PRECONDITION_FAILED, "volume %q (ID %d) may hold the only replicas of writes that the "+
			"metadata lacks; remove it after 'zalstore retained release', while the other volumes are running",
			v.Volume.Name, v.Volume.VolumeId)
	}
	return nil
}

func (v *VolumeStatus) isUnreleased() bool {
	return v.IsRetaining || v.Volume.MarkState == MarkState_MARK_DISMISSED
}

func (v *VolumeStatus) isLiveAndUnreleased() bool {
	return v.IsLive && (v.isUnreleased() || v.IsAhead)
}

// mayAwaitRelease is false only if the live volumes show that no retention is in progress. A dead volume stays
// dismissed after the release, and a new one never retains, so neither shows whether the release has happened.
func mayAwaitRelease(volumes []*VolumeStatus) bool {
	needsProof := slices.ContainsFunc(volumes, (*VolumeStatus).isUnreleased)
	return slices.ContainsFunc(volumes, (*VolumeStatus).isLiveAndUnreleased) ||
		!slices.ContainsFunc(volumes, func(volume *VolumeStatus) bool {
			return volume.IsLive && (!needsProof || volume.Heartbeat.GetHasEndedRetention())
		})
}
