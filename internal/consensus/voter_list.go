package consensus

// ListVoters returns the addresses of the members that vote.
func (s Status) ListVoters() (addresses []string) {
	for _, member := range s.Members {
		if !member.IsLearner {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
