package consensus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
)

// registerRenewalTicks is the interval at which the leader looks for witnesses that have lost their register.
const registerRenewalTicks = 5 * ticksPerSecond

var errSuperseded = newRetryableError("this cluster has been superseded: most of its witnesses belong to a " +
	"restored cluster")

// SetWitnesses logs a new witness set (R17) and returns once it is in effect. Every witness that is not in the current
// set must be reachable, and so must a majority of the new set. Only the leader accepts it.
func (n *Node) SetWitnesses(ctx context.Context, witnesses []Witness) error {
	enrolled, err := n.enrollWitnesses(ctx, witnesses)
	if err != nil {
		return err
	}
	return n.changeConfiguration(ctx, func(_ *leaderState, next *consensuspb.Configuration) error {
		next.Witnesses = enrolled
		return nil
	})
}

// enrollWitnesses finds the ID of each witness's register, which it creates if necessary.
func (n *Node) enrollWitnesses(ctx context.Context, witnesses []Witness) ([]*consensuspb.Witness, error) {
	var addresses []string
	for _, witness := range witnesses {
		addresses = mergeAddresses(addresses, []string{witness.Address})
	}
	registers, err := n.enrollRegisters(ctx, addresses, witness.Fences{})
	if err != nil {
		return nil, err
	}
	// Writes follow a volume to its new address, where another volume's register would never answer.
	for _, witness := range witnesses {
		if holderID := registers[witness.Address].GetVolumeId(); holderID != 0 && holderID != witness.VolumeID {
			delete(registers, witness.Address)
		}
	}
	registerIDs := map[Witness]uint64{}
	for _, current := range n.getAppliedConfiguration().Witnesses {
		registerIDs[Witness{VolumeID: current.VolumeId, Address: current.Address}] = current.RegisterId
	}
	var enrolled []*consensuspb.Witness
	for _, witness := range witnesses {
		registerID := cmp.Or(registers[witness.Address].GetRegisterId(), registerIDs[witness])
		if registerID == 0 {
			return nil, fmt.Errorf("witness %s is unreachable", witness.Address)
		}
		hasSameRegister := func(other *consensuspb.Witness) bool { return other.RegisterId == registerID }
		if slices.ContainsFunc(enrolled, hasSameRegister) {
			return nil, fmt.Errorf("witness %s occurs twice in the set", witness.Address)
		}
		enrolled = append(enrolled, &consensuspb.Witness{
			VolumeId: witness.VolumeID, Address: witness.Address, RegisterId: registerID,
		})
	}
	// Commits need a majority of a set as soon as it is in the log, whenever a voter is down.
	if len(witnesses) > 0 && len(registers) <= len(witnesses)/2 {
		return nil, fmt.Errorf("only %d of the witnesses %q are reachable", len(registers), addresses)
	}
	return enrolled, nil
}

// enrollRegisters returns those registers at addresses that it has enrolled. It fails if a restore may have replaced
// the cluster.
func (n *Node) enrollRegisters(
	ctx context.Context, addresses []string, fences witness.Fences,
) (map[string]*consensuspb.WitnessRegister, error) {
	if !n.GetStatus().IsLeader {
		return nil, ErrNotLeader
	}
	// Enrolling would undo the fence of a successor, which this read detects.
	outcome := n.witnesses.Read(ctx, configurations{n.getAppliedConfiguration()})
	if n.witnesses.IsSuperseded() {
		return nil, errSuperseded
	}
	if n.getWaiver() != nil {
		outcome = witness.Outcome{} // The operator has given up the missing witnesses.
	}
	return n.witnesses.EnrollUnlessFenced(ctx, outcome, addresses, fences)
}

// EnrollFencedVolumes enrolls the registers at addresses in this cluster again, if the witnesses show that the restore
// which fenced them has failed. If they show that it has succeeded, the leader stops. Only the leader accepts it.
func (n *Node) EnrollFencedVolumes(ctx context.Context, addresses []string) error {
	_, err := n.enrollRegisters(ctx, addresses, n.witnesses.ReadFences(ctx, addresses))
	if !n.witnesses.IsSuperseded() {
		return err
	}
	// The next write to the witnesses ends the term. Only then may the node report that it is superseded.
	return n.callLeader(ctx, func(l *leaderState) error {
		l.gate.idleTicks = witnessRefreshTicks
		l.refreshWitnesses()
		return nil
	})
}

// GetWitnessFailure reports whether the volume at address has recently failed to answer this node as a witness or as a
// candidate of SetWitnesses, and for how long. A leader calls its witnesses every few seconds.
func (n *Node) GetWitnessFailure(address string) (duration time.Duration, isFailing bool) {
	return n.witnesses.GetFailureDuration(address)
}

// ClaimWitness enrolls the register of the volume at address in this cluster, so that it counts for no other. Unless
// the register belongs to a predecessor, the witnesses must show that no restore has replaced this cluster.
func (n *Node) ClaimWitness(ctx context.Context, address string) error {
	addresses := []string{address}
	registers, err := n.enrollRegisters(ctx, addresses, n.witnesses.ReadFences(ctx, addresses))
	if err == nil && len(registers) == 0 {
		return fmt.Errorf("witness %s is unreachable, or a restore is fencing it", address)
	}
	return err
}

// renewWitnessRegisters logs a new register for each witness that has lost its own, so that it counts again.
func (l *leaderState) renewWitnessRegisters() {
	configuration, witnesses := l.configurations.getApplied(), l.node.membership.Load().witnesses
	if l.tickCount%registerRenewalTicks != 0 || len(witnesses) == 0 {
		return
	}
	next := configuration.CloneVT()
	startTask(l.raftLoop, func() (err error) {
		next.Witnesses, err = l.node.enrollWitnesses(l.ctx, witnesses)
		return err
	}, func(err error) error {
		if err != nil || next.EqualVT(configuration) || !l.canChangeConfiguration() ||
			l.configurations.getApplied() != configuration {
			return nil
		}
		return l.proposeConfiguration(next)
	})
}
