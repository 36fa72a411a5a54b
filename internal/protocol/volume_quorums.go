package protocol

// These numbers of volumes do not depend on the Layout of any chunk.
const (
	// ToleratedVolumeLossCount is the fault bound: the loss of this many volumes loses no acknowledged write.
	ToleratedVolumeLossCount = 2
	// VolumeQuorumSize is the smallest number of volumes that includes one which is not lost.
	VolumeQuorumSize = ToleratedVolumeLossCount + 1
	// MinLiveVolumeCount is the number of live volumes without which a delete, or any other change of an object that
	// stages no chunk, is refused.
	MinLiveVolumeCount = VolumeQuorumSize
)
