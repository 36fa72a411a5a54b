package statecheck

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	comparisonInterval = time.Second
	// recountPollInterval also bounds the rate at which a failed recount begins again.
	recountPollInterval = 250 * time.Millisecond
)

// DifferenceMessage is logged once for each store that begins to differ from the member's own.
const DifferenceMessage = "metadata differs from another coordinator's"

// Checker compares the state of one member. Its methods are safe for concurrent use.
type Checker struct {
	Address   string
	Store     *metadata.Store
	GetStatus func() consensus.Status
	Client    *rpc.Client
	// HasMajorityHistory and FindPrecedingTerm are those methods of consensus.Node.
	HasMajorityHistory func(context.Context) bool
	FindPrecedingTerm  func(term uint64) (uint64, bool)
	// FindEvidence reports whether the data directory holds the files of an earlier rebuild. It may wait for the disk.
	FindEvidence func() bool
	Logger       *slog.Logger

	lastRound                    atomic.Pointer[round]
	isRecountNeeded, hasEvidence atomic.Bool

	mutex sync.Mutex
	// differentStores holds the ID of each member's store that differs from this member's, by address.
	differentStores map[string]uint64
}

// Run compares and recounts until ctx is done.
func (c *Checker) Run(ctx context.Context) {
	defer async.StartPeriodic(ctx, recountPollInterval, c.recountIfNeeded)()
	defer async.StartPeriodic(ctx, comparisonInterval, func(context.Context) {
		c.hasEvidence.Store(c.FindEvidence())
	})()
	async.RunPeriodically(ctx, comparisonInterval, func() {
		latest := c.runRound(ctx)
		c.lastRound.Store(latest)
		if err := errors.Join(c.recordMatchedTerm(latest), c.actOnRound(ctx, latest)); err != nil {
			c.Logger.Error("the result of a state comparison was not recorded", "error", err)
		}
	})
}

func (c *Checker) recountIfNeeded(ctx context.Context) {
	if !c.isRecountNeeded.Swap(false) && !c.Store.IsRecountDue() {
		return
	}
	startTime := time.Now()
	err := c.Store.Recount(ctx)
	if err == nil {
		c.Logger.Info("recounted the metadata", "duration", time.Since(startTime))
		return
	}
	c.isRecountNeeded.Store(true)
	if ctx.Err() == nil && !errors.Is(err, metadata.ErrRecountInterrupted) {
		c.Logger.Warn("recount of the metadata failed", "error", err)
	}
}

func (c *Checker) getOwnReport() *protocol.StateReport {
	report := c.Store.GetStateReport()
	report.ClusterId, report.Address, report.HasEvidence = c.GetStatus().ClusterID, c.Address, c.HasEvidence()
	return report
}

// ServeComparison serves protocol.MethodCompareState. It compares too, because the caller may be outvoted and gone
// before this member's own round.
func (c *Checker) ServeComparison(_ context.Context, other *protocol.StateReport) (*protocol.StateReport, error) {
	own := c.getOwnReport()
	for _, member := range c.GetStatus().Members {
		if member.Address == other.Address && other.ClusterId == own.ClusterId {
			c.noteDifference(own, other)
		}
	}
	return own, nil
}

// runRound takes the own report first, so that nothing that was reported before it counts.
func (c *Checker) runRound(ctx context.Context) *round {
	latest := &round{own: c.getOwnReport()}
	status := c.GetStatus()
	latest.hasCurrentVoters = status.LeaderAddress != ""
	latest.leaderAddress, latest.term = status.LeaderAddress, status.Term
	var addresses []string
	for _, member := range status.Members {
		if !member.IsLearner {
			latest.voters = append(latest.voters, member.Address)
		}
		if member.Address != c.Address && status.ClusterVersion >= protocol.ClusterVersion1 {
			addresses = append(addresses, member.Address)
		}
	}
	start := func(address string, callback func(*protocol.StateReport, *buffer.Buffer, error)) rpc.Call {
		return protocol.MethodCompareState.Start(c.Client.GetPeer(address), latest.own, nil, callback)
	}
	latest.others, _ = quorum.Gather(ctx, quorum.QueryTimeout, addresses, start, nil)
	maps.DeleteFunc(latest.others, func(address string, report *protocol.StateReport) bool {
		// A member that has lost its identity has no cluster ID, and nothing to compare.
		isEmpty := report.ClusterId == 0 && len(report.Samples) == 0
		return report.Address != address || report.ClusterId != latest.own.ClusterId && !isEmpty
	})
	return latest
}

func (c *Checker) actOnRound(ctx context.Context, latest *round) error {
	for _, other := range latest.others {
		c.noteDifference(latest.own, other)
	}
	if !latest.hasCurrentVoters {
		return nil
	}
	if evidence := latest.findMajorityAgainst(); evidence != nil {
		// A state that the others' rollback has left behind is no damage. Its member exits and keeps it (R20).
		if !c.HasMajorityHistory(ctx) {
			return nil
		}
		return c.Store.MarkOutvoted(latest.own, evidence)
	}
	if !latest.own.IsVerified && latest.isVerified() {
		c.Logger.Info("the other voters have verified this coordinator's metadata")
		return c.Store.MarkVerified(latest.own)
	}
	if !latest.own.IsVerified && latest.hasAlteredRows() {
		return c.Store.MarkAltered(latest.own)
	}
	return nil
}

// noteDifference starts one recount for each store that begins to differ from this member's.
func (c *Checker) noteDifference(own, other *protocol.StateReport) {
	isMatch, isDifferent := compareReports(own, other)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isMatch {
		delete(c.differentStores, other.Address)
	} else if isDifferent && c.differentStores[other.Address] != other.StoreId {
		if c.differentStores == nil {
			c.differentStores = map[string]uint64{}
		}
		c.differentStores[other.Address] = other.StoreId
		c.isRecountNeeded.Store(true)
		c.Logger.Error(DifferenceMessage, "coordinator", other.Address)
	}
}

// GetCheck returns what the last round has shown about the member at address, or nil if that did not answer.
func (c *Checker) GetCheck(address string) *protocol.StateCheck {
	latest := c.lastRound.Load()
	if latest == nil {
		return nil
	}
	report := latest.others[address]
	if address == c.Address {
		report = latest.own
	}
	if report == nil {
		return nil
	}
	_, isDifferent := compareReports(latest.own, report)
	return &protocol.StateCheck{
		IsUnverified: !report.IsVerified, IsRebuilding: report.IsRebuilding, HasEvidence: report.HasEvidence,
		IsDifferent: isDifferent, Recount: report.Recount, HasAlteredRows: report.HasAlteredRows,
	}
}

// recordMatchedTerm records the term of latest if this member's unverified store has led it or has matched its leader.
// A difference or altered rows undo the earlier terms.
func (c *Checker) recordMatchedTerm(latest *round) error {
	if latest.own.IsRebuilding {
		return nil
	}
	if latest.own.IsVerified || latest.hasAlteredRows() || c.HasDifference() {
		return c.Store.ClearMatchedWrites(latest.own)
	}
	if isMatch, _ := compareReports(latest.own, latest.others[latest.leaderAddress]); !isMatch &&
		latest.leaderAddress != c.Address {
		return nil
	}
	if precedingTerm, ok := c.FindPrecedingTerm(latest.term); ok {
		return c.Store.AddMatchedTerm(latest.own, precedingTerm, latest.term)
	}
	return nil
}

// HasDifference reports whether the last round has found a member with other metadata.
func (c *Checker) HasDifference() bool {
	return slices.ContainsFunc(c.GetStatus().Members, func(member consensus.Member) bool {
		return c.GetCheck(member.Address).GetIsDifferent()
	})
}

// HasEvidence returns a recent result of FindEvidence.
func (c *Checker) HasEvidence() bool {
	return c.hasEvidence.Load()
}
