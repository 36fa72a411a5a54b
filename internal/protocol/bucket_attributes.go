package protocol

// GetPublicPrefixes returns the prefixes of the keys that anyone may get. It accepts a nil b.
func (b *Bucket) GetPublicPrefixes() []string {
	if b.GetPublicAccessBlock().GetRestrictsPublicBuckets() {
		return nil
	}
	return b.GetPolicy().GetPublicPrefixes()
}
