// Package metadata stores the state that coordinators replicate in a Pebble database, and answers queries about it.
//
// Package schema defines the rows, and package state the commands that change them. The state.Machine belongs to the
// caller of StartApply. All other goroutines read through a reader, the rowCache or the summary.
package metadata

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/base/chunkcipher"
	"github.com/zalvora/zalstore/internal/base/pacer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/pebbleguard"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 1 << 30

// Options configures a Store. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// CacheBytes bounds the table index, the row cache, the block cache and the memtables together.
	CacheBytes int64
	// DisablesCompactions is for a store that is open only briefly, and must write no more than it applies.
	DisablesCompactions bool
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
	// OnEffects is called at the end of Apply and RestoreCheckpoint, when their changes are visible to readers.
	OnEffects func(*state.Effects)

	// EvidencePath, unless it is empty, makes Open return an empty placeholder for a damaged store instead of an error
	// that wraps ErrDamaged. RestoreCheckpoint then moves the damaged files there.
	EvidencePath string
	// IsRepairable, if not nil, selects the errors of the operating system that Open treats as damage too.
	IsRepairable func(error) bool

	limits state.Limits
}

func (o *Options) setDefaults() {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.CacheBytes <= 0 {
		o.CacheBytes = DefaultCacheBytes
	}
	if o.OnEffects == nil {
		o.OnEffects = func(*state.Effects) {}
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.limits = cmp.Or(o.limits, state.DefaultLimits)
}

// Store is the metadata of one coordinator. Its read methods are safe for concurrent use. A read sees every Apply that
// returned before the read began, and all or nothing of a concurrent one; the caller makes it linearizable (R8).
type Store struct {
	options           Options
	failure           *pebbleguard.FailureLatch
	metrics           *metrics
	transactionScopes transactionScopes
	pacer             *pacer.Pacer
	feedReaders       feedReaders
	// directoryNumber identifies the subdirectory that holds current.
	directoryNumber uint64
	// signingKey caches the root key for SignMark.
	signingKey atomic.Pointer[chunkcipher.RootKey]

	// mutex orders new users of current with its replacement and with Close.
	mutex    sync.RWMutex
	current  atomic.Pointer[database]
	isClosed bool
}

var _ consensus.StateMachine = (*Store)(nil)

// Open opens the store in options.Directory at its last flushed index, or creates an empty one.
func Open(options Options) (*Store, error) {
	options.setDefaults()
	number, err := prepareDirectory(&options)
	if err != nil {
		return nil, err
	}
	s := &Store{
		pacer: pacer.New(targetCongestion, maxSlowdown), options: options, failure: pebbleguard.NewFailureLatch(),
		directoryNumber: number,
	}
	var d *database
	record, err := checkDirectory(&options, options.getDatabasePath(number))
	if err == nil {
		if d, err = openDatabase(&options, options.getDatabasePath(number), record, s.failure); err != nil {
			err = classifyOpenError(&options, options.getDatabasePath(number), err)
		}
	}
	if errors.Is(err, ErrDamaged) && options.EvidencePath != "" {
		s.failure = pebbleguard.NewFailureLatch()
		d, err = openSubstitute(&options, options.getDatabasePath(number), err, s.failure)
	}
	if err != nil && options.IsRepairable != nil && options.IsRepairable(err) {
		s.failure = pebbleguard.NewFailureLatch()
		d, err = openPlaceholder(errors.Join(ErrDamaged, err), s.failure)
	}
	if err != nil {
		return nil, err
	}
	s.current.Store(d)
	s.metrics = newMetrics(s)
	return s, nil
}

// Close waits for reads in progress and releases the store. It does not flush: the log holds what is lost. It must not
// be concurrent with Apply or RestoreCheckpoint.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return s.current.Load().close()
}

// WaitForFailure returns the first write error or corruption that the store meets, in the background too, or nil when
// ctx ends. After such an error the node must stop (R11).
func (s *Store) WaitForFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.failure.Done():
	}
	return s.failure.Get()
}

// GetFailure returns what WaitForFailure would, or nil while the store works.
func (s *Store) GetFailure() error {
	return s.failure.Get()
}

// useDatabase keeps the current database open while use runs.
func (s *Store) useDatabase(use func(*database) error) error {
	s.mutex.RLock()
	if s.isClosed {
		s.mutex.RUnlock()
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "metadata store is closed")
	}
	d := s.current.Load()
	d.users.Add(1)
	s.mutex.RUnlock()
	defer d.users.Done()
	return use(d)
}

// readStore calls compute with a reader. A storage error overrides its result; the code is Code_UNAVAILABLE, because
// another coordinator can answer.
func readStore[T any](s *Store, compute func(*database, *reader) (T, error)) (T, error) {
	var result T
	err := s.useDatabase(func(d *database) error {
		r := reader{source: d.pebble, flushed: d.flushedObjects.acquireView()}
		defer r.flushed.release()
		computed, err := compute(d, &r)
		if storageErr := r.close(); storageErr != nil {
			if damage := classifyDamage(storageErr); r.isUnreadable && errors.Is(damage, ErrDamaged) {
				_ = d.failure.Set(damage)
			}
			return protocol.Errorf(protocol.Code_UNAVAILABLE, "read metadata: %v", storageErr)
		}
		result = computed
		return err
	})
	return result, err
}
