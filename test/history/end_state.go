package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/operator"
	"github.com/zalvora/zalstore/internal/protocol"
)

const finalReadConcurrency = 16

// ErrUnreadable means that Recorder.ReadAllKeys got no answer for a key.
var ErrUnreadable = errors.New("key is unreadable")

// ReadAllKeys records a listing of prefix and a get of every key of the history that has it. If the history has
// configured the bucket, it also lists and gets every version. store should have no cache.
func (r *Recorder) ReadAllKeys(ctx context.Context, store Store, prefix string) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	requireAnswer := func(read func() Operation) {
		if groupContext.Err() != nil {
			return
		}
		group.Go(func() error {
			if operation := read(); !operation.Outcome.IsAnswer() {
				return fmt.Errorf("%w: %v", ErrUnreadable, operation)
			}
			return nil
		})
	}
	requireAnswer(func() Operation { return r.List(ctx, store, prefix) })
	for _, key := range listKeys(r.GetOperations()) {
		if strings.HasPrefix(key, prefix) {
			requireAnswer(func() Operation { return r.Get(ctx, store, key, Range{}) })
		}
	}
	configuresBucket := func(operation Operation) bool {
		return operation.Kind == KindConfigure && operation.Key == prefix
	}
	if slices.ContainsFunc(r.GetOperations(), configuresBucket) {
		listing := r.ListVersions(ctx, store, prefix)
		requireAnswer(func() Operation { return listing })
		for _, version := range listing.Versions {
			requireAnswer(func() Operation { return r.GetVersion(ctx, store, version.Key, version.ID) })
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// AbortOpenUploads aborts the multipart uploads that faults have interrupted, whose parts would stay for a day.
func AbortOpenUploads(ctx context.Context, goClient *client.Client, bucket string) error {
	for {
		page, err := goClient.ListUploads(ctx, bucket, nil)
		if err != nil || len(page.Uploads) == 0 {
			return err
		}
		for _, upload := range page.Uploads {
			if err := goClient.AbortUpload(ctx, upload.Upload); err != nil && !errors.Is(err, client.ErrUploadNotFound) {
				return err
			}
		}
	}
}

// CheckEndState returns nil if the cluster is healthy, nothing is in doubt or staged, and the volumes hold 3 intact
// replicas or all fragments of every chunk and no others. An idle cell without open uploads or copies of slots must
// reach that state once repair has finished, a backup has followed the last conversion, and the deletion grace and
// protocol.LeaseDuration have passed, so callers poll it.
func CheckEndState(ctx context.Context, admin *operator.Client) error {
	report, err := admin.GetReport(ctx)
	switch {
	case err != nil:
		return err
	case !report.IsHealthy:
		return fmt.Errorf("cluster is unhealthy: %q", report.Problems)
	case report.InDoubtCount > 0 || report.Usage.StagedBytes > 0:
		return fmt.Errorf("%d transactions are in doubt and %d bytes are staged",
			report.InDoubtCount, report.Usage.StagedBytes)
	}
	status, err := admin.GetLeaderStatus(ctx)
	if err != nil {
		return err
	}
	stripes := status.Stripes.GetCounts()
	if count := stripes.GetFormerChunkCount(); count > 0 {
		return fmt.Errorf("%d stripes have former replicas", count)
	}
	var surplusCount int
	for _, shape := range stripes.GetShapes() {
		surplusCount += int(shape.ChunkCount) * (protocol.GetStripeLayout(shape).CountShards() - protocol.ReplicaCount)
	}
	if err := checkReplicas(ctx, admin, surplusCount, false); err != nil {
		return err
	}
	return checkReplicas(ctx, admin, surplusCount, true)
}

// checkReplicas takes the number of fragments by which all stripes exceed protocol.ReplicaCount.
func checkReplicas(ctx context.Context, admin *operator.Client, surplusCount int, isDeep bool) error {
	result, err := fsck.CheckCluster(ctx, admin, fsck.Options{IsDeep: isDeep, OnProgress: func(string) {}})
	switch {
	case err != nil:
		return err
	case result.ProblemCount > 0:
		return fmt.Errorf("fsck found %d problems, first %+v", result.ProblemCount, result.Problems[0])
	case result.StoredReplicaCount != protocol.ReplicaCount*result.ChunkCount+surplusCount:
		return fmt.Errorf("volumes store %d replicas and fragments, expected %d",
			result.StoredReplicaCount, protocol.ReplicaCount*result.ChunkCount+surplusCount)
	}
	return nil
}
