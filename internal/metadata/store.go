// Package metadata is the deterministic state machine that coordinators replicate: commands in, outcomes and effects
// out.
package metadata

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Options configures a Store.
type Options struct {
	FS         vfs.FS
	Directory  string
	CacheBytes int64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	OnEffects  func(*Effects)
}

// DamagedReplica is a replica that waits for repair.
type DamagedReplica struct {
	Replica *protocol.Replica
	Owner   *protocol.Owner
}

// Store declares the state machine's API. It is not implemented yet: Open fails.
type Store struct{ operations }

type operations interface {
	consensus.StateMachine
	Close() error
	Lookup(*protocol.LookupRequest) (*protocol.LookupResponse, error)
	// LookupCached answers from memory without blocking, or returns nil if the caller must use Lookup.
	LookupCached(*protocol.LookupRequest) *protocol.LookupResponse
	Query(*protocol.Query) (*protocol.QueryResult, error)
	Resolve(protocol.VolumeID, []*protocol.OwnedReplica) ([]protocol.Resolution, error)
	// GetChunk returns a Code_KEY_NOT_FOUND error if owner holds no chunk.
	GetChunk(owner *protocol.Owner) (*protocol.Chunk, error)
	// ListVolumes returns shared, read-only messages in ascending volume ID.
	ListVolumes() []*protocol.Volume
	// GetVolume returns nil for an unknown ID.
	GetVolume(protocol.VolumeID) *protocol.Volume
	// ListInDoubt returns shared, read-only messages in ascending transaction ID.
	ListInDoubt() []*protocol.Prepare
	CountInDoubt() int
	Prefetch(*protocol.ChunkWrite)
	// ScanChunks calls visit concurrently; visit may retain its arguments.
	ScanChunks(ctx context.Context, parallelism int, wantsVolume func(protocol.VolumeID) bool,
		visit func(*protocol.Owner, *protocol.Chunk) error) error
	// ListDueDeletions reads only memory if the volume's queues are empty.
	ListDueDeletions(volumeID protocol.VolumeID, nowLogTime int64, grace time.Duration, limit int) (
		ids []protocol.TransactionID, cursor []byte, err error)
	// ListDamaged pages in (volume ID, transaction ID) order; startAfter is nil for the first page.
	ListDamaged(startAfter *protocol.Replica, limit int) ([]DamagedReplica, error)
	// HasExpiredState reports whether an Expire command has work to do.
	HasExpiredState(nowLogTime int64) bool
}

// Open opens or creates the store in options.Directory.
func Open(Options) (*Store, error) {
	return nil, errors.ErrUnsupported
}
