package coordinator

import (
	"slices"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/statecheck"
	"github.com/zalvora/zalstore/internal/protocol"
)

// countsInMajority reports whether this member is a voter whose store is verified and not known to be damaged (R19).
// The result covers the rows that the caller has already read.
func (c *coordinator) countsInMajority() bool {
	return c.store.IsVerified() && slices.ContainsFunc(c.node.GetStatus().Members, func(member consensus.Member) bool {
		return member.Address == c.config.AdvertiseAddress && !member.IsLearner
	})
}

// registerStateCheck creates c.stateChecker, and registers its method and metrics.
func (c *coordinator) registerStateCheck() {
	c.stateChecker = &statecheck.Checker{
		Address: c.config.AdvertiseAddress, Store: c.store, GetStatus: c.node.GetStatus, Client: c.client,
		FindEvidence: c.findEvidence, Logger: c.config.Logger,
	}
	protocol.MethodCompareState.Handle(c.server, c.stateChecker.ServeComparison)
}

func (c *coordinator) findEvidence() bool {
	_, err := c.config.FS.Stat(c.getPath(EvidenceDirectoryName))
	return err == nil
}
