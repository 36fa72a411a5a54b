package metadata

import (
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/metadata/state"
)

// bucketSettingsMap is safe for concurrent use. The cost of a change does not depend on the number of buckets.
type bucketSettingsMap struct {
	// byName maps a bucket name to its state.BucketSettings, unless that is the zero value.
	byName sync.Map
}

func (m *bucketSettingsMap) update(changed map[string]state.BucketSettings) {
	for name, settings := range changed {
		if settings == (state.BucketSettings{}) {
			m.byName.Delete(name)
		} else {
			m.byName.Store(name, settings)
		}
	}
}

// HasVersioning reports whether versioning of the bucket is enabled or suspended.
func (s *Store) HasVersioning(bucketName string) bool {
	settings, exists := s.current.Load().summary.bucketSettings.byName.Load(bucketName)
	return exists && settings.(state.BucketSettings).HasVersioning
}

// ListLifecycleRevisions returns the revision of each bucket that has lifecycle rules, by bucket name. It reflects at
// least the changes up to an earlier result of GetLifecycleRevision, and reads no row.
func (s *Store) ListLifecycleRevisions() map[string]uint64 {
	revisions := map[string]uint64{}
	for name, settings := range s.current.Load().summary.bucketSettings.byName.Range {
		if revision := settings.(state.BucketSettings).LifecycleRevision; revision != 0 {
			revisions[name.(string)] = revision
		}
	}
	return revisions
}

// ListSuspendedRemovals returns the sorted names of the buckets with protocol.BucketLock.IsSuspended. It reads no row.
func (s *Store) ListSuspendedRemovals() (bucketNames []string) {
	for name, settings := range s.current.Load().summary.bucketSettings.byName.Range {
		if settings.(state.BucketSettings).HasSuspendedRemovals {
			bucketNames = append(bucketNames, name.(string))
		}
	}
	slices.Sort(bucketNames)
	return bucketNames
}
