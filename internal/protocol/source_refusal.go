package protocol

// sourceRefusalTag is part of the stored format of an Outcome: every release has written exactly this message.
const sourceRefusalTag = "the source of the copy was absent, too short or failed its check"

// NewSourceRefusal returns the mutation that ends a copy which its source refused with code.
func NewSourceRefusal(code Code) *Mutation {
	return &Mutation{Operation: &Mutation_RefuseRequest{
		RefuseRequest: &RefuseRequest{Code: code, Message: sourceRefusalTag},
	}}
}

// IsSourceRefusal reports whether a mutation of NewSourceRefusal stored the outcome, which may be nil.
func (o *Outcome) IsSourceRefusal() bool {
	return o.GetMessage() == sourceRefusalTag
}
