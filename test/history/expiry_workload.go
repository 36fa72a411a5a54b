package history

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
)

const (
	shortExpiryAge = 2 * time.Second
	longExpiryAge  = 4 * time.Second
	// unreachedExpiryAge is longer than a run, so that only a wrong clock makes a version due.
	unreachedExpiryAge = 12 * time.Hour

	// minUniqueBytes gives each version its own ETag.
	minUniqueBytes          = 16
	maxExpiringDistanceBits = 10
	tagToggleCount          = 20
)

// expiryRules has prefixes relative to Workload.Prefix.
var expiryRules = []ExpiryRule{
	{Prefix: "expiring/all/", CurrentAge: shortExpiryAge, NoncurrentAge: shortExpiryAge, RemovesMarkers: true},
	{Prefix: "expiring/current/", CurrentAge: longExpiryAge},
	{Prefix: "expiring/noncurrent/", NoncurrentAge: longExpiryAge},
	{Prefix: "expiring/tagged/", NeedsTag: true, CurrentAge: shortExpiryAge, NoncurrentAge: longExpiryAge},
	{Prefix: "expiring/later/", CurrentAge: unreachedExpiryAge, NoncurrentAge: unreachedExpiryAge},
}

// unmatchedExpiryPrefix sorts directly after the keys of a rule.
const unmatchedExpiryPrefix = "expiring/all0/"

// EnableExpiry sets lifecycle rules, and adds requests for their keys to the workload. It must precede RunWorker.
// After the workload, poll Recorder.CheckExpiry.
func (w *Workload) EnableExpiry(ctx context.Context, store ClientStore) error {
	change := Operation{Kind: KindConfigure, Key: w.Prefix}
	for _, rule := range expiryRules {
		rule.Prefix = w.Prefix + rule.Prefix
		change.Rules = append(change.Rules, rule)
	}
	change = w.Recorder.recordCall(store, change, func(*Operation) error { return store.setRules(ctx, change.Rules) })
	if change.Outcome != OutcomeOK {
		return fmt.Errorf("set the lifecycle rules: %v", change)
	}
	w.usesExpiry = true
	return nil
}

// CheckExpiry returns ErrNotExpired until the rules have removed all that they must under prefix. It records nothing.
func (r *Recorder) CheckExpiry(ctx context.Context, store Store, prefix string) error {
	versions, err := store.ListVersions(ctx, prefix+"expiring/")
	if err != nil {
		return err
	}
	if err := findUnexpiredVersion(r.GetOperations(), versions, longExpiryAge); err != nil {
		return err
	}
	if clientStore, canReadTags := store.(ClientStore); canReadTags {
		return r.checkStoredTags(ctx, clientStore, versions)
	}
	return nil
}

// checkStoredTags returns ErrNotExpired for a version whose stored tag makes it due. The history does not always prove
// a tag, and such a version could otherwise expire between the last read of the feed and the last listing.
func (r *Recorder) checkStoredTags(ctx context.Context, store ClientStore, versions []Version) error {
	all := collectConfigurations(r.GetOperations())
	for _, version := range versions {
		if rule := all.selectKey(version.Key).rule; rule == nil || !rule.NeedsTag || version.ETag == "" {
			continue
		}
		info, err := store.client.HeadVersion(ctx, store.bucket, version.Key, client.VersionID(version.ID))
		if err != nil {
			return fmt.Errorf("%w: read the tags of %+v: %w", ErrNotExpired, version, err)
		} else if len(info.GetTags()) > 0 {
			return fmt.Errorf("%w: %+v has the tag of its rule", ErrNotExpired, version)
		}
	}
	return nil
}

func (w worker) sendExpiryRequest(ctx context.Context) Operation {
	recorder, store := w.Recorder, w.store
	// The ages of the drawn keys are roughly log-uniform, so that some requests race with an expiry at any rate.
	lastIndex := w.expiringKeyCount.Load()
	distance := w.random.Uint64N(1 << (1 + w.random.IntN(maxExpiringDistanceBits)))
	write := w.newWrite(w.formatExpiringKey(lastIndex - distance%(lastIndex+1)))
	write.IsTagged = w.random.IntN(2) == 0
	switch percentile := w.random.IntN(100); {
	case percentile < 25:
		write.Key = w.formatExpiringKey(w.expiringKeyCount.Add(1))
		return recorder.Put(ctx, store, write, w.drawContent(minUniqueBytes))
	case percentile < 37:
		return recorder.Put(ctx, store, write, w.drawContent(minUniqueBytes))
	case percentile < 42:
		return recorder.Delete(ctx, store, write)
	case percentile < 50:
		return recorder.setTag(ctx, store, write)
	case percentile < 55:
		return w.toggleTag(ctx, lastIndex)
	case percentile < 75:
		return recorder.ListVersions(ctx, store, path.Dir(write.Key)+"/")
	default:
		return recorder.Get(ctx, store, write.Key, Range{})
	}
}

// toggleTag repeatedly tags and untags an old key, so that a scan finds it due and the expiry must then spare it.
func (w worker) toggleTag(ctx context.Context, lastIndex uint64) Operation {
	var key string
	for index := w.random.Uint64N(lastIndex + 1); !strings.Contains(key, "/tagged/"); index++ {
		key = w.formatExpiringKey(index)
	}
	for index := range tagToggleCount {
		write := w.newWrite(key)
		write.IsTagged = index%2 == 0
		if change := w.Recorder.setTag(ctx, w.store, write); change.Outcome != OutcomeOK {
			return change
		}
	}
	return w.Recorder.Get(ctx, w.store, key, Range{})
}

func (w worker) formatExpiringKey(index uint64) string {
	prefix, prefixCount := unmatchedExpiryPrefix, uint64(len(expiryRules)+1)
	if ruleIndex := int(index % prefixCount); ruleIndex < len(expiryRules) {
		prefix = expiryRules[ruleIndex].Prefix
	}
	return fmt.Sprintf("%s%s%d/%d", w.Prefix, prefix, index/prefixCount/coldKeysPerDirectory, index)
}
