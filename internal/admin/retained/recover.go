package retained

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/admin/fsck"
	"github.com/zalvora/zalstore/internal/admin/health"
)

// Summary counts the entries of Recover.
type Summary struct {
	Bucket         string
	RecoveredCount int
	RecoveredBytes uint64
	// CopiedCount is the number of recovered objects that no earlier run had copied.
	CopiedCount      int
	UnrecoveredCount int
	// UnsearchedVolumes says, for each volume that was not searched completely, why.
	UnsearchedVolumes []string
}

func (s *Summary) String() string {
	return fmt.Sprintf("%s (%s) in bucket %s, %d of them new; %d not recovered",
		english.Plural(s.RecoveredCount, "object", ""), humanize.IBytes(s.RecoveredBytes), s.Bucket, s.CopiedCount,
		s.UnrecoveredCount)
}

// GetError returns nil if every volume was searched and every write recovered.
func (s *Summary) GetError() error {
	var errs []error
	if s.UnrecoveredCount > 0 {
		errs = append(errs, fmt.Errorf("%s not recovered; the lines with another state than %q say why",
			english.Plural(s.UnrecoveredCount, "write was", "writes were"), StateRecovered))
	}
	if len(s.UnsearchedVolumes) > 0 {
		errs = append(errs, fmt.Errorf("%s not searched completely, and may hold more: %s; correct that and repeat "+
			"the command, or end with 'zalstore retained release --force' if the disks are dead",
			english.Plural(len(s.UnsearchedVolumes), "volume was", "volumes were"), strings.Join(s.UnsearchedVolumes, "; ")))
	}
	return errors.Join(errs...)
}

// unrecoverableError ends the recovery of one write. Any other error ends the run.
type unrecoverableError struct {
	state State
	cause error
}

func (e unrecoverableError) Error() string { return e.cause.Error() }

func newUnrecoverableError(state State, format string, arguments ...any) error {
	return unrecoverableError{state, fmt.Errorf(format, arguments...)}
}

// recovery is one call of Recover.
type recovery struct {
	Cluster
	reader        *fsck.ReplicaReader
	expectedETags map[objectName][]string
	// uploads belongs to the scan. A chunk of one object may come from any volume, so they are recovered after it.
	uploads map[uploadName]*upload
	// uploadKeys holds the keys of uploads.
	uploadKeys map[objectName]bool

	// fragmentGroups belongs to the scan. It holds the objects of one chunk whose fragments have not yet sufficed.
	fragmentGroups map[fragmentGroupID]*fragmentGroup

	// mutex guards summary and reportedKeys, and serializes the callbacks.
	mutex   sync.Mutex
	summary Summary
	// reportedKeys holds a hash of the Entry.RecoveredKey of each line so far.
	reportedKeys map[xxh3.Uint128]bool
	visit        func(Entry) error
}

// Recover copies every retained write that is provably a whole object into the recovery bucket, unless its key already
// has that version. It changes no other bucket, and keeps its progress in that one, so a repeated call copies only
// what is missing. It calls visit, never concurrently, once per write. The ETags of expected prove uploads that have
// no completion record.
func (c Cluster) Recover(ctx context.Context, expected []Entry, visit func(Entry) error) (*Summary, error) {
	r := &recovery{
		Cluster: c, reader: fsck.NewReplicaReader(c.Admin), visit: visit,
		expectedETags: map[objectName][]string{}, uploads: map[uploadName]*upload{}, uploadKeys: map[objectName]bool{},
		fragmentGroups: map[fragmentGroupID]*fragmentGroup{}, reportedKeys: map[xxh3.Uint128]bool{},
	}
	r.reader.Cells = c.Cells
	for _, entry := range expected {
		r.expectedETags[entry.getName()] = append(r.expectedETags[entry.getName()], entry.ETag)
	}
	if err := r.prepareBucket(ctx); err != nil {
		return nil, err
	}
	unsearched, err := r.reader.ScanRetainedWrites(ctx, func(writes []fsck.RetainedWrite) error {
		if err := r.collectUploadChunks(ctx, writes); err != nil {
			return err
		}
		if err := r.recoverSingleChunks(ctx, writes); err != nil {
			return err
		}
		return r.collectFragments(ctx, writes)
	})
	if err == nil {
		err = r.recoverRemainingFragments(ctx)
	}
	if err == nil {
		err = visitConcurrently(ctx, maps.Values(r.uploads), r.recoverUpload)
	}
	if r.summary.UnsearchedVolumes = unsearched; err == nil && r.summary.GetError() == nil {
		err = r.writeReceipt(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; repeat the command to continue", err)
	}
	return &r.summary, nil
}

// visitConcurrently returns the first error of visit.
func visitConcurrently[Item any](
	ctx context.Context, items iter.Seq[Item], visit func(context.Context, Item) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(objectConcurrency)
	for item := range items {
		group.Go(func() error { return visit(ctx, item) })
	}
	return group.Wait()
}

func (r *recovery) prepareBucket(ctx context.Context) (err error) {
	report, err := r.Admin.GetReport(ctx)
	if err != nil {
		return err
	}
	if count := report.CountVolumes()[health.StateAuditing]; count > 0 {
		return fmt.Errorf("%s being audited and cannot be read yet; repeat the command afterwards",
			english.Plural(count, "volume is", "volumes are"))
	}
	if !report.IsRetaining() {
		return fmt.Errorf("no live volume of cluster %s retains replicas from before a restore", report.ClusterID)
	}
	if r.summary.Bucket, err = r.getRecoveryBucket(ctx); err != nil {
		return err
	}
	if err = r.Store.CreateBucket(ctx, r.summary.Bucket); errors.Is(err, client.ErrBucketExists) {
		return nil
	}
	return err
}

func newSources(writes ...fsck.RetainedWrite) *fsck.ChunkSources {
	return new(fsck.ChunkSources).AddWrites(writes...)
}

func (r *recovery) readChunk(ctx context.Context, sources *fsck.ChunkSources) ([]byte, error) {
	switch content, err := r.reader.ReadChunk(ctx, sources); {
	case err == nil || ctx.Err() != nil:
		return content, err
	case errors.Is(err, fsck.ErrTooFewFragments):
		return nil, unrecoverableError{StateIncomplete, err}
	default:
		return nil, unrecoverableError{StateUnreadable, err}
	}
}

func (r *recovery) reportCopy(entry Entry, destination objectName, l layout, isNew bool) error {
	entry.State, entry.RecoveredKey, entry.ETag = StateRecovered, destination.key, l.getETag()
	for _, part := range l.parts {
		entry.Size += part.Size
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reportedKeys[xxh3.HashString128(destination.key)] = true
	r.summary.RecoveredCount++
	r.summary.RecoveredBytes += uint64(entry.Size)
	if isNew {
		r.summary.CopiedCount++
	}
	r.OnProgress(r.summary.String())
	return r.visit(entry)
}

// reportFailure returns cause unless it concerns only entry.
func (r *recovery) reportFailure(entry Entry, cause error) error {
	failure, isUnrecoverable := errors.AsType[unrecoverableError](cause)
	if !isUnrecoverable {
		return fmt.Errorf("recover %v: %w", entry.getName(), cause)
	}
	entry.State, entry.Detail = failure.state, failure.Error()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.UnrecoveredCount++
	return r.visit(entry)
}
