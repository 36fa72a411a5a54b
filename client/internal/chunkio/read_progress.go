package chunkio

import (
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	// A read advances in each progressInterval in which its volumes deliver minProgressBytes, which probes alone do not.
	progressInterval = 500 * time.Millisecond
	minProgressBytes = 16 << 10
	// A read that has advanced in minSlowTransferIntervals was limited by a link, and not by an outage.
	minSlowTransferIntervals = 2
	// On a slow link, a read is hedged only if it has not advanced for slowLinkStallTime, or has taken
	// slowLinkHedgeFactor times as long as the last read.
	slowLinkStallTime   = 2 * time.Second
	slowLinkHedgeFactor = 3
)

// readProgress observes the bytes that arrive from the volumes which one read has called. Its times are measured from
// the start of the read.
type readProgress struct {
	// isLarge excludes the bytes of small replies, which have connections of their own.
	isLarge                  bool
	peers                    []rpc.Peer
	byteCount, fastReadCount uint64
	sampleTime, progressTime time.Duration
	advancedIntervalCount    int
}

// addPeer ignores the bytes that peer has delivered so far.
func (p *readProgress) addPeer(peer rpc.Peer) {
	p.peers = append(p.peers, peer)
	p.byteCount += p.countBytes(peer)
}

func (p *readProgress) countBytes(peer rpc.Peer) uint64 {
	if p.isLarge {
		return peer.CountLargeTransferBytes()
	}
	return peer.CountReceivedBytes()
}

// takeSample ignores an interval in which fastReadCount has grown, because its bytes may be those of the other reads.
func (p *readProgress) takeSample(elapsed time.Duration, fastReadCount uint64) {
	if elapsed-p.sampleTime < progressInterval {
		return
	}
	var byteCount uint64
	for _, peer := range p.peers {
		byteCount += p.countBytes(peer)
	}
	if byteCount >= p.byteCount+minProgressBytes && fastReadCount == p.fastReadCount {
		p.progressTime = elapsed
		p.advancedIntervalCount++
	}
	p.byteCount, p.fastReadCount, p.sampleTime = byteCount, fastReadCount, elapsed
}

func (p *readProgress) isSlowTransfer() bool {
	return p.advancedIntervalCount >= minSlowTransferIntervals
}

func (p *readProgress) isStalled(elapsed time.Duration) bool {
	return elapsed-p.progressTime >= slowLinkStallTime
}
