package metadata

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxChangedAccessKeyCount bounds the memory of accessKeyIndexCache.changedIDs while nobody queries the index.
const maxChangedAccessKeyCount = 10_000

// accessKeyIndexCache derives the index of the access keys from their rows, and then reads only the rows that change.
// Its zero value is ready for use.
type accessKeyIndexCache struct {
	// changeMutex is never held during a read, so that Apply does not wait for a query.
	changeMutex sync.Mutex
	// changedIDs holds the keys that may differ from index. It is nil if all of them may.
	changedIDs map[string]bool

	mutex sync.Mutex
	// index is immutable.
	index *protocol.AccessKeyIndex
}

// invalidate must be called after the writes of the keys with ids are visible, and before they are reported as applied.
func (c *accessKeyIndexCache) invalidate(ids []string) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	if c.changedIDs == nil || len(c.changedIDs)+len(ids) > maxChangedAccessKeyCount {
		c.changedIDs = nil
		return
	}
	for _, id := range ids {
		c.changedIDs[id] = true
	}
}

// swapChangedIDs replaces c.changedIDs, and returns its previous value.
func (c *accessKeyIndexCache) swapChangedIDs(next map[string]bool) (previous map[string]bool) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	previous, c.changedIDs = c.changedIDs, next
	return previous
}

// query returns the index, without entries if it has knownDigest. r must not have read yet, or it could miss a change.
func (c *accessKeyIndexCache) query(r *reader, knownDigest []byte) *protocol.QueryResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if changedIDs := c.swapChangedIDs(map[string]bool{}); changedIDs == nil {
		c.index = newAccessKeyIndex(r.scanAccessKeyDigests(), state.ListRevokedIDs(r))
	} else if len(changedIDs) > 0 {
		c.index = newAccessKeyIndex(r.updateAccessKeyDigests(c.index.Entries, changedIDs), state.ListRevokedIDs(r))
	}
	if r.err != nil {
		c.swapChangedIDs(nil)
		return nil
	}
	if bytes.Equal(knownDigest, c.index.Digest) {
		return &protocol.QueryResult{AccessKeyIndex: &protocol.AccessKeyIndex{Digest: c.index.Digest}}
	}
	return &protocol.QueryResult{AccessKeyIndex: c.index}
}

func newAccessKeyIndex(entries []*protocol.AccessKeyDigest, revokedIDs []string) *protocol.AccessKeyIndex {
	var digests []byte
	for _, entry := range entries {
		digests = append(digests, entry.Digest...)
	}
	for _, id := range revokedIDs {
		digests = append(digests, protocol.ComputeAccessKeyDigest([]byte(id))...)
	}
	return &protocol.AccessKeyIndex{
		Digest: protocol.ComputeAccessKeyDigest(digests), Entries: entries, RevokedIds: revokedIDs,
	}
}

func newAccessKeyDigest(id string, row []byte) *protocol.AccessKeyDigest {
	return &protocol.AccessKeyDigest{Id: id, Digest: protocol.ComputeAccessKeyDigest(row)}
}

func (r *reader) scanAccessKeyDigests() (entries []*protocol.AccessKeyDigest) {
	prefix := schema.NewKey(schema.TableAccessKey)
	for key, value := range schema.ScanPrefix(r, prefix) {
		entries = append(entries, newAccessKeyDigest(string(key[len(prefix):]), value))
	}
	return entries
}

// updateAccessKeyDigests returns a copy of previous in which the entries of changedIDs match their rows.
func (r *reader) updateAccessKeyDigests(
	previous []*protocol.AccessKeyDigest, changedIDs map[string]bool,
) []*protocol.AccessKeyDigest {
	entries := slices.DeleteFunc(slices.Clone(previous),
		func(entry *protocol.AccessKeyDigest) bool { return changedIDs[entry.Id] })
	for id := range changedIDs {
		if row := r.Get(schema.NewKey(schema.TableAccessKey).AddString(id)); row != nil {
			entries = append(entries, newAccessKeyDigest(id, row))
		}
	}
	slices.SortFunc(entries, func(left, right *protocol.AccessKeyDigest) int { return cmp.Compare(left.Id, right.Id) })
	return entries
}
