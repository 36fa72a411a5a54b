package protocol

// Layout describes how a chunk is stored: as shards on distinct volumes, of which any CountRequired give its bytes. A
// replica is a shard that alone suffices.
//
// The high 4 bits hold CountRequired - 1, and the low 4 bits CountRedundant - ToleratedVolumeLossCount. Every value
// therefore meets the fault bound, and the zero value is Replicated3.
type Layout uint8

const (
	// Replicated3 is ReplicaCount identical replicas.
	Replicated3 Layout = 0
	// PutLayout is the layout of every chunk that a client writes.
	PutLayout = Replicated3
	// LeastRedundantLayout tolerates no more missing shards than any other layout.
	LeastRedundantLayout = Replicated3

	// ReplicaCount is Replicated3.CountShards(), as a constant for tests and tools.
	ReplicaCount = 1 + ToleratedVolumeLossCount
	// MaxShardCount bounds CountShards for every layout in use.
	MaxShardCount = MaxDataFragmentCount + MaxParityFragmentCount
	// PutShardCount is PutLayout.CountShards(), for the arrays of code that handles no stripe or rarely does.
	PutShardCount = ReplicaCount
)

// CountRequired returns the number of intact shards that a read needs.
func (l Layout) CountRequired() int {
	return 1 + int(l>>4)
}

// CountRedundant returns the number of shards that a chunk can lose and stay readable.
func (l Layout) CountRedundant() int {
	return ToleratedVolumeLossCount + int(l&0xf)
}

// CountShards returns the number of shards of a chunk, which is also the number of its volumes.
func (l Layout) CountShards() int {
	return l.CountRequired() + l.CountRedundant()
}

// ComputeStorageFactor returns the number of stored bytes per byte of content.
func (l Layout) ComputeStorageFactor() float64 {
	return float64(l.CountShards()) / float64(l.CountRequired())
}

// GetLayout returns the layout of the chunk, whose Replicas are its shards.
func (c *Chunk) GetLayout() Layout {
	if c.GetStripe() == nil {
		return Replicated3
	}
	return GetStripeLayout(c.Stripe)
}

// GetLayout returns the layout of the chunk that is written.
func (*ChunkWrite) GetLayout() Layout {
	return PutLayout
}

// PerShard holds one value for each shard of Layout. It needs no allocation, assignment copies it, and it is comparable
// if T is.
type PerShard[T any] struct {
	values [MaxShardCount]T
	Layout Layout
}

// NewPerShard requires one of values for each shard of layout.
func NewPerShard[T any](layout Layout, values ...T) PerShard[T] {
	if len(values) != layout.CountShards() {
		panic("the number of values differs from the layout's number of shards")
	}
	result := PerShard[T]{Layout: layout}
	copy(result.values[:], values)
	return result
}

// List returns the values by shard index. The slice aliases p.
func (p *PerShard[T]) List() []T {
	return p.values[:p.Layout.CountShards()]
}
