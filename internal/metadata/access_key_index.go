package metadata

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// accessKeyIndexCache derives the index of the access keys from their rows, once for each change. Its zero value is
// ready for use.
type accessKeyIndexCache struct {
	changeCount atomic.Uint64

	mutex sync.Mutex
	// index is immutable, and reflects at least indexedChangeCount changes.
	index              *protocol.AccessKeyIndex
	indexedChangeCount uint64
}

// invalidate must be called after a write of an access key is visible, and before it is reported as applied.
func (c *accessKeyIndexCache) invalidate() {
	c.changeCount.Add(1)
}

// query returns the index, without entries if it has knownDigest. r must not have read yet, or it could miss a change.
func (c *accessKeyIndexCache) query(r *reader, knownDigest []byte) *protocol.QueryResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if changeCount := c.changeCount.Load(); c.index == nil || c.indexedChangeCount != changeCount {
		index := r.buildAccessKeyIndex()
		if r.err != nil {
			return nil
		}
		c.index, c.indexedChangeCount = index, changeCount
	}
	if bytes.Equal(knownDigest, c.index.Digest) {
		return &protocol.QueryResult{AccessKeyIndex: &protocol.AccessKeyIndex{Digest: c.index.Digest}}
	}
	return &protocol.QueryResult{AccessKeyIndex: c.index}
}

func (r *reader) buildAccessKeyIndex() *protocol.AccessKeyIndex {
	index, prefix := &protocol.AccessKeyIndex{}, schema.NewKey(schema.TableAccessKey)
	var digests []byte
	for key, value := range schema.ScanPrefix(r, prefix) {
		digest := protocol.ComputeAccessKeyDigest(value)
		index.Entries = append(index.Entries, &protocol.AccessKeyDigest{Id: string(key[len(prefix):]), Digest: digest})
		digests = append(digests, digest...)
	}
	index.Digest = protocol.ComputeAccessKeyDigest(digests)
	return index
}
