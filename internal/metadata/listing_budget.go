package metadata

const (
	// maxPageKeyCount is the number of keys, deleted ones included, after which a page ends: a few milliseconds' work.
	// It exceeds maxSkippedEntries, so such a page also has its range compacted.
	maxPageKeyCount = 2 * maxSkippedEntries
)

// keyBudget pauses an iterator at a deleted key once it has visited remainingCount keys. Pebble limits a seek only by
// key, but reads that limit again before each one.
type keyBudget struct {
	remainingCount int
	limit          [1]byte
	// lastKey is the key at which the iterator has paused.
	lastKey []byte
}

// getLimit returns the limit for one positioning of the iterator, which visits at least one key.
func (b *keyBudget) getLimit() []byte {
	b.limit[0] = 0xff
	return b.limit[:]
}

// visitKey is a pebble.IterOptions.SkipPoint that skips nothing.
func (b *keyBudget) visitKey(key []byte) bool {
	if b.remainingCount--; b.remainingCount <= 0 {
		b.limit[0], b.lastKey = 0, append(b.lastKey[:0], key...)
	}
	return false
}
