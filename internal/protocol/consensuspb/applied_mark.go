package consensuspb

// ConflictsWith reports whether m and other give one term different IDs. Either may be nil.
func (m *AppliedMark) ConflictsWith(other *AppliedMark) bool {
	return m.GetTerm() != 0 && m.GetTerm() == other.GetTerm() &&
		m.TermId != 0 && other.TermId != 0 && m.TermId != other.TermId
}
