package protocol

import (
	fmt "fmt"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/rpc"
)

// MethodVerifyStripe is served by a volume. It needs cluster version 3.
var MethodVerifyStripe = rpc.NewMethod[VerifyStripeRequest, StripeVerification](
	49, "VerifyStripe", rpc.Control, rpc.TrustedToVolume)

// MethodEncodeFragment is served by a volume. It needs cluster version 3.
var MethodEncodeFragment = rpc.NewMethod[EncodeFragmentRequest, EncodeFragmentResponse](
	237, "EncodeFragment", rpc.Bulk, rpc.VolumeToVolume)

// The limits of stripes.
const (
	MinDataFragmentCount   = 3
	MaxDataFragmentCount   = 8
	MinParityFragmentCount = ToleratedVolumeLossCount
	MaxParityFragmentCount = 4
	// MinStripedChunkBytes is the size below which an object stays replicated, because the padding of its fragments
	// would take much of the saving. It does not apply to the chunks of a larger object.
	MinStripedChunkBytes = 64 << 10
)

// Shape is a message that has the numbers of data and parity fragments of a stripe.
type Shape interface {
	GetDataCount() uint32
	GetParityCount() uint32
}

// ValidateShape returns a Code_INVALID_ARGUMENT error unless shape is within the limits of stripes.
func ValidateShape(shape Shape) error {
	dataCount, parityCount := shape.GetDataCount(), shape.GetParityCount()
	if dataCount < MinDataFragmentCount || dataCount > MaxDataFragmentCount ||
		parityCount < MinParityFragmentCount || parityCount > MaxParityFragmentCount {
		return Errorf(Code_INVALID_ARGUMENT, "stripe has %d data and %d parity fragments, expected %d to %d and %d to %d",
			dataCount, parityCount, MinDataFragmentCount, MaxDataFragmentCount, MinParityFragmentCount, MaxParityFragmentCount)
	}
	return nil
}

// NewStripeLayout requires counts within the limits of stripes.
func NewStripeLayout(dataCount, parityCount int) Layout {
	return Layout((dataCount-1)<<4 | (parityCount - ToleratedVolumeLossCount))
}

// GetStripeLayout requires a shape that passes ValidateShape.
func GetStripeLayout(shape Shape) Layout {
	return NewStripeLayout(int(shape.GetDataCount()), int(shape.GetParityCount()))
}

// IsStripe reports whether the shards are fragments, and not replicas.
func (l Layout) IsStripe() bool {
	return l.CountRequired() > 1
}

// String returns a text such as "8+3" or "3 replicas".
func (l Layout) String() string {
	if l.IsStripe() {
		return fmt.Sprintf("%d+%d", l.CountRequired(), l.CountRedundant())
	}
	return fmt.Sprintf("%d replicas", l.CountShards())
}

// EstimateShardBytes returns the size of each shard of a chunk of chunkBytes, without padding and checksums.
func (l Layout) EstimateShardBytes(chunkBytes uint32) uint32 {
	dataCount := uint32(l.CountRequired())
	return (chunkBytes + dataCount - 1) / dataCount
}

// EstimateShardBytes returns the size of each replica or fragment of the chunk, without padding and checksums.
func (c *Chunk) EstimateShardBytes() uint32 {
	return c.GetLayout().EstimateShardBytes(c.Size)
}

// ComputeReleaseCost returns the work of freeing a chunk with nameCount replicas, fragments and former replicas, as a
// multiple of that of a replicated chunk.
func ComputeReleaseCost(nameCount int) int {
	return max((nameCount+PutShardCount-1)/PutShardCount, 1)
}

// ComputeReleaseCost is the function of that name for c, which may be nil.
func (c *Chunk) ComputeReleaseCost() int {
	return ComputeReleaseCost(len(c.GetReplicas()) + len(c.GetStripe().GetFormerReplicas()))
}

// NewFragmentOwner returns the owner in the footer of the fragment at index of c, which has a stripe.
func (c *Chunk) NewFragmentOwner(owner *Owner, index int) *Owner {
	keyID, _ := chunkcipher.Header(c.Encryption).ParseKeyID() // It is zero for plaintext.
	result := owner.CloneVT()
	result.Fragment = &Fragment{
		WriteTransactionId: c.Stripe.WriteTransactionId, ChunkSize: c.Size, ChunkChecksum: c.Checksum,
		DataCount: c.Stripe.DataCount, ParityCount: c.Stripe.ParityCount, Index: uint32(index),
		RootKeyHash: uint64(keyID.RootKeyHash),
	}
	return result
}

// CountChunks returns the number of stripes.
func (c *StripeCounts) CountChunks() (count uint64) {
	for _, shape := range c.GetShapes() {
		count += shape.ChunkCount
	}
	return count
}

// CountUnseparable returns the number of stripes that no placement on several failure domains lets survive the loss of
// one. With a single domain, the separation limit is the number of fragments.
func (c *StripeCounts) CountUnseparable() (count uint64) {
	for _, shape := range c.GetShapes() {
		if shape.SeparationLimit > shape.ParityCount && shape.SeparationLimit < shape.DataCount+shape.ParityCount {
			count += shape.ChunkCount
		}
	}
	return count
}

// SumChunkBytes returns the size of the content of all stripes.
func (c *StripeCounts) SumChunkBytes() (totalBytes uint64) {
	for _, shape := range c.GetShapes() {
		totalBytes += shape.ChunkBytes
	}
	return totalBytes
}

// GetFormerReplicaBytes returns the disk space of the former replicas.
func (c *StripeCounts) GetFormerReplicaBytes() uint64 {
	return c.GetFormerChunkBytes() * ReplicaCount
}

// CountFragments returns the number of fragments of all stripes.
func (c *StripeCounts) CountFragments() (count uint64) {
	for _, shape := range c.GetShapes() {
		count += shape.ChunkCount * uint64(shape.DataCount+shape.ParityCount)
	}
	return count
}

// ListLayouts returns PutLayout and the layout of each shape that has a stripe.
func (c *StripeCounts) ListLayouts() []Layout {
	layouts := []Layout{PutLayout}
	for _, shape := range c.GetShapes() {
		layouts = append(layouts, GetStripeLayout(shape))
	}
	return layouts
}

// CountRequiredVolumes returns the number of shards of the widest chunk.
func (c *StripeCounts) CountRequiredVolumes() (count int) {
	for _, layout := range c.ListLayouts() {
		count = max(count, layout.CountShards())
	}
	return count
}
