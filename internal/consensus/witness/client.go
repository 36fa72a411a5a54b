package witness

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

type (
	callback = func(*consensuspb.WitnessRegister, *buffer.Buffer, error)
	replies  = map[*consensuspb.Witness]*consensuspb.WitnessRegister
)

// Outcome summarizes the replies of the witnesses.
type Outcome struct {
	// HasMajority means that a quorum of each configuration's witnesses replied with the logged register: the write
	// quorum for Write, and otherwise at least the read quorum.
	HasMajority bool
	// IsUnfenced means that enough of the applied configuration's witnesses replied and belong to no other cluster.
	IsUnfenced bool
	// mayBeSuperseded means that most of those witnesses are silent or belong to another cluster, or that there are none.
	// hasForeignRegister means that one of them does belong to another.
	mayBeSuperseded, hasForeignRegister bool
	// ReplyAddresses holds the addresses at which those witnesses replied, with any register.
	ReplyAddresses []string
	// Missing holds the witnesses without such a reply. Write does not wait for all, and leaves it empty.
	Missing []*consensuspb.Witness
	// Term and Position are the highest ones in any such reply.
	Term     uint64
	Position *consensuspb.LogPosition
}

// IsAccepted reports whether the witnesses have recorded a write of term.
func (o Outcome) IsAccepted(term uint64) bool {
	return o.HasMajority && o.Term == term
}

func summarizeReplies(active []*consensuspb.Configuration, received replies, getQuorum Quorum) Outcome {
	hasRegister := func(witness *consensuspb.Witness) bool {
		return received[witness].GetRegisterId() == witness.RegisterId
	}
	var outcome Outcome
	outcome.HasMajority = getQuorum.holdsFor(active, hasRegister)
	for witness, register := range received {
		if hasRegister(witness) {
			outcome.Term = max(outcome.Term, register.Term)
			outcome.Position = consensuspb.GetLaterPosition(outcome.Position, register.Position)
		}
	}
	return outcome
}

// Client calls the witnesses of one cluster. Its methods take the active configurations of a log, the applied one
// first.
type Client struct {
	// GetVolumeAddress, if set before the first call, returns an address that replaces the logged one, or "".
	GetVolumeAddress func(protocol.VolumeID) string
	// IsPredecessor, if set before the first call, reports whether a cluster is known to be earlier than the client's.
	IsPredecessor func(protocol.ClusterID) bool
	// IsUnknownDisk, if set before the first call, reports whether the metadata lists the volume witnessID, and no
	// volume with diskHash.
	IsUnknownDisk func(witnessID protocol.VolumeID, diskHash uint64) bool

	rpc          *rpc.Client
	getClusterID func() protocol.ClusterID
	isSuperseded atomic.Bool
	// isMajorityLost describes the last Write, Read, RaiseTerm or Probe that was not canceled.
	isMajorityLost atomic.Bool
	failures       enrollmentFailures
}

// NewClient returns a client for the cluster that getClusterID names at the time of each call.
func NewClient(client *rpc.Client, getClusterID func() protocol.ClusterID) *Client {
	return &Client{rpc: client, getClusterID: getClusterID}
}

// IsSuperseded reports whether any call has found most witnesses enrolled in another cluster, which replaces this one.
func (c *Client) IsSuperseded() bool {
	return c.isSuperseded.Load()
}

// IsMajorityLost reports whether the last call of the witnesses reached no majority of them.
func (c *Client) IsMajorityLost() bool {
	return c.isMajorityLost.Load()
}

// Write sends term and position to all witnesses and waits for a write quorum. If that is no read quorum, it waits up
// to readQuorumTimeout longer for one.
func (c *Client) Write(
	ctx context.Context, active []*consensuspb.Configuration, term uint64, position *consensuspb.LogPosition,
) Outcome {
	return c.update(ctx, active, term, position, quorum.SyncTimeout, GetWriteQuorum)
}

// Read reads the witnesses. It waits briefly for all of them, because any witness that has a record makes up for
// another whose disk is old.
func (c *Client) Read(ctx context.Context, active []*consensuspb.Configuration) Outcome {
	return c.update(ctx, active, 0, nil, quorum.QueryTimeout, nil)
}

// ReadQuorum is a Read that returns as soon as a read quorum has replied.
func (c *Client) ReadQuorum(ctx context.Context, active []*consensuspb.Configuration) Outcome {
	return c.update(ctx, active, 0, nil, quorum.QueryTimeout, GetReadQuorum)
}

// RaiseTerm is a Read that also raises the witnesses' term to at least term. It waits for required as long as a write
// would, and reports whether that quorum has replied.
func (c *Client) RaiseTerm(
	ctx context.Context, active []*consensuspb.Configuration, term uint64, required Quorum,
) (Outcome, bool) {
	if outcome := c.update(ctx, active, term, nil, quorum.QueryTimeout, nil); required.IsMet(active, outcome.Missing) {
		return outcome, true
	}
	outcome := c.update(ctx, active, term, nil, quorum.SyncTimeout, required)
	return outcome, outcome.HasMajority
}

// Probe reads the witnesses, and waits for every one of them as long as a write would.
func (c *Client) Probe(ctx context.Context, active []*consensuspb.Configuration) Outcome {
	return c.update(ctx, active, 0, nil, quorum.SyncTimeout, nil)
}

func (c *Client) getAddress(witness *consensuspb.Witness) string {
	if c.GetVolumeAddress == nil {
		return witness.Address
	}
	return cmp.Or(c.GetVolumeAddress(witness.VolumeId), witness.Address)
}

// update returns as soon as it has the quorum of getQuorum and a read quorum, or readQuorumTimeout after the former.
// If getQuorum is nil, it waits for all and needs a read quorum.
func (c *Client) update(
	ctx context.Context, active []*consensuspb.Configuration, term uint64, position *consensuspb.LogPosition,
	timeout time.Duration, getQuorum Quorum,
) Outcome {
	var witnesses []*consensuspb.Witness
	for _, configuration := range active {
		witnesses = append(witnesses, configuration.Witnesses...)
	}
	start := func(witness *consensuspb.Witness, onReply callback) rpc.Call {
		request := &consensuspb.WitnessRegister{RegisterId: witness.RegisterId, Term: term, Position: position}
		return consensuspb.MethodUpdateWitness.Start(c.rpc.GetPeer(c.getAddress(witness)), request, nil, onReply)
	}
	gatherContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	isEnough := func(received replies) bool {
		if !summarizeReplies(active, received, getQuorum).HasMajority {
			return false
		}
		hasReadQuorum := summarizeReplies(active, received, GetReadQuorum).HasMajority
		if !hasReadQuorum && timer == nil {
			timer = time.AfterFunc(readQuorumTimeout, cancel)
		}
		return hasReadQuorum
	}
	if getQuorum == nil {
		isEnough, getQuorum = nil, GetReadQuorum
	}
	received, _ := quorum.Gather(gatherContext, timeout, witnesses, start, isEnough)
	if timer != nil {
		timer.Stop()
	}
	maps.DeleteFunc(received, c.isUnrelatedVolume)
	outcome := summarizeReplies(active, received, getQuorum)
	c.checkFence(active[0].Witnesses, received, &outcome)
	if isEnough == nil {
		outcome.Missing = listMissing(witnesses, received)
	}
	if ctx.Err() == nil {
		c.isMajorityLost.Store(!summarizeReplies(active, received, GetWriteQuorum).HasMajority)
	}
	return outcome
}

// checkFence sets the fields of outcome that describe applied, and notes if the cluster is superseded.
func (c *Client) checkFence(applied []*consensuspb.Witness, received replies, outcome *Outcome) {
	foreignCount, intactCount := 0, 0
	for _, witness := range applied {
		if register := received[witness]; register != nil {
			outcome.ReplyAddresses = append(outcome.ReplyAddresses, c.getAddress(witness))
			if c.isForeign(register) {
				foreignCount++
			} else if register.RegisterId == witness.RegisterId {
				intactCount++
			}
		}
	}
	setSize, unfencedCount := len(applied), len(outcome.ReplyAddresses)-foreignCount
	if foreignCount > setSize/2 {
		c.isSuperseded.Store(true)
	}
	outcome.mayBeSuperseded = setSize == 0 || setSize-unfencedCount > setSize/2
	outcome.hasForeignRegister = foreignCount > 0
	// A restore of an earlier release has fenced only a majority, so a minority must be unanimous.
	outcome.IsUnfenced = setSize == 0 || unfencedCount > setSize/2 ||
		foreignCount == 0 && unfencedCount >= getUnfencedQuorum(setSize)
	// A successful restore fences more than half. Old disks can imitate at most toleratedLossCount intact registers.
	if 2*foreignCount == setSize && 2*intactCount == setSize && intactCount > toleratedLossCount {
		outcome.IsUnfenced = true
	}
}

// isForeign reports whether register may hold the fence of a later restore.
func (c *Client) isForeign(register *consensuspb.WitnessRegister) bool {
	id := register.GetClusterId()
	return id != 0 && id != c.getClusterID() && (c.IsPredecessor == nil || !c.IsPredecessor(id))
}

// isUnrelatedVolume reports whether register is that of another cluster's member on a disk that this cluster has never
// had. The witness then counts as silent, which is safe whatever that cluster is.
func (c *Client) isUnrelatedVolume(witness *consensuspb.Witness, register *consensuspb.WitnessRegister) bool {
	return register.GetMemberDiskHash() != 0 && register.ClusterId != c.getClusterID() &&
		c.IsUnknownDisk != nil && c.IsUnknownDisk(witness.VolumeId, register.MemberDiskHash)
}

func listMissing(witnesses []*consensuspb.Witness, received replies) (missing []*consensuspb.Witness) {
	for _, witness := range witnesses {
		if received[witness].GetRegisterId() != witness.RegisterId && !slices.ContainsFunc(missing, witness.EqualVT) {
			missing = append(missing, witness)
		}
	}
	return missing
}

// FormatList names witnesses for an operator.
func FormatList(witnesses []*consensuspb.Witness) string {
	names := make([]string, len(witnesses))
	for i, witness := range witnesses {
		names[i] = fmt.Sprintf("volume %d at %s", witness.VolumeId, witness.Address)
	}
	return strings.Join(names, ", ")
}

// Enroll returns those registers of the volumes at addresses that now belong to the client's cluster, by address.
func (c *Client) Enroll(ctx context.Context, addresses []string) map[string]*consensuspb.WitnessRegister {
	return c.enrollSubset(ctx, addresses, addresses, nil)
}

// Fences holds registers by address. An enrollment may take one from another cluster only while it is unchanged.
type Fences map[string]*consensuspb.WitnessRegister

// ReadFences returns those registers at addresses that answer. The result is not nil.
func (c *Client) ReadFences(ctx context.Context, addresses []string) Fences {
	registers, _ := quorum.Gather(ctx, quorum.SyncTimeout, addresses, c.startRegisterRead, nil)
	return registers
}

// enrollSubset calls only subset, and records the rest of addresses as failed. It takes a register from another cluster
// only if fences is nil or has it.
func (c *Client) enrollSubset(
	ctx context.Context, addresses, subset []string, fences Fences,
) map[string]*consensuspb.WitnessRegister {
	start := func(address string, onReply callback) rpc.Call {
		request := &consensuspb.EnrollWitnessRequest{
			ClusterId: c.getClusterID(), KeepsFence: fences != nil && fences[address] == nil,
			ExpectedNonce: fences[address].GetEnrollmentNonce(),
		}
		return consensuspb.MethodEnrollWitness.Start(c.rpc.GetPeer(address), request, nil, onReply)
	}
	registers, _ := quorum.Gather(ctx, quorum.SyncTimeout, subset, start, nil)
	if ctx.Err() == nil {
		c.failures.recordCalls(addresses, func(address string) bool { return registers[address] != nil })
	}
	return registers
}

// EnrollUnlessFenced is Enroll after a Read with outcome. If that cannot exclude the fence of a restore, it enrolls
// only registers that it has read, and fails if one of those or of the witnesses belongs to another cluster.
// A restore may have run since that Read, so it takes from another cluster only fences, which must precede the Read.
func (c *Client) EnrollUnlessFenced(
	ctx context.Context, outcome Outcome, addresses []string, fences Fences,
) (map[string]*consensuspb.WitnessRegister, error) {
	if !outcome.mayBeSuperseded {
		return c.enrollSubset(ctx, addresses, addresses, fences), nil
	}
	registers := c.ReadFences(ctx, addresses)
	index := slices.IndexFunc(addresses, func(address string) bool { return c.isForeign(registers[address]) })
	if index >= 0 && len(outcome.Missing) == 0 && len(outcome.ReplyAddresses) == 0 {
		return nil, fmt.Errorf("a restore has fenced the volume at %s for cluster %016x, which may be later than cluster "+
			"%016x; move the volumes to the latest cluster, or repeat the restore while they run",
			addresses[index], registers[addresses[index]].ClusterId, c.getClusterID())
	}
	if outcome.hasForeignRegister || index >= 0 {
		return nil, fmt.Errorf("a restore has fenced volumes, and only the missing witnesses know whether it has "+
			"replaced this cluster: %s", FormatList(outcome.Missing))
	}
	isSilent := func(address string) bool { return registers[address] == nil }
	return c.enrollSubset(ctx, addresses, slices.DeleteFunc(slices.Clone(addresses), isSilent), fences), nil
}

func (c *Client) startRegisterRead(address string, onReply callback) rpc.Call {
	return consensuspb.MethodUpdateWitness.Start(c.rpc.GetPeer(address), &consensuspb.WitnessRegister{}, nil, onReply)
}
