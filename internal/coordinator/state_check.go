package coordinator

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/statecheck"
	"github.com/zalvora/zalstore/internal/protocol"
)

func (c *coordinator) isVoter() bool {
	return slices.ContainsFunc(c.node.GetStatus().Members, func(member consensus.Member) bool {
		return member.Address == c.config.AdvertiseAddress && !member.IsLearner
	})
}

// registerStateCheck creates c.stateChecker, and registers its method and metrics.
func (c *coordinator) registerStateCheck() {
	c.stateChecker = &statecheck.Checker{
		Address: c.config.AdvertiseAddress, Store: c.store, GetStatus: c.node.GetStatus, Client: c.client,
		HasMajorityHistory: c.node.HasMajorityHistory, FindPrecedingTerm: c.node.FindPrecedingTerm,
		FindEvidence: c.findEvidence, Logger: c.config.Logger,
	}
	protocol.MethodCompareState.Handle(c.server, c.stateChecker.ServeComparison)
	addFlag := func(name, help string, isSet func() bool) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		promauto.With(c.config.Registerer).NewGaugeFunc(options, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("zalstore_metadata_verified", "1 unless the metadata is damaged or an unverified copy.", c.store.IsVerified)
	addFlag("zalstore_metadata_rebuilding", "1 while damaged metadata is being replaced.",
		func() bool { return c.store.GetDamage() != nil })
	addFlag("zalstore_metadata_differs", "1 while the metadata differs from another coordinator's.",
		c.stateChecker.HasDifference)
	addFlag("zalstore_metadata_evidence_kept", "1 while the data directory holds the damaged files of a rebuild.",
		c.stateChecker.HasEvidence)
}

func (c *coordinator) findEvidence() bool {
	_, err := c.config.FS.Stat(c.getPath(EvidenceDirectoryName))
	return err == nil
}
