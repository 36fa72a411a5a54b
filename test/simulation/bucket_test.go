package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/test/history"
)

// expiryTimeout is counted from the end of repair.
const expiryTimeout = time.Minute

// bucketFeatures selects what the workload's bucket uses.
type bucketFeatures struct {
	// UsesVersions starts without versioning, and then enables and suspends it repeatedly.
	UsesVersions bool
	UsesExpiry   bool
	UsesFeed     bool
	// UsesStripes converts every version of sufficient size after 1 s. Only TestStripesDuringRandomFaults sets it.
	UsesStripes bool
}

// selectBucketFeatures has coprime periods, so that every combination occurs, with and without gateways.
func selectBucketFeatures(seed uint64) bucketFeatures {
	return bucketFeatures{UsesVersions: seed%5 < 2, UsesExpiry: seed%3 == 0, UsesFeed: seed%7 < 2}
}

// createBucket also configures the bucket and creates the access key, unless an earlier round has.
func (s *simulation) createBucket() error {
	checkingClient := s.newCheckingClient()
	defer checkingClient.Close()
	store := history.NewClientStore(checkingClient, bucket)
	return waitUntil(procedureTimeout, func(ctx context.Context) (err error) {
		if err := checkingClient.CreateBucket(ctx, bucket); err != nil && !errors.Is(err, client.ErrBucketExists) {
			return err
		}
		if s.UsesFeed && s.feed == nil {
			if s.feed, err = s.recorder.EnableFeed(ctx, store, ""); err != nil {
				return err
			}
		}
		if s.UsesExpiry && !s.hasExpiryRules {
			if err := s.workload.requests.EnableExpiry(ctx, store); err != nil {
				return err
			}
			s.hasExpiryRules = true
		}
		if s.UsesStripes {
			if err := s.addTransitionRule(ctx); err != nil {
				return err
			}
		}
		return s.workload.createAccessKey(ctx, checkingClient)
	})
}

// checkBucket waits until expiry has nothing left to remove, and then reads the feed and every version.
func (s *simulation) checkBucket(checkingClient *client.Client) error {
	store := history.NewClientStore(checkingClient, bucket)
	checkExpiry := func(ctx context.Context) error { return s.recorder.CheckExpiry(ctx, store, "") }
	if err := waitUntil(expiryTimeout, checkExpiry); err != nil {
		return fmt.Errorf("expiry: %w", err)
	}
	compareCounts := func(ctx context.Context) error { return s.compareVersionCounts(ctx, checkingClient) }
	if err := waitUntil(serviceTimeout, compareCounts); err != nil {
		return fmt.Errorf("counts of versions: %w", err)
	}
	if s.feed != nil {
		if err := s.feed.ReadToEnd(context.Background(), store); err != nil {
			return err
		}
	}
	return s.recorder.ReadAllKeys(context.Background(), store, "")
}

type versionCounts struct {
	currentCount, currentBytes, noncurrentCount, noncurrentBytes, markerCount int64
}

func countListedVersions(ctx context.Context, checkingClient *client.Client) (counts versionCounts, _ error) {
	for version, err := range checkingClient.ListAllVersions(ctx, bucket, "") {
		switch {
		case err != nil:
			return counts, err
		case version.IsDeleteMarker:
			counts.markerCount++
		case version.IsLatest:
			counts.currentCount++
			counts.currentBytes += version.Size
		default:
			counts.noncurrentCount++
			counts.noncurrentBytes += version.Size
		}
	}
	return counts, nil
}

// compareVersionCounts requires that the bucket's usage and fsck account for exactly the listed versions.
func (s *simulation) compareVersionCounts(ctx context.Context, checkingClient *client.Client) error {
	listed, listErr := countListedVersions(ctx, checkingClient)
	info, infoErr := checkingClient.GetBucket(ctx, bucket)
	if err := errors.Join(listErr, infoErr); err != nil {
		return err
	}
	usage := versionCounts{
		info.ObjectCount, info.Bytes,
		int64(info.Noncurrent.ObjectCount), info.Noncurrent.Bytes, int64(info.Noncurrent.DeleteMarkerCount),
	}
	checked := versionCounts{markerCount: listed.markerCount}
	for _, cell := range s.cells {
		result, err := fsck.CheckCluster(ctx, cell.admin, fsck.Options{
			Scope: fsck.Scope{Prefixes: []fsck.Prefix{{Bucket: bucket}}}, OnProgress: func(string) {},
		})
		if err != nil {
			return err
		}
		checked.currentCount += int64(result.KeyCount)
		checked.currentBytes += int64(result.ObjectBytes)
		checked.noncurrentCount += int64(result.NoncurrentCount)
		checked.noncurrentBytes += int64(result.NoncurrentBytes)
	}
	if usage != listed || checked != listed {
		return fmt.Errorf("usage is %+v and fsck has checked %+v, expected %+v", usage, checked, listed)
	}
	s.countEvent("noncurrent versions after a round", int(listed.noncurrentCount))
	return nil
}
