package rpc

// IsLargeTransfer reports whether a Bulk call that transfers transferBytes uses the connections for large transfers.
func IsLargeTransfer(transferBytes int) bool {
	return transferBytes > maxSmallTransferBytes
}

// CountReceivedBytes returns the bytes that the present connections to the peer have read. It falls when one of them is
// replaced.
func (p Peer) CountReceivedBytes() uint64 {
	return p.countReceivedBytes(0)
}

// CountLargeTransferBytes is CountReceivedBytes for the connections that large transfers use.
func (p Peer) CountLargeTransferBytes() uint64 {
	return p.countReceivedBytes(firstLargeTransferSlot)
}

func (p Peer) countReceivedBytes(firstSlot int) (byteCount uint64) {
	for requirement := range p.endpoint.slots {
		for slot := firstSlot; slot < slotCount; slot++ {
			if connection := p.endpoint.slots[requirement][slot].Load(); connection != nil {
				byteCount += connection.readCount.Load()
			}
		}
	}
	return byteCount
}
