package lifecycle

import (
	"slices"

	"github.com/zalvora/zalstore/internal/protocol"
)

// RuleSet indexes a bucket's rules by prefix, so that rules for other prefixes cost a row nothing.
type RuleSet struct {
	rules           []Rule
	indexesByPrefix map[string][]uint32
	// prefixLengths ascends.
	prefixLengths []int
}

// NewRuleSet retains rules.
func NewRuleSet(rules []*protocol.LifecycleRule) *RuleSet {
	s := &RuleSet{indexesByPrefix: map[string][]uint32{}}
	for index, rule := range rules {
		s.rules = append(s.rules, NewRule(rule))
		s.indexesByPrefix[rule.Prefix] = append(s.indexesByPrefix[rule.Prefix], uint32(index))
		s.prefixLengths = append(s.prefixLengths, len(rule.Prefix))
	}
	slices.Sort(s.prefixLengths)
	s.prefixLengths = slices.Compact(s.prefixLengths)
	return s
}

// FindDueRule returns the index of a rule for which Rule.IsDue holds.
func (s *RuleSet) FindDueRule(subject *Subject, clock Clock) (ruleIndex uint32, isFound bool) {
	return s.findRule(subject, clock, false)
}

// findRule takes no function, whose call would move every scanned subject to the heap.
func (s *RuleSet) findRule(
	subject *Subject, clock Clock, isTransition bool,
) (ruleIndex uint32, isFound bool) {
	for _, length := range s.prefixLengths {
		if length > len(subject.Key) {
			break
		}
		for _, index := range s.indexesByPrefix[subject.Key[:length]] {
			rule := s.rules[index]
			if isTransition && rule.IsTransitionDue(subject, clock) || !isTransition && rule.IsDue(subject, clock) {
				return index, true
			}
		}
	}
	return 0, false
}
