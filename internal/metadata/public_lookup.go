package metadata

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

var errNotPublic = protocol.Errorf(protocol.Code_NOT_PUBLIC, "no bucket policy makes the key public")

// publicPrefixCache holds the public prefixes of existing buckets. Each change of a bucket row replaces its map. While
// one map is current, every object row that can be read belongs to a state with the prefixes in that map.
type publicPrefixCache struct {
	// byBucket maps a name to a prefixSet. It is nil while a bucket row is being committed.
	byBucket atomic.Pointer[sync.Map]
}

// disable must precede the commit of a bucket row.
func (c *publicPrefixCache) disable() {
	c.byBucket.Store(nil)
}

// reset must follow that commit, and its changes to the row cache.
func (c *publicPrefixCache) reset() {
	c.byBucket.Store(&sync.Map{})
}

// prefixSet is sorted, and none of its elements starts with another. Only a key's predecessor can then be its prefix.
type prefixSet []string

func newPrefixSet(prefixes []string) (set prefixSet) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set) == 0 || !strings.HasPrefix(prefix, set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

func (s prefixSet) matchesKey(key string) bool {
	index, isEqual := slices.BinarySearch(s, key)
	return isEqual || index > 0 && strings.HasPrefix(key, s[index-1])
}

// lookUpPublicObject evaluates the policy and reads the object at one applied index, so it never returns a version that
// was not public at some moment.
func (s *Store) lookUpPublicObject(
	request *protocol.LookupRequest, source lookupSource,
) (*protocol.LookupResponse, error) {
	if !schema.IsKeyComponent(request.Bucket) || request.VersionId != "" {
		return nil, errNotPublic
	}
	probed := s.current.Load()
	cached := probed.publicPrefixes.byBucket.Load()
	if cached == nil {
		cached = &sync.Map{}
	} else if prefixes, isKnown := cached.Load(request.Bucket); isKnown {
		if !prefixes.(prefixSet).matchesKey(request.Key) {
			return nil, errNotPublic
		}
		response := s.lookUpObjectRow(request, source)
		if response != nil && s.current.Load() == probed && probed.publicPrefixes.byBucket.Load() == cached {
			response.IsPublic = true
			return response, nil
		}
	}
	if source == cacheOnly {
		return nil, nil
	}
	return readStore(s, func(d *database, r *reader) (*protocol.LookupResponse, error) {
		b := schema.GetBucket(r, request.Bucket)
		prefixes := newPrefixSet(b.GetDescription().GetPublicPrefixes())
		if b != nil && r.err == nil && d == probed {
			// If the row is newer than cached, that map has already been replaced.
			cached.Store(b.Description.Name, prefixes)
		}
		if !prefixes.matchesKey(request.Key) {
			return nil, errNotPublic
		}
		response, err := r.lookUpObject(request)
		if response != nil {
			response.IsPublic = true
		}
		return response, err
	})
}
