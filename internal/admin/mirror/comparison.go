package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DifferenceKind says how the buckets differ at a key.
type DifferenceKind string

// The kinds of differences. All but OnlyInSource are conflicts: a resync would replace what only the destination has.
const (
	OnlyInSource      DifferenceKind = "only-in-source"
	OnlyInDestination DifferenceKind = "only-in-destination"
	OtherContent      DifferenceKind = "other-content"
	// OtherMetadata means that the destination's object has a header or a tag that the source's lacks.
	OtherMetadata DifferenceKind = "other-metadata"
	// Unreadable means that either object could not be read, although its store was available.
	Unreadable DifferenceKind = "unreadable"
)

// Difference is a key at which the buckets differ. Its JSON form is a line of 'zalstore mirror --json'.
type Difference struct {
	Kind DifferenceKind `json:"difference"`
	Key  string         `json:"key"`
}

// Comparison is the result of Compare.
type Comparison struct {
	MissingCount  int  `json:"missing_count"`
	ConflictCount int  `json:"conflict_count"`
	KeepsVersions bool `json:"keeps_versions"`
}

// Compare calls config.OnDifference for each key that a resync would create, and for each conflict. It changes neither
// bucket, and needs neither a feed nor the state file.
func Compare(ctx context.Context, config Config) (Comparison, error) {
	config.IsOnce = true
	keepsVersions, err := config.Destination.KeepsVersions(ctx)
	if err != nil {
		return Comparison{}, fmt.Errorf("destination: %w", err)
	}
	result, err := (&mirror{Config: config, transfers: newTransferLimits()}).compareBuckets(ctx, true)
	result.KeepsVersions = keepsVersions
	return result, err
}

// compareBuckets only reads. It reports each conflict and, with includesMissing, each key that the destination lacks.
func (m *mirror) compareBuckets(ctx context.Context, includesMissing bool) (result Comparison, _ error) {
	var mutex sync.Mutex
	report := func(count *int, difference Difference) {
		mutex.Lock()
		defer mutex.Unlock()
		*count++
		m.OnDifference(difference)
	}
	sources := &lister{}
	if includesMissing {
		sources = newLister(m.readSourcePage, "")
	}
	copies := newLister(m.Destination.List, "")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(m.Concurrency + 1)
	group.Go(func() error {
		return m.repeatRead(ctx, "listing the buckets failed", func(ctx context.Context) error {
			for {
				switch source, existing, err := popNextKey(ctx, sources, copies); {
				case err != nil || ctx.Err() != nil || source == nil && existing == nil:
					return errors.Join(err, ctx.Err())
				case existing == nil:
					report(&result.MissingCount, Difference{OnlyInSource, source.Key})
				default:
					group.Go(func() error {
						kind, err := m.findConflict(ctx, *existing)
						if err == nil && kind != "" {
							report(&result.ConflictCount, Difference{kind, existing.Key})
						}
						return err
					})
				}
			}
		})
	})
	err := group.Wait()
	return result, err
}

// findConflict returns "" if a visit of existing.Key would destroy nothing that the source lacks. It waits through
// outages.
func (m *mirror) findConflict(ctx context.Context, existing client.ObjectInfo) (kind DifferenceKind, _ error) {
	timeoutCount := 0
	err := m.repeatRead(ctx, "comparing a key failed", func(ctx context.Context) (err error) {
		release := m.transfers.acquire(ctx, existing.Size)
		for ; release == nil; release = m.transfers.acquire(ctx, existing.Size) {
			if !async.Sleep(ctx, transferRetryDelay) {
				return ctx.Err()
			}
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watchdog := newWatchdog(timeoutCount)
		watchdog.start(cancel)
		kind, err = m.compareObjects(ctx, existing.Key, watchdog)
		release(watchdog.stop(), err == nil)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			timeoutCount++
		case errors.Is(err, client.ErrUnreadable) || !isOutage(err) && !isFatal(err):
			m.Logger.Warn("a key could not be compared", "key", existing.Key, "error", err)
			kind = Unreadable
			return nil
		}
		return fmt.Errorf("compare %q: %w", existing.Key, err)
	})
	return kind, err
}

// compareObjects ignores ETags and checksums, which can differ for equal content.
func (m *mirror) compareObjects(ctx context.Context, key string, watchdog *stallWatchdog) (DifferenceKind, error) {
	source, err := m.openSource(ctx, key, nil)
	watchdog.recordProgress()
	switch {
	case err != nil || source == nil && m.SkipsDeletes:
		return "", err
	case source == nil:
		return OnlyInDestination, nil
	}
	defer source.Close()
	existing, err := m.Destination.Head(ctx, key)
	switch {
	case errors.Is(err, client.ErrKeyNotFound):
		return "", nil
	case err != nil:
		return "", fmt.Errorf("read the destination: %w", err)
	case existing.Size != source.Size:
		return OtherContent, nil
	}
	if isEqual, err := m.hasEqualContent(ctx, source, watchdog); !isEqual {
		return OtherContent, err
	}
	if !containsAll(source.GetTags(), existing.GetTags()) ||
		!containsAll(m.Destination.PredictCopy(source.ObjectInfo).Headers, omitTags(existing.Headers)) {
		return OtherMetadata, nil
	}
	return "", nil
}

func containsAll(superset, subset map[string]string) bool {
	for name, expected := range subset {
		if actual, isPresent := superset[name]; !isPresent || actual != expected {
			return false
		}
	}
	return true
}

// omitTags returns a copy of headers without the encoded tags.
func omitTags(headers map[string]string) map[string]string {
	headers = maps.Clone(headers)
	delete(headers, protocol.TagsHeader)
	return headers
}
