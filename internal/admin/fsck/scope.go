package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

// Scope selects a part of a check, so that several machines can share one. The zero value selects the whole cluster.
type Scope struct {
	// Prefixes selects the keys whose replicas are checked.
	Prefixes []Prefix
	// FailureDomains selects the volumes that are searched for orphans.
	FailureDomains []string
	// Slots, unless nil, selects the keys of these slots, in all buckets if there are no Prefixes.
	Slots *slot.Set
}

// Prefix selects the keys of Bucket that start with KeyPrefix.
type Prefix struct {
	Bucket    string
	KeyPrefix string
}

func (p Prefix) isWithin(outer Prefix) bool {
	return p.Bucket == outer.Bucket && strings.HasPrefix(p.KeyPrefix, outer.KeyPrefix)
}

func (s Scope) isWholeCluster() bool {
	return len(s.Prefixes) == 0 && len(s.FailureDomains) == 0 && s.Slots == nil
}

func (s Scope) omitsEntry(entry *protocol.InventoryEntry) bool {
	return s.Slots != nil && !s.Slots.ContainsKey(entry.Owner.Bucket, entry.Owner.Key)
}

// selectPrefixes rejects an unknown bucket, so that a misspelled name does not pass as a clean check.
func (s Scope) selectPrefixes(ctx context.Context, admin *operator.Client) ([]Prefix, error) {
	listing, err := callCoordinator(ctx, admin, protocol.MethodQuery, &protocol.Query{
		SupportedVersion: protocol.SupportedClusterVersion, AcceptsUndelivered: true,
		Operation: &protocol.Query_ListBuckets{ListBuckets: &protocol.ListBuckets{OmitCors: true}},
	})
	if err != nil {
		return nil, err
	}
	var buckets []Prefix
	for _, bucket := range listing.Buckets {
		buckets = append(buckets, Prefix{Bucket: bucket.Name})
	}
	if s.isWholeCluster() || s.Slots != nil && len(s.Prefixes) == 0 {
		return buckets, nil
	}
	for _, prefix := range s.Prefixes {
		if !slices.Contains(buckets, Prefix{Bucket: prefix.Bucket}) {
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket %q does not exist", prefix.Bucket)
		}
	}
	return removeNestedPrefixes(s.Prefixes), nil
}

// removeNestedPrefixes returns prefixes that select the same keys, each of them once.
func removeNestedPrefixes(prefixes []Prefix) (disjoint []Prefix) {
	compareLengths := func(left, right Prefix) int { return cmp.Compare(len(left.KeyPrefix), len(right.KeyPrefix)) }
	for _, prefix := range slices.SortedStableFunc(slices.Values(prefixes), compareLengths) {
		if !slices.ContainsFunc(disjoint, prefix.isWithin) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

// validateFailureDomains rejects a domain without volumes before the check of the keys, which can take hours.
func (s Scope) validateFailureDomains(ctx context.Context, cells ...operator.Cell) error {
	if len(s.FailureDomains) == 0 {
		return nil
	}
	var volumes []*volumeHandle
	for _, cell := range cells {
		cellVolumes, err := (&volumeSet{admin: cell.Client}).listVolumes(ctx)
		if err != nil {
			return err
		}
		volumes = append(volumes, cellVolumes...)
	}
	for _, domain := range s.FailureDomains {
		if !slices.ContainsFunc(volumes, func(volume *volumeHandle) bool { return volume.isInDomain(domain) }) {
			return fmt.Errorf("failure domain %q has no volumes", domain)
		}
	}
	return nil
}

func (s Scope) selectsVolume(volume *volumeHandle) bool {
	return s.isWholeCluster() || slices.ContainsFunc(s.FailureDomains, volume.isInDomain)
}
