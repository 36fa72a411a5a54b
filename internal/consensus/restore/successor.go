// Package restore replaces a cluster that has lost its majority, the predecessor, with a new cluster that continues
// from one of its applied states.
package restore

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// successorTermGap puts a successor's terms above those that its predecessor is likely to have reached, so that
	// running clients prefer its leader. Safety does not depend on it.
	successorTermGap = 1024
)

// Config describes the first member of the new cluster.
type Config struct {
	FS vfs.FS
	// Directory is that of consensus.Config.
	Directory string
	// Peers holds the addresses of the new cluster's members, of which Address is this one's.
	Peers   []string
	Address string
	Client  *rpc.Client
	// Volumes holds the volumes in the state from which the new cluster continues.
	Volumes []*protocol.Volume
}

// Successor is a new cluster that has not started yet.
type Successor struct {
	// ClusterID is the ID of the new cluster.
	ClusterID protocol.ClusterID

	config        Config
	predecessorID protocol.ClusterID
	// applied, group and configuration describe the state from which the new cluster continues.
	applied       *consensuspb.LogPosition
	group         *consensuspb.GroupState
	configuration *consensuspb.Configuration
	highestTerm   uint64
	// earlierIDs holds predecessorID, its own predecessors, and the clusters that ProbePredecessor has found on its
	// volumes. The new cluster may take registers from them without witnesses.
	earlierIDs []protocol.ClusterID
	// targets is set by ProbePredecessor.
	targets fenceTargets
}

// NewSuccessor starts from a state of predecessor.
func NewSuccessor(config Config, predecessor *consensuspb.Cluster, state consensus.AppliedState) (*Successor, error) {
	var err error
	if config.Peers, err = consensus.NormalizePeers(config.Address, config.Peers); err != nil {
		return nil, err
	}
	group, err := consensuspb.DecodeGroupState(state.Group, state.Index)
	if err != nil {
		return nil, err
	}
	s := &Successor{
		ClusterID: protocol.ClusterID(consensuspb.GenerateID()), config: config, predecessorID: predecessor.ClusterId,
		applied: &consensuspb.LogPosition{Term: state.Term, Index: state.Index}, group: group,
		configuration: group.Configuration, highestTerm: state.Term,
		earlierIDs: append(slices.Clone(predecessor.PredecessorClusterIds), predecessor.ClusterId),
	}
	if s.configuration == nil {
		s.configuration = &consensuspb.Configuration{Voters: predecessor.InitialMembers}
	}
	return s, nil
}

// PredecessorStatus is what the reachable members and witnesses of a predecessor report.
type PredecessorStatus struct {
	Voters []string
	// RunningMembers holds the addresses of the members that answer and have a log.
	RunningMembers []string
	// HasMajority means that the predecessor may still be able to work.
	HasMajority bool
	// CanFence means that enough witnesses answer for Fence.
	CanFence bool
	// SearchError, unless nil, says why the predecessor may have witnesses that were not found.
	SearchError error
	// LastTerm and LastIndex are the end of the latest log that any of them knows of, or the applied entry if none is
	// later.
	LastTerm, LastIndex uint64
	// IsAhead means that such a log continues beyond the applied state.
	IsAhead bool
	// IsWitnessed means that most witnesses still have their register. Every acknowledged entry is on all voters or
	// recorded there (R17), so a voter's whole log then lacks none unless IsAhead.
	IsWitnessed bool
}

// ProbePredecessor changes nothing.
func (s *Successor) ProbePredecessor(ctx context.Context) PredecessorStatus {
	status := PredecessorStatus{Voters: s.configuration.Voters}
	last := s.applied
	for address, report := range s.requestReports(ctx) {
		if report.GetCluster().GetClusterId() != s.predecessorID {
			continue
		}
		s.highestTerm, last = max(s.highestTerm, report.Term), consensuspb.GetLaterPosition(last, report.Last)
		if report.Last.GetIndex() > 0 {
			status.RunningMembers = append(status.RunningMembers, address)
		}
	}
	slices.Sort(status.RunningMembers)
	status.HasMajority = len(status.RunningMembers) > len(s.configuration.Voters)/2

	witnesses := s.newWitnessClient(s.predecessorID).Probe(ctx, []*consensuspb.Configuration{s.configuration})
	s.highestTerm, last = max(s.highestTerm, witnesses.Term), consensuspb.GetLaterPosition(last, witnesses.Position)
	witnessCount := len(s.configuration.Witnesses)
	status.CanFence = s.findFenceTargets(ctx)
	status.SearchError = s.targets.searchError
	s.earlierIDs = append(s.earlierIDs, s.targets.clusterIDs...)
	for _, register := range s.newWitnessClient(s.predecessorID).ReadFences(ctx, s.targets.ownAddresses) {
		if register.ClusterId != 0 {
			s.earlierIDs = append(s.earlierIDs, register.ClusterId)
		}
	}
	status.IsWitnessed = witnessCount > 0 && witnesses.HasMajority && !s.targets.hasLaterConfiguration
	status.LastTerm, status.LastIndex, status.IsAhead = last.Term, last.Index, s.applied.IsBehind(last)
	return status
}

// HasPredecessor reports whether the new cluster will list id as a predecessor. It must follow ProbePredecessor.
func (s *Successor) HasPredecessor(id protocol.ClusterID) bool {
	return slices.Contains(s.earlierIDs, id)
}

func (s *Successor) requestReports(ctx context.Context) map[string]*consensuspb.Report {
	start := func(address string, callback func(*consensuspb.Report, *buffer.Buffer, error)) rpc.Call {
		// The request names no cluster, so that an empty coordinator does not take the sender for a member.
		return consensuspb.MethodReport.Start(
			s.config.Client.GetPeer(address), &consensuspb.ReportRequest{}, nil, callback)
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.configuration.Voters, s.config.Peers))))
	reports, _ := quorum.Gather(ctx, quorum.SyncTimeout, addresses, start, nil)
	return reports
}

func (s *Successor) newWitnessClient(clusterID protocol.ClusterID) *witness.Client {
	return witness.NewClient(s.config.Client, func() protocol.ClusterID { return clusterID })
}

// GetFirstEntry returns the first entry of the new cluster, and the state with which the caller applies it. The new
// cluster has the version of that state (R18).
func (s *Successor) GetFirstEntry() (consensus.Entry, consensus.AppliedState, error) {
	first := consensus.Entry{
		Index: s.applied.Index + 1, Term: s.highestTerm + successorTermGap,
		LogTime: s.group.LogTime, ClusterVersion: s.group.ClusterVersion,
	}
	state := consensus.AppliedState{Index: first.Index, Term: first.Term, ClusterVersion: first.ClusterVersion}
	var err error
	state.Group, err = (&consensuspb.GroupState{LogTime: first.LogTime, ClusterVersion: first.ClusterVersion}).Encode()
	return first, state, err
}

// CreateFirstMember creates the directory of a member whose state machine has applied first. The other members start
// empty, and copy a checkpoint from it.
func (s *Successor) CreateFirstMember(first consensus.Entry) error {
	identity := &consensuspb.Identity{Address: s.config.Address, Cluster: &consensuspb.Cluster{
		ClusterId: s.ClusterID, InitialMembers: s.config.Peers, InitialClusterVersion: first.ClusterVersion,
		PredecessorClusterIds: slices.Compact(slices.Sorted(slices.Values(s.earlierIDs))),
	}}
	return consensus.CreateDirectory(s.config.FS, s.config.Directory, identity, first)
}
