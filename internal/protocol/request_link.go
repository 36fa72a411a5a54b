package protocol

import (
	"encoding/hex"
	"strings"
)

// requestLinkTag is part of the stored format of an Outcome.
const requestLinkTag = "link to request "

// NewRequestLink returns a mutation that changes nothing, and whose stored outcome names the request targetID. It
// makes a request whose ID depends on its content findable before that content has been read (R5).
func NewRequestLink(targetID []byte) *Mutation {
	return &Mutation{Operation: &Mutation_RefuseRequest{
		RefuseRequest: &RefuseRequest{
			Code: Code_PRECONDITION_FAILED, Message: requestLinkTag + hex.EncodeToString(targetID),
		},
	}}
}

// GetLinkedRequestID returns nil unless a mutation of NewRequestLink stored the outcome, which may be nil.
func (o *Outcome) GetLinkedRequestID() []byte {
	digits, isLink := strings.CutPrefix(o.GetMessage(), requestLinkTag)
	if id, err := hex.DecodeString(digits); isLink && err == nil {
		return id
	}
	return nil
}
