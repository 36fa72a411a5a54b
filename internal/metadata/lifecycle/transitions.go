package lifecycle

import "github.com/zalvora/zalstore/internal/protocol"

// immediatePeriodSeconds is the period of the scan for a transition without an age or a date.
const immediatePeriodSeconds = 60

// IsTransitionDue reports whether r converts subject to stripes.
func (r Rule) IsTransitionDue(subject *Subject, clock Clock) bool {
	var transition *protocol.Transition
	switch subject.Action {
	case protocol.LifecycleAction_EXPIRE_CURRENT:
		transition = r.CurrentTransition
	case protocol.LifecycleAction_EXPIRE_NONCURRENT:
		transition = r.NoncurrentTransition
	}
	return transition != nil && !r.IsDisabled && subject.size >= r.GetMinTransitionBytes() &&
		subject.NewerCount >= transition.KeptNoncurrentCount && transition.DateUnixMs <= clock.ConfirmedUnixMillis &&
		(transition.AgeSeconds == 0 || clock.hasReachedAge(subject.startUnixMillis, transition.AgeSeconds)) &&
		r.matchesFilter(subject)
}

// IsTransitionDue reports whether some rule converts subject, and none removes it.
func (s *RuleSet) IsTransitionDue(subject *Subject, clock Clock) bool {
	if _, isDue := s.findRule(subject, clock, true); !isDue {
		return false
	}
	_, expires := s.FindDueRule(subject, clock)
	return !expires
}

// appendTransitionScan appends the scan of table that transition, which may be nil, needs.
func appendTransitionScan(scans []ScanID, table byte, transition *protocol.Transition, prefix string) []ScanID {
	if transition == nil {
		return scans
	}
	periodSeconds := transition.AgeSeconds
	if periodSeconds == 0 && transition.DateUnixMs == 0 {
		periodSeconds = immediatePeriodSeconds
	}
	return append(scans, newScanID(table|transitionFlag, periodSeconds, prefix))
}
