// Package proposer logs metadata commands on behalf of one leader term.
package proposer

import (
	"context"
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Node is the part of *consensus.Node that a Proposer uses.
type Node interface {
	Propose(term uint64, command []byte, maxDelay time.Duration, proposal consensus.Proposal) error
	GetStatus() consensus.Status
}

// Callback receives the outcome of an applied command, or an error if there is none to report. It must not block.
type Callback func(*protocol.Outcome, error)

// Proposer logs commands in one term only, so work that outlives its term cannot change the metadata. Its errors
// have protocol codes.
type Proposer struct {
	node Node
	term uint64
}

// New returns a proposer for term.
func New(node Node, term uint64) *Proposer {
	return &Proposer{node: node, term: term}
}

// GetTerm returns the term in which commands are logged.
func (p *Proposer) GetTerm() uint64 {
	return p.term
}

// GetLogTime returns the current log time in milliseconds.
func (p *Proposer) GetLogTime() int64 {
	return p.node.GetStatus().LogTime
}

// GetClusterVersion returns a version that every command proposed from now on has at least.
func (p *Proposer) GetClusterVersion() protocol.ClusterVersion {
	return p.node.GetStatus().ClusterVersion
}

// OnApplied implements consensus.Proposal.
func (c Callback) OnApplied(result any, err error) {
	if err != nil {
		c(nil, ConvertError(err))
		return
	}
	c(result.(*protocol.Outcome), nil)
}

// Start proposes command without blocking. Accepted commands enter the log in call order. If Start returns nil,
// callback is called once, and never within Start. It refuses a command with anything that is unknown, above the
// cluster's version (R18) or too large, and one that would store an uncertain date (R27).
func (p *Proposer) Start(command *protocol.Command, callback Callback) error {
	return p.StartEncoded(0, p.Encode(command), callback)
}

// StartEncoded is Start for the result of Encode. The command may wait up to maxDelay to share a log entry with a later
// one.
func (p *Proposer) StartEncoded(maxDelay time.Duration, command EncodedCommand, callback Callback) error {
	if p.IsUndatable(command.message) {
		return ErrDateUncertain
	}
	if command.err != nil {
		return command.err
	}
	return ConvertError(p.node.Propose(p.term, command.data, maxDelay, callback))
}

// Submit is Start that reports a refusal through callback.
func (p *Proposer) Submit(command *protocol.Command, callback Callback) {
	p.SubmitEncoded(p.Encode(command), callback)
}

// SubmitEncoded is Submit for the result of Encode.
func (p *Proposer) SubmitEncoded(command EncodedCommand, callback Callback) {
	if err := p.StartEncoded(0, command, callback); err != nil {
		callback(nil, err)
	}
}

// Apply proposes command and waits until it has been applied. An outcome other than Code_OK is an error.
func (p *Proposer) Apply(ctx context.Context, command *protocol.Command) (*protocol.Outcome, error) {
	var outcome *protocol.Outcome
	result := make(chan error, 1)
	err := p.Start(command, func(applied *protocol.Outcome, err error) {
		outcome = applied
		result <- RequireSuccess(applied, err)
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-result:
		return outcome, err
	case <-ctx.Done():
		return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "wait for command: %v", context.Cause(ctx))
	}
}

// RequireSuccess converts the arguments of a Callback to an error, which is nil only for an outcome of Code_OK.
func RequireSuccess(outcome *protocol.Outcome, err error) error {
	if err == nil && outcome.Code != protocol.Code_OK {
		return protocol.Errorf(outcome.Code, "%s", outcome.Message)
	}
	return err
}

// ConvertError gives an error of package consensus its protocol code. It returns any other err unchanged.
func ConvertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrNotLeader):
		return protocol.NewNotLeaderError()
	case errors.Is(err, consensus.ErrOutcomeUnknown):
		return protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "%v", err)
	case errors.Is(err, consensus.ErrOverloaded):
		return protocol.Errorf(protocol.Code_OVERLOADED, "%v", err)
	case errors.Is(err, consensus.ErrUnavailable):
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "%v", err)
	case errors.Is(err, consensus.ErrChangeRefused):
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "%v", err)
	case errors.Is(err, consensus.ErrCommandTooLarge):
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "%v", err)
	default:
		return err
	}
}
