package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/consensus/raftlog"
	"github.com/zalvora/zalstore/internal/protocol"
)

// successorTermGap puts a successor's terms above those that its predecessor is likely to have reached, so that running
// clients prefer its leader. Safety does not depend on it.
const successorTermGap = 1024

// fenceTimeout exceeds the time for which a volume refuses enrollment after it last heard of a leader.
const fenceTimeout = 5 * time.Second

// ReplayWholeLog applies to stateMachine every entry of the log in a stopped node's directory, and returns the node's
// identity. It includes the entries above the stored commit index, because those may have been acknowledged.
func ReplayWholeLog(fs vfs.FS, directory string, stateMachine StateMachine) (*consensuspb.Identity, error) {
	identity, err := ReadIdentity(fs, directory)
	if err != nil {
		return nil, err
	}
	n := &Node{config: Config{FS: fs, Directory: directory, Address: identity.Address, StateMachine: stateMachine}}
	if err := n.recoverState(); err != nil {
		return nil, err
	}
	err = n.scanLog(n.applier.getState().index+1, n.log.GetState().LastIndex, func(entries []*raftpb.Entry) error {
		// A restored checkpoint can have overtaken the log, whose entries then belong to another history.
		if applied := n.applier.getState(); !n.log.HasEntry(applied.index, applied.term) {
			return nil
		}
		return n.applier.applyEntries(entries)
	})
	return identity, errors.Join(err, n.log.Close())
}

// Succession replaces a cluster that has lost its majority, the predecessor, with a new cluster that continues from
// one of its applied states.
type Succession struct {
	// ClusterID is the ID of the new cluster.
	ClusterID protocol.ClusterID

	// node has the predecessor's cluster ID until Found, and never runs.
	node          *Node
	applied       appliedGroup
	configuration *consensuspb.Configuration
	highestTerm   uint64
}

// NewSuccession starts from a state of predecessor. It uses FS, Directory, Address, Peers and Client of config, which
// describes one member of the new cluster.
func NewSuccession(config Config, predecessor *consensuspb.Cluster, state AppliedState) (*Succession, error) {
	config, err := normalizeConfig(config)
	if err != nil {
		return nil, err
	}
	applied, err := decodeAppliedState(state)
	if err != nil {
		return nil, err
	}
	s := &Succession{ClusterID: protocol.ClusterID(consensuspb.GenerateID()), node: &Node{config: config}, applied: *applied, highestTerm: applied.term}
	if s.configuration = applied.configuration; s.configuration == nil {
		s.configuration = &consensuspb.Configuration{Voters: predecessor.InitialMembers}
	}
	s.node.cluster.Store(predecessor)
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
	// LastIndex is the end of the latest log that any of them knows of, or the applied index if none is later.
	LastIndex uint64
	// IsAhead means that such a log continues beyond the applied state.
	IsAhead bool
	// IsWitnessed means that most witnesses still have their register. Every acknowledged entry is on all voters or
	// recorded there (R17), so a voter's whole log then lacks none unless IsAhead.
	IsWitnessed bool
}

// ProbePredecessor changes nothing.
func (s *Succession) ProbePredecessor(ctx context.Context) PredecessorStatus {
	// The request names no cluster, so that an empty coordinator does not take the sender for a member.
	probe := &Node{config: Config{Client: s.node.config.Client}}
	probe.cluster.Store(&consensuspb.Cluster{})
	received, _ := probe.requestReports(ctx, mergeAddresses(s.configuration.Voters, s.node.config.Peers), 0, syncTimeout, nil)
	s.node.removeForeignReports(received)
	witnesses := s.node.updateWitnesses(ctx, configurations{s.configuration}, 0, nil, syncTimeout, nil)

	known := floor{term: s.highestTerm, position: s.applied.getPosition()}
	known.addReports(received)
	known.raise(witnesses.term, witnesses.position)
	s.highestTerm = known.term

	status := PredecessorStatus{
		Voters:    s.configuration.Voters,
		CanFence:  len(s.configuration.Witnesses) == 0 || witnesses.replyCount > len(s.configuration.Witnesses)/2,
		LastIndex: known.position.Index, IsAhead: s.applied.getPosition().IsBehind(known.position),
		IsWitnessed: len(s.configuration.Witnesses) > 0 && witnesses.hasMajority,
	}
	for address, report := range received {
		if report.GetLast().GetIndex() > 0 {
			status.RunningMembers = append(status.RunningMembers, address)
		}
	}
	slices.Sort(status.RunningMembers)
	status.HasMajority = len(status.RunningMembers) > len(s.configuration.Voters)/2
	return status
}

// Fence enrolls the registers of the volumes at addresses in the new cluster. If it returns nil, these include most of
// the predecessor's witnesses, so that its members refuse to serve if they return.
func (s *Succession) Fence(ctx context.Context, addresses []string) error {
	for _, witness := range s.configuration.Witnesses {
		addresses = mergeAddresses(addresses, []string{witness.Address})
	}
	witnesses, deadline := s.configuration.Witnesses, time.Now().Add(fenceTimeout)
	return pollUntil(ctx, func() (bool, error) {
		enrolled := enrollRegisters(ctx, s.node.config.Client, s.ClusterID, addresses)
		count := countFunc(witnesses, func(witness *consensuspb.Witness) bool { return enrolled[witness.Address] != nil })
		isFenced := len(witnesses) == 0 || count > len(witnesses)/2
		if !isFenced && time.Now().After(deadline) {
			return false, fmt.Errorf("only %d of %d witnesses were fenced; the others are unreachable or still hear a leader", count, len(witnesses))
		}
		return isFenced, nil
	})
}

// GetFirstEntry returns the first entry of the new cluster, and the state with which the caller applies it.
func (s *Succession) GetFirstEntry() (Entry, AppliedState, error) {
	first := appliedGroup{index: s.applied.index + 1, term: s.highestTerm + successorTermGap, logTime: s.applied.logTime}
	first.version = s.applied.version
	state, err := first.encode()
	return Entry{Index: first.index, Term: first.term, LogTime: first.logTime, ClusterVersion: first.version}, state, err
}

// Found creates the directory of a member whose state machine has applied first. The other members start empty, and
// copy a checkpoint from it.
func (s *Succession) Found(first Entry) error {
	config := s.node.config
	log, err := raftlog.Open(config.FS, s.node.getPath(logDirectoryName), config.LogRetentionBytes/segmentsPerRetention)
	if err != nil {
		return err
	}
	if err := errors.Join(log.Reset(raftlog.HardState{Term: first.Term, Commit: first.Index}, first.Index, first.Term), log.Close()); err != nil {
		return err
	}
	return s.node.adoptCluster(&consensuspb.Cluster{
		ClusterId: s.ClusterID, InitialMembers: config.Peers, InitialClusterVersion: first.ClusterVersion,
	})
}

// ClaimWitness enrolls the register of the volume at address in this cluster, so that it counts for no other.
func (n *Node) ClaimWitness(ctx context.Context, address string) error {
	if len(enrollRegisters(ctx, n.config.Client, n.getClusterID(), []string{address})) == 0 {
		return fmt.Errorf("witness %s is unreachable", address)
	}
	return nil
}
