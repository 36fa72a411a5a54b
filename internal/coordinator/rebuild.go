package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata"
)

// EvidenceDirectoryName is the subdirectory of the data directory to which a rebuild moves the damaged files (R19).
const EvidenceDirectoryName = "damaged"

// errRebuildPrepared makes runWithRebuilds start all components again.
var errRebuildPrepared = errors.New("coordinator restarts to rebuild its state")

// runWithRebuilds repeats runComponents for as long as it ends with a prepared rebuild.
func runWithRebuilds(ctx context.Context, config Config) error {
	registerer := &scopedRegisterer{Registerer: config.Registerer}
	for config.Registerer = registerer; ; registerer.unregisterAll() {
		if err := runComponents(ctx, config); !errors.Is(err, errRebuildPrepared) {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
	}
}

func (c *coordinator) getPath(names ...string) string {
	return c.config.FS.PathJoin(append([]string{c.config.DataDirectory}, names...)...)
}

// prepareRebuild takes the error that has stopped the coordinator. If that is damage which a copy from another member
// repairs, it records so on disk and returns errRebuildPrepared. Otherwise it returns cause.
func (c *coordinator) prepareRebuild(cause error) error {
	isForked := errors.Is(cause, consensus.ErrForkedLog)
	if failure := c.store.GetFailure(); errors.Is(failure, metadata.ErrDamaged) || c.findRepairableFile(failure) != "" {
		cause = failure
	} else if isForked || strings.HasPrefix(c.findRepairableFile(cause), c.getPath(ConsensusDirectoryName)) {
		cause = fmt.Errorf("%w: %w", consensus.ErrDamagedDirectory, cause)
	} else if !errors.Is(cause, consensus.ErrStateBehindLog) && !errors.Is(cause, consensus.ErrDamagedDirectory) {
		return cause
	}
	if c.isOnlyVoter() && !isForked {
		return fmt.Errorf("%w; there is no other coordinator to copy from, so restore a backup", cause)
	}
	// The store is invalidated first, so that a crash never leaves a member that has lost its log unaware of that.
	err := c.store.Invalidate(cause)
	if err == nil && errors.Is(cause, consensus.ErrDamagedDirectory) {
		err = consensus.SetAsideDirectory(
			c.config.FS, c.getPath(ConsensusDirectoryName), c.getPath(EvidenceDirectoryName, ConsensusDirectoryName))
	}
	if err != nil {
		return errors.Join(cause, err)
	}
	c.config.Logger.Error("found damage, and restarts to rebuild", "error", cause)
	return errRebuildPrepared
}

func (c *coordinator) isOnlyVoter() bool {
	voters := consensus.ListVoters(c.store.GetAppliedState())
	if voters == nil {
		voters = c.config.Peers
	}
	return slices.Equal(voters, []string{c.config.AdvertiseAddress})
}

// scopedRegisterer remembers its collectors, so that restarted components can register theirs.
type scopedRegisterer struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *scopedRegisterer) Register(collector prometheus.Collector) error {
	if r.Registerer == nil {
		return nil
	}
	err := r.Registerer.Register(collector)
	if err == nil {
		r.collectors = append(r.collectors, collector)
	}
	return err
}

func (r *scopedRegisterer) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if err := r.Register(collector); err != nil {
			panic(err)
		}
	}
}

func (r *scopedRegisterer) unregisterAll() {
	for _, collector := range r.collectors {
		r.Unregister(collector)
	}
	r.collectors = nil
}
