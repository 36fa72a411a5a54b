package protocol

// Margin is the number of further shards that a chunk can lose and stay readable. It is negative if the chunk is
// unreadable.
type Margin int

// ComputeMargin returns the margin of a chunk that has intactCount readable shards.
func (l Layout) ComputeMargin(intactCount int) Margin {
	return Margin(intactCount - l.CountRequired())
}

// ComputeMarginWithout returns the margin of a chunk that lacks missingCount shards.
func (l Layout) ComputeMarginWithout(missingCount int) Margin {
	return l.ComputeMargin(l.CountShards() - missingCount)
}

// ComputeMargin returns the margin of the chunk if exactly the replicas that isIntact accepts are readable.
func (c *Chunk) ComputeMargin(isIntact func(*Replica) bool) Margin {
	intactCount := 0
	for _, replica := range c.Replicas {
		if isIntact(replica) {
			intactCount++
		}
	}
	return c.GetLayout().ComputeMargin(intactCount)
}

// IsReadable reports whether the intact shards suffice for a read.
func (m Margin) IsReadable() bool {
	return m >= 0
}

// IsCritical reports whether the chunk is unreadable, or would be after the loss of one more shard.
func (m Margin) IsCritical() bool {
	return m <= 0
}
