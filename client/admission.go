package client

import (
	"github.com/zalvora/zalstore/client/internal/admission"
	"github.com/zalvora/zalstore/internal/protocol"
)

// maxWritingUtilization is the part of the upload budget that may wait for the cluster. The rest is left to the bodies
// that have been admitted and are still arriving.
const maxWritingUtilization = 0.85

// Refusals are allocated once, because under overload their cost is taken from the requests that are served.
var (
	errTooManyRequests = newErrorf(ErrOverloaded, "more requests are waiting than the cluster can serve in time")
	errTooManyBytes    = newErrorf(ErrOverloaded,
		"writes that wait for the cluster hold over %.0f%% of the upload buffers", 100*maxWritingUtilization)
)

// checkAdmission runs before a body is read, so that excess load costs neither memory nor hashing.
func (c *Client) checkAdmission(kind admission.Kind) error {
	if kind == admission.Write &&
		float64(c.writingBytes.Load()) > maxWritingUtilization*float64(c.uploadBudget.GetCapacity()) {
		c.limiter.RecordOverload()
		return errTooManyBytes
	}
	if !c.limiter.Admit(kind) {
		return errTooManyRequests
	}
	return nil
}

// recordWriteEnd passes the result of a chunk write or a mutation to the limiter.
func (c *Client) recordWriteEnd(outcome *protocol.Outcome, err error) {
	if protocol.GetCode(err) == protocol.Code_OVERLOADED {
		c.limiter.RecordOverload()
	}
	c.limiter.RecordEnd(admission.Write, outcome != nil)
}
