package rpc

import (
	"sync/atomic"
	"time"
)

// A frame that holds memory may receive no byte for maxStalledChecks intervals. Counting checks instead of time keeps a
// pause of this process from counting against its peers.
const (
	progressCheckInterval = time.Second
	maxStalledChecks      = int(writeTimeout / progressCheckInterval)
	// minReportedBytes exceeds an interval's pings, which a truncated frame would consume as its payload.
	minReportedBytes = 1 << 10
)

// watchProgress ends the connection if its reads stall before stop is called.
func (r frameReader) watchProgress() (stop func()) {
	var isStopped atomic.Bool
	timer := time.AfterFunc(progressCheckInterval, func() { r.checkProgress(&isStopped, 0, 0) })
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

func (r frameReader) checkProgress(isStopped *atomic.Bool, previousReadCount uint64, stalledCount int) {
	readCount := r.readCount.Load()
	if stalledCount++; readCount != previousReadCount {
		stalledCount = 0
	}
	switch {
	case isStopped.Load():
	case stalledCount == maxStalledChecks:
		r.writer.close()
	default:
		if r.reportsProgress && readCount-previousReadCount >= minReportedBytes {
			_ = r.writer.enqueue(frameHeader{kind: kindPong}, nil, nil) // Only a closed writer refuses it.
		}
		time.AfterFunc(progressCheckInterval, func() { r.checkProgress(isStopped, readCount, stalledCount) })
	}
}
