package metadata

import (
	"slices"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
)

// ListKeysToPurge returns the first keys of a bucket from firstKey on that have a version or a delete marker, in any
// slot, as far as they fit in a protocol.PurgeBucket.
func (s *Store) ListKeysToPurge(bucket, firstKey string) ([]string, error) {
	return readStore(s, func(_ *database, r *reader) (keys []string, _ error) {
		for _, makePrefix := range []func(bucket, key string) schema.Key{schema.MakeObjectKey, schema.MakeVersionPrefix} {
			rowCount := 0
			for key := range r.ScanRange(makePrefix(bucket, firstKey), schema.MakePrefixEnd(makePrefix(bucket, ""))) {
				keys = append(keys, schema.ParseOwnerKey(key).Key)
				if rowCount++; rowCount == state.MaxPurgedKeyCount {
					break
				}
			}
		}
		keys = slices.Compact(slices.Sorted(slices.Values(keys)))
		return keys[:min(len(keys), state.MaxPurgedKeyCount)], nil
	})
}
