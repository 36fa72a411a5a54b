package consensus

// ClearWitnessFailure resets the result of GetWitnessFailure for address.
func (n *Node) ClearWitnessFailure(address string) {
	n.witnesses.ClearFailure(address)
}
