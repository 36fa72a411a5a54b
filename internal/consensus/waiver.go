package consensus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// waiver lets the surviving voters stand for all voters in R16 and R17, so that they need no witness. It lives in
// memory only: a restart may bring another disk, of which the operator has asserted nothing. It is immutable, and may
// be nil.
type waiver struct {
	abandoned     []string
	isDiskCurrent bool
	expiryTime    time.Time
}

func (w *waiver) isAbandoned(address string) bool {
	return w != nil && slices.Contains(w.abandoned, address)
}

// extendPredicate returns a predicate that holds for abandoned voters too.
func (w *waiver) extendPredicate(predicate func(address string) bool) func(address string) bool {
	return func(address string) bool { return predicate(address) || w.isAbandoned(address) }
}

// getWaiver returns nil unless a waiver is in force.
func (n *Node) getWaiver() *waiver {
	current := n.waiver.Load()
	if current != nil && time.Now().After(current.expiryTime) {
		n.waiver.CompareAndSwap(current, nil)
		return nil
	}
	return current
}

// HasWaiver reports whether an operator is resuming service, and has so given up the witnesses that are down.
func (n *Node) HasWaiver() bool {
	return n.getWaiver() != nil
}

// restrictWaiver forgets the abandoned voters that are not among members, because a new member may take such an
// address.
func (n *Node) restrictWaiver(members []string) {
	if current := n.waiver.Load(); current != nil {
		restricted := *current
		restricted.abandoned = slices.DeleteFunc(slices.Clone(current.abandoned), func(address string) bool {
			return !slices.Contains(members, address)
		})
		n.waiver.CompareAndSwap(current, &restricted)
	}
}

// isDiskAsserted reports whether the operator's word stands in for R16. It cannot for an empty disk.
func (n *Node) isDiskAsserted() bool {
	current := n.getWaiver()
	return current != nil && current.isDiskCurrent && !n.wasEmptyAtStart
}

func (n *Node) handleWaive(_ context.Context, request *consensuspb.Waiver) (*consensuspb.Empty, error) {
	switch address := n.config.Address; {
	case request.StartId != n.startID:
		return nil, fmt.Errorf("coordinator %s has restarted since it was inspected", address)
	case slices.Contains(request.Abandoned, address):
		return nil, fmt.Errorf("coordinator %s is running, so it cannot be abandoned", address)
	case n.witnesses.IsSuperseded():
		return nil, errSuperseded
	}
	previous := n.waiver.Swap(&waiver{
		abandoned: request.Abandoned, isDiskCurrent: request.IsDiskCurrent,
		expiryTime: time.Now().Add(consensuspb.WaiverDuration),
	})
	n.restrictWaiver(n.membership.Load().activeAddresses)
	if previous == nil {
		n.config.Logger.Warn("an operator resumes service without the witnesses",
			"abandoned", request.Abandoned, "is_disk_current", request.IsDiskCurrent)
	}
	return &consensuspb.Empty{}, nil
}

func (n *Node) handleDiagnose(ctx context.Context, _ *consensuspb.Empty) (*consensuspb.Diagnosis, error) {
	active := n.membership.Load().configurations
	outcome := n.witnesses.Read(ctx, active)
	diagnosis := &consensuspb.Diagnosis{
		Report: n.newReport(), Configurations: active, MissingWitnesses: outcome.Missing,
		HasWitnessMajority: outcome.HasMajority, IsSuperseded: n.witnesses.IsSuperseded(), WasEmpty: n.wasEmptyAtStart,
	}
	if err := n.joinError.Load(); err != nil {
		diagnosis.JoinError = strings.ToValidUTF8((*err).Error(), "?")
	}
	return diagnosis, nil
}
