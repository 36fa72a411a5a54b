package rollback

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"sync"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/coordinator/liveness"
	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// IssuerConfig holds the dependencies of an Issuer.
type IssuerConfig struct {
	ClusterID protocol.ClusterID
	Checker   *Checker
	Node      *consensus.Node
	Store     *metadata.Store
	Liveness  *liveness.Tracker
	Proposer  *proposer.Proposer
	Client    *rpc.Client
	// Goroutines tracks the calls that outlive a method. Each has a timeout.
	Goroutines *sync.WaitGroup
	Logger     *slog.Logger
}

// Issuer gives marks to the volumes during one leader term. It is safe for concurrent use.
type Issuer struct {
	config      IssuerConfig
	termID      uint64
	issuedMarks *issuedMarks
	markQueues  markQueues
}

// NewIssuer returns the Issuer of a term, which starts from the limits in the store.
func NewIssuer(config IssuerConfig) *Issuer {
	return &Issuer{config: config, termID: generateTermID(), issuedMarks: newIssuedMarks(config.Store.ListVolumes())}
}

func generateTermID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.LittleEndian.Uint64(random[:]) | 1
}

// LogTermID gives the term a random ID as soon as the cluster's version allows it, because a cluster that is rolled
// back uses its terms and indexes again (R20).
func (i *Issuer) LogTermID(ctx context.Context) {
	command := &protocol.Command{Operation: &protocol.Command_SetTermId{
		SetTermId: &protocol.SetTermID{TermId: i.termID},
	}}
	for {
		if i.config.Store.GetClusterVersion() >= protocol.ClusterVersion1 {
			if _, err := i.config.Proposer.Apply(ctx, command); err == nil {
				return
			}
		}
		if !async.Sleep(ctx, protocol.HeartbeatInterval) {
			return
		}
	}
}

// ExchangeMarks answers the mark in heartbeat, which belongs to this cluster. Only the leader gives marks, so a later
// leader contains each of them unless the log was rolled back. It does not block.
func (i *Issuer) ExchangeMarks(heartbeat *protocol.Heartbeat, response *protocol.HeartbeatResponse) {
	mark := i.config.Checker.getEffectiveMark(heartbeat)
	if isContained, _ := i.config.Store.CheckMark(mark); isContained {
		// Without the voters, a volume erases nothing. One that has lost its mark must rely on those of the others.
		if heartbeat.HasLostMark && (!i.config.Checker.HasCheckedAll() || i.config.Store.CountAheadVolumes() > 0) {
			return
		}
		if response.Volume != nil {
			i.updateMarkLimit(heartbeat.VolumeId, true)
			response.Mark, response.MarkSignature = i.IssueMark(heartbeat.VolumeId)
		}
		response.RootKeyHash = uint64(i.config.Store.GetCurrentKeyID().RootKeyHash)
		response.VoterAddresses = i.config.Node.GetStatus().ListVoters()
		return
	}
	// This covers the time until the command applies, and a rollback to a version that has no such command.
	heartbeat.IsWritable = false
	if logged := response.Volume; logged == nil || !logged.CanBecomeAhead() ||
		!i.config.Checker.isMarkCredible(heartbeat) {
		return
	}
	check := &protocol.CheckMark{VolumeId: heartbeat.VolumeId, Mark: mark}
	// The next heartbeat repeats a command that fails.
	i.config.Proposer.Submit(&protocol.Command{Operation: &protocol.Command_CheckMark{CheckMark: check}},
		func(outcome *protocol.Outcome, _ error) {
			if outcome.GetVolume().IsAhead() {
				i.config.Logger.Error("volume has seen changes that the metadata lacks",
					"volume_id", check.VolumeId, "mark_index", heartbeat.Mark.Index)
			}
		})
}

// IssueMark returns the volume's next mark, which is nil unless the applied state has this term's ID.
func (i *Issuer) IssueMark(id protocol.VolumeID) (mark *protocol.Mark, signature uint64) {
	if _, mark = i.config.Store.CheckMark(nil); mark.GetTermId() != i.termID {
		return nil, 0
	}
	index, ok := i.issuedMarks.issueIndex(id, mark.Index)
	if !ok {
		return nil, 0
	}
	mark.ClusterId, mark.Index = i.config.ClusterID, index
	return mark, i.config.Store.SignMark(id, mark)
}
