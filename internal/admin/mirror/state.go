package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/base/manifest"
)

const stateVersion = 1

// state is the content of the state file. Each key at which the buckets differ has an event after Cursor, lies after
// Listing.After, or is in Pending.
type state struct {
	Version       int           `json:"version"`
	FeedID        string        `json:"feed_id"`
	DestinationID string        `json:"destination_id"`
	SkipsDeletes  bool          `json:"skips_deletes"`
	Cursor        client.Cursor `json:"cursor"`
	// CursorTime precedes the events that follow Cursor.
	CursorTime time.Time `json:"cursor_time"`
	// Checkpoint covers every state of the source that the destination may have. It can be ahead of Cursor, because a
	// visit reads a key's current state. The files of earlier releases lack it.
	Checkpoint client.FeedCheckpoint `json:"checkpoint"`
	// NeedsResync is set once the source is not known to contain Checkpoint and Cursor.
	NeedsResync bool `json:"needs_resync,omitempty"`
	// HasUnfinishedResync is set from the start of a resync until its own state replaces this one.
	HasUnfinishedResync bool `json:"unfinished_resync,omitempty"`
	// Listing is the zero value unless the buckets are being compared.
	Listing listingState `json:"listing,omitzero"`
	// ReliesOnVersions is set during a listing and its visits if the destination's versioning keeps what they replace.
	ReliesOnVersions bool     `json:"relies_on_versions,omitempty"`
	Pending          []change `json:"pending"`
}

type listingState struct {
	// Since is the time from which the destination is known to lack changes.
	Since time.Time `json:"since"`
	After string    `json:"after"`
}

// stateFile is locked, because two mirrors would write the same key concurrently.
type stateFile struct {
	path string
	lock io.Closer
	// savedCheckpoint is that of the last save.
	savedCheckpoint client.FeedCheckpoint
}

func lockStateFile(path string) (*stateFile, error) {
	lock, err := vfs.Default.Lock(path + ".lock")
	if _, isPathError := errors.AsType[*fs.PathError](err); err != nil && !isPathError {
		err = fmt.Errorf("another mirror is using the state file %s: %w", path, err)
	}
	return &stateFile{path: path, lock: lock}, err
}

func (f *stateFile) close() {
	_ = f.lock.Close() // The lock ends with the process in any case.
}

// load returns nil if the file does not exist.
func (f *stateFile) load() (*state, error) {
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	loaded := &state{}
	if err := json.Unmarshal(content, loaded); err != nil {
		return nil, fmt.Errorf("%s is not the state file of a mirror: %w", f.path, err)
	}
	if loaded.Version != stateVersion || loaded.FeedID == "" {
		return nil, fmt.Errorf("%s is not the state file of a mirror in version %d: its version is %d",
			f.path, stateVersion, loaded.Version)
	}
	loaded.Checkpoint, err = f.loadCheckpoint(cmp.Or(loaded.Checkpoint, client.FeedCheckpoint(loaded.Cursor)))
	return loaded, err
}

func (f *stateFile) save(current *state) error {
	if err := writeJSONFile(f.path, current); err != nil {
		return err
	}
	f.savedCheckpoint = current.Checkpoint
	return os.RemoveAll(f.getCheckpointPath())
}

func writeJSONFile(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := manifest.WritePrivateFile(path, append(content, '\n')); err != nil {
		return fmt.Errorf("save the state: %w", err)
	}
	// An earlier checkpoint would not cover the writes that follow.
	return disk.SyncDirectory(disk.OS, filepath.Dir(path))
}

// prepareState returns the saved state if it fits config, or the state of a new mirror. Only the former waits through
// outages, because a new mirror that reaches nothing probably has a wrong address.
func prepareState(ctx context.Context, config Config, file *stateFile) (*state, error) {
	saved, err := file.load()
	if err != nil {
		return nil, err
	}
	if saved != nil && saved.NeedsResync && !config.Resyncs {
		return nil, explainReplacedFeed(fmt.Errorf("%w in %s, as an earlier run has found", client.ErrCursorLost, file.path))
	}
	if saved != nil && saved.HasUnfinishedResync && !config.Resyncs {
		return nil, fmt.Errorf("%s records a resync that did not finish its comparison: %w", file.path, ErrNeedsResync)
	}
	for startTime := time.Now(); ; {
		selected, err := selectState(ctx, config, file, saved)
		if saved == nil || !isOutage(err) || config.IsOnce && time.Since(startTime) > failureTimeout {
			return selected, err
		}
		config.Logger.Warn("resuming the mirror failed, and will be repeated", "error", err)
		if !async.Sleep(ctx, readRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

// markResync marks the saved state until a resync replaces it. After a stop or a crash, a run without Resyncs would
// otherwise resume from it, and report a destination as caught up that the operator knows to differ. unmark is for a
// resync that is refused.
func (f *stateFile) markResync() (unmark func() error, err error) {
	saved, err := f.load()
	if err != nil || saved == nil {
		return func() error { return nil }, err
	}
	marked := *saved
	marked.HasUnfinishedResync = true
	return func() error { return f.save(saved) }, f.save(&marked)
}

// selectState is one attempt of prepareState. saved may be nil.
func selectState(ctx context.Context, config Config, file *stateFile, saved *state) (*state, error) {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := checkSourceLock(ctx, config); err != nil {
		return nil, err
	}
	fresh, err := newState(ctx, config)
	// Coordinators remember a limited number of readers, so a run that resumes must not add one.
	if err == nil && (saved == nil || config.Resyncs) {
		if fresh.Checkpoint, err = config.Source.AdvanceFeedCheckpoint(ctx, config.SourceBucket, ""); err != nil {
			return nil, fmt.Errorf("source: %w", err)
		}
	}
	switch {
	case err != nil || config.Resyncs:
		return fresh, err
	case saved == nil:
		first, err := newLister(config.Destination.List, "").peek(ctx)
		if first != nil {
			err = fmt.Errorf("destination has objects, and there is no state file %s: %w", file.path, ErrNeedsResync)
		}
		return fresh, err
	case saved.FeedID != fresh.FeedID:
		return nil, explainReplacedFeed(fmt.Errorf("%w since %s was written", client.ErrFeedReplaced, file.path))
	case saved.DestinationID != fresh.DestinationID:
		return nil, fmt.Errorf("%s belongs to the destination %s, not %s: %w",
			file.path, saved.DestinationID, fresh.DestinationID, ErrNeedsResync)
	case saved.SkipsDeletes && !config.SkipsDeletes:
		return nil, fmt.Errorf("earlier runs have kept deleted objects: pass --skip-deletes again, or %w", ErrNeedsResync)
	}
	saved.SkipsDeletes = config.SkipsDeletes
	return saved, nil
}

// newState leaves Checkpoint empty.
func newState(ctx context.Context, config Config) (*state, error) {
	now := time.Now()
	feed, err := config.Source.GetFeed(ctx, config.SourceBucket)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	destination, err := config.Destination.Describe(ctx)
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	if destination.Name == config.SourceBucket {
		if err := checkBucketsDiffer(ctx, config); err != nil {
			return nil, err
		}
	}
	return &state{
		Version: stateVersion, FeedID: feed.ID, DestinationID: destination.ID, SkipsDeletes: config.SkipsDeletes,
		Cursor: feed.End, CursorTime: now, Listing: listingState{Since: now},
	}, nil
}

// checkBucketsDiffer begins an upload in the destination and looks for it in the source. A mirror of a bucket onto
// itself would copy its own writes forever, and undo those of others.
func checkBucketsDiffer(ctx context.Context, config Config) error {
	key := "zalstore-mirror-probe-" + rand.Text()
	upload, err := config.Destination.CreateUpload(ctx, client.ObjectInfo{Key: key})
	if err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	page, err := config.Source.ListUploads(ctx, config.SourceBucket,
		&client.ListUploadsOptions{ListOptions: client.ListOptions{Prefix: key}})
	abortUpload(ctx, config.Logger, upload, key)
	if len(page.Uploads) > 0 {
		return fmt.Errorf("source and destination are the same bucket %q", config.SourceBucket)
	}
	return err
}
