package consensus

import (
	"fmt"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

const (
	logDirectoryName = "log"

	defaultLogRetentionBytes = 512 << 20
	// These sizes are fractions of Config.LogRetentionBytes: a segment, the entries that stay in memory, and the
	// entries that a restart replays.
	segmentsPerRetention = 32
	tailsPerRetention    = 16
	flushesPerRetention  = 8
)

// storage is what a member keeps on disk: its identity, its log and its state machine. It does not use the network.
type storage struct {
	config  Config
	cluster atomic.Pointer[consensuspb.Cluster]
	log     *raftlog.Log
	applier *applier
	// needsCheckpoint belongs to the goroutine that joins.
	needsCheckpoint bool

	// logLock is held for a write to log. A Raft loop holds it for as long as it runs.
	logLock lock
	// storeLock is held for Flush, CreateCheckpoint, RestoreCheckpoint and log compaction.
	storeLock lock
	// failures carries a handler's disk error to Run.
	failures chan error
}

// openStorage recovers the content of config.Directory.
func openStorage(config Config) (s *storage, err error) {
	s = &storage{config: config, logLock: newLock(), storeLock: newLock(), failures: make(chan error, 1)}
	if err := s.loadIdentity(); err != nil {
		return nil, classifyDamage(err)
	}
	if s.applier, err = s.newApplier(); err != nil {
		return nil, err
	}
	s.log, err = raftlog.Open(config.FS, s.getPath(logDirectoryName), config.LogRetentionBytes/segmentsPerRetention)
	if err != nil {
		return nil, classifyDamage(err)
	}
	state, applied := s.log.GetState(), s.applier.getState()
	if s.getClusterID() == 0 && (state.Term > 0 || applied.index > 0) {
		return nil, fmt.Errorf("%w: %s is missing from a data directory that holds data",
			ErrDamagedDirectory, s.getPath(identityFileName))
	}
	if s.needsCheckpoint = config.IsStateDamaged; applied.index+1 < state.FirstIndex && !s.needsCheckpoint {
		return nil, fmt.Errorf("%w: the log in %s starts at index %d, but the state ends at index %d",
			ErrStateBehindLog, config.Directory, state.FirstIndex, applied.index)
	}
	s.loadAppliedDigest()
	return s, nil
}

func (s *storage) getPath(elements ...string) string {
	return s.config.FS.PathJoin(append([]string{s.config.Directory}, elements...)...)
}

// reportFailure makes Run return err, and returns err.
func (s *storage) reportFailure(err error) error {
	if err != nil {
		async.TrySend(s.failures, err)
	}
	return err
}
