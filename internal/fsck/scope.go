package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/zalvora/zalstore/internal/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Scope selects a part of a check, so that several machines can share one. The zero value selects the whole cluster.
type Scope struct {
	// Prefixes selects the keys whose replicas are checked.
	Prefixes []Prefix
	// FailureDomains selects the volumes that are searched for orphans.
	FailureDomains []string
}

// Prefix selects the keys of Bucket that start with KeyPrefix.
type Prefix struct {
	Bucket    string
	KeyPrefix string
}

func (s Scope) isWholeCluster() bool {
	return len(s.Prefixes) == 0 && len(s.FailureDomains) == 0
}

// selectPrefixes rejects an unknown bucket, so that a misspelled name does not pass as a clean check.
func (s Scope) selectPrefixes(ctx context.Context, admin *operator.Client) ([]Prefix, error) {
	listing, err := callCoordinator(ctx, admin, protocol.MethodQuery,
		&protocol.Query{Operation: &protocol.Query_ListBuckets{ListBuckets: &protocol.ListBuckets{}}})
	if err != nil {
		return nil, err
	}
	var buckets []Prefix
	for _, bucket := range listing.Buckets {
		buckets = append(buckets, Prefix{Bucket: bucket.Name})
	}
	if s.isWholeCluster() {
		return buckets, nil
	}
	for _, prefix := range s.Prefixes {
		if !slices.Contains(buckets, Prefix{Bucket: prefix.Bucket}) {
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket %q does not exist", prefix.Bucket)
		}
	}
	return s.Prefixes, nil
}

// selectVolumes rejects a failure domain without volumes.
func (s Scope) selectVolumes(ctx context.Context, set *volumeSet) ([]*volumeHandle, error) {
	volumes, err := set.listVolumes(ctx)
	if err != nil || s.isWholeCluster() {
		return volumes, err
	}
	for _, domain := range s.FailureDomains {
		if !slices.ContainsFunc(volumes, func(volume *volumeHandle) bool { return volume.FailureDomain == domain }) {
			return nil, fmt.Errorf("failure domain %q has no volumes", domain)
		}
	}
	return slices.DeleteFunc(volumes, func(volume *volumeHandle) bool { return !slices.Contains(s.FailureDomains, volume.FailureDomain) }), nil
}
