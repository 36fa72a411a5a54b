package consensuspb

import (
	"cmp"
	"fmt"
)

// Compare orders positions as Raft orders logs. nil is the position of an empty log.
func (p *Position) Compare(other *Position) int {
	return cmp.Or(cmp.Compare(p.GetTerm(), other.GetTerm()), cmp.Compare(p.GetIndex(), other.GetIndex()))
}

// IsBehind reports whether p precedes other.
func (p *Position) IsBehind(other *Position) bool {
	return p.Compare(other) < 0
}

// Describe formats p for an error message.
func (p *Position) Describe() string {
	return fmt.Sprintf("index %d of term %d", p.GetIndex(), p.GetTerm())
}

// GetLaterPosition returns the higher of two positions.
func GetLaterPosition(first, second *Position) *Position {
	if first.IsBehind(second) {
		return second
	}
	return first
}
