package rpc

// CountReceivedBytes returns the bytes that the present connections to the peer have read. It falls when one of them is
// replaced.
func (p Peer) CountReceivedBytes() (byteCount uint64) {
	for requirement := range p.endpoint.slots {
		for slot := range p.endpoint.slots[requirement] {
			if connection := p.endpoint.slots[requirement][slot].Load(); connection != nil {
				byteCount += connection.readCount.Load()
			}
		}
	}
	return byteCount
}
