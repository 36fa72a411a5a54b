package transition

const (
	// windowBytes bounds the weights of the conversions in progress. It is half of the memory that a volume has for
	// copies.
	windowBytes    = 64 << 20
	minWeightBytes = windowBytes / 256
	// fullWindowVolumeCount volumes use the whole window. Fewer use a proportional share, because each takes part in
	// more of the conversions, and clients' requests queue behind those on its disk (journal/stripe-speed.md).
	fullWindowVolumeCount = 96
	minWindowVolumeCount  = 12
)

// computeWeight returns the share of windowBytes that a conversion of chunkBytes holds. Any two conversions fit.
func computeWeight(chunkBytes uint32, volumeCount int) int64 {
	sharingCount := int64(min(max(volumeCount, minWindowVolumeCount), fullWindowVolumeCount))
	return min(max(int64(chunkBytes), minWeightBytes)*fullWindowVolumeCount/sharingCount, windowBytes/2)
}
