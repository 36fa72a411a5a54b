package consensuspb

import (
	"cmp"
	"fmt"
)

// Compare orders positions as Raft orders logs. nil is the position of an empty log.
func (p *LogPosition) Compare(other *LogPosition) int {
	return cmp.Or(cmp.Compare(p.GetTerm(), other.GetTerm()), cmp.Compare(p.GetIndex(), other.GetIndex()))
}

// IsBehind reports whether p precedes other.
func (p *LogPosition) IsBehind(other *LogPosition) bool {
	return p.Compare(other) < 0
}

// Describe formats p for an error message.
func (p *LogPosition) Describe() string {
	return fmt.Sprintf("index %d of term %d", p.GetIndex(), p.GetTerm())
}

// GetLaterPosition returns the higher of two positions.
func GetLaterPosition(first, second *LogPosition) *LogPosition {
	if first.IsBehind(second) {
		return second
	}
	return first
}
