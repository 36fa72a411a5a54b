package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/consensuspb"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// queryTimeout is how long a query waits for the replies beyond a majority.
	queryTimeout = 500 * time.Millisecond
	// syncTimeout bounds a call that includes a sync.
	syncTimeout = 2 * time.Second
	// registerRenewalTicks is the interval at which the leader looks for witnesses that have lost their register.
	registerRenewalTicks = 5 * ticksPerSecond
)

var errSuperseded = newRetryableError("this cluster has been superseded: most of its witnesses belong to a restored cluster")

type (
	witnessCallback = func(*consensuspb.WitnessRegister, *buffer.Buffer, error)
	witnessReplies  = map[*consensuspb.Witness]*consensuspb.WitnessRegister
)

// witnessOutcome summarizes the replies of the witnesses.
type witnessOutcome struct {
	// hasMajority means that a majority of each configuration's witnesses replied.
	hasMajority bool
	replyCount  int
	// term and position are the highest ones in any reply.
	term     uint64
	position *consensuspb.Position
}

// isAccepted reports whether the witnesses have recorded a write of term.
func (o witnessOutcome) isAccepted(term uint64) bool {
	return o.hasMajority && o.term == term
}

func summarizeWitnesses(active configurations, replies witnessReplies) witnessOutcome {
	hasRegister := func(witness *consensuspb.Witness) bool { return replies[witness].GetRegisterId() == witness.RegisterId }
	outcome := witnessOutcome{hasMajority: holdsForAll(active, func(configuration *consensuspb.Configuration) bool {
		return len(configuration.Witnesses) == 0 || holdsForMajority(configuration.Witnesses, hasRegister)
	})}
	for witness, register := range replies {
		if hasRegister(witness) {
			outcome.term, outcome.position = max(outcome.term, register.Term), getLaterPosition(outcome.position, register.Position)
		}
	}
	return outcome
}

func getLaterPosition(first, second *consensuspb.Position) *consensuspb.Position {
	if first.IsBehind(second) {
		return second
	}
	return first
}

func (n *Node) updateWitnesses(
	ctx context.Context, active configurations, term uint64, position *consensuspb.Position,
	timeout time.Duration, isEnough func(witnessReplies) bool,
) witnessOutcome {
	var witnesses []*consensuspb.Witness
	for _, configuration := range active {
		witnesses = append(witnesses, configuration.Witnesses...)
	}
	start := func(witness *consensuspb.Witness, callback witnessCallback) rpc.Call {
		request := &consensuspb.WitnessRegister{RegisterId: witness.RegisterId, Term: term, Position: position}
		return consensuspb.MethodUpdateWitness.Start(n.config.Client.GetPeer(witness.Address), request, nil, callback)
	}
	replies, _ := gatherResponses(ctx, timeout, witnesses, start, isEnough)
	outcome := summarizeWitnesses(active, replies)
	outcome.replyCount = len(replies)
	if holdsForMajority(active.getApplied().Witnesses, func(witness *consensuspb.Witness) bool {
		clusterID := replies[witness].GetClusterId()
		return clusterID != 0 && clusterID != n.getClusterID()
	}) {
		n.isSuperseded.Store(true)
	}
	return outcome
}

// writeWitnesses sends term and position to all witnesses and waits for a majority.
func (n *Node) writeWitnesses(ctx context.Context, active configurations, term uint64, position *consensuspb.Position) witnessOutcome {
	return n.updateWitnesses(ctx, active, term, position, syncTimeout, func(replies witnessReplies) bool {
		return summarizeWitnesses(active, replies).hasMajority
	})
}

// readWitnesses raises the witnesses' term to minTerm and reads them. It waits briefly for more than a majority,
// because any witness that has a record makes up for another whose disk is old.
func (n *Node) readWitnesses(ctx context.Context, active configurations, minTerm uint64) witnessOutcome {
	outcome := n.updateWitnesses(ctx, active, minTerm, nil, queryTimeout, nil)
	if !outcome.hasMajority && minTerm > 0 {
		return n.writeWitnesses(ctx, active, minTerm, nil)
	}
	return outcome
}

// SetWitnesses logs a new witness set (R17) and returns once it is in effect. Every witness that is not in the current
// set must be reachable. Only the leader accepts it.
func (n *Node) SetWitnesses(ctx context.Context, witnesses []Witness) error {
	enrolled, err := n.enrollWitnesses(ctx, witnesses)
	if err != nil {
		return err
	}
	return n.changeConfiguration(ctx, func(_ *replica, next *consensuspb.Configuration) error {
		next.Witnesses = enrolled
		return nil
	})
}

// enrollWitnesses finds the ID of each witness's register, which it creates if necessary.
func (n *Node) enrollWitnesses(ctx context.Context, witnesses []Witness) ([]*consensuspb.Witness, error) {
	if !n.GetStatus().IsLeader {
		return nil, ErrNotLeader
	}
	// Enrolling would undo the fence of a successor, which this read detects.
	n.readWitnesses(ctx, configurations{n.getAppliedConfiguration()}, 0)
	if n.isSuperseded.Load() {
		return nil, errSuperseded
	}
	registerIDs := map[Witness]uint64{}
	for _, current := range n.getAppliedConfiguration().Witnesses {
		registerIDs[Witness{VolumeID: current.VolumeId, Address: current.Address}] = current.RegisterId
	}
	var addresses []string
	for _, witness := range witnesses {
		addresses = mergeAddresses(addresses, []string{witness.Address})
	}
	registers := enrollRegisters(ctx, n.config.Client, n.getClusterID(), addresses)
	var enrolled []*consensuspb.Witness
	for _, witness := range witnesses {
		registerID := cmp.Or(registers[witness.Address].GetRegisterId(), registerIDs[witness])
		if registerID == 0 {
			return nil, fmt.Errorf("witness %s is unreachable", witness.Address)
		}
		if slices.ContainsFunc(enrolled, func(other *consensuspb.Witness) bool { return other.RegisterId == registerID }) {
			return nil, fmt.Errorf("witness %s occurs twice in the set", witness.Address)
		}
		enrolled = append(enrolled, &consensuspb.Witness{VolumeId: witness.VolumeID, Address: witness.Address, RegisterId: registerID})
	}
	return enrolled, nil
}

// enrollRegisters returns the registers, by address, that now belong to clusterID.
func enrollRegisters(ctx context.Context, client *rpc.Client, clusterID protocol.ClusterID, addresses []string) map[string]*consensuspb.WitnessRegister {
	request := &consensuspb.EnrollWitnessRequest{ClusterId: clusterID}
	start := func(address string, callback witnessCallback) rpc.Call {
		return consensuspb.MethodEnrollWitness.Start(client.GetPeer(address), request, nil, callback)
	}
	registers, _ := gatherResponses(ctx, syncTimeout, addresses, start, nil)
	return registers
}

// renewWitnessRegisters logs a new register for each witness that has lost its own, so that it counts again.
func (r *replica) renewWitnessRegisters() {
	configuration, witnesses := r.configurations.getApplied(), r.node.roster.Load().witnesses
	if r.leader.tickCount%registerRenewalTicks != 0 || len(witnesses) == 0 {
		return
	}
	next := configuration.CloneVT()
	startTask(r, func() (err error) {
		next.Witnesses, err = r.node.enrollWitnesses(r.ctx, witnesses)
		return err
	}, func(err error) error {
		if err != nil || next.EqualVT(configuration) || !r.canChangeConfiguration() || r.configurations.getApplied() != configuration {
			return nil
		}
		return r.proposeConfiguration(next)
	})
}
