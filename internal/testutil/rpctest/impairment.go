package rpctest

import (
	"math/rand/v2"
	"time"
)

// retransmissionTimeout is the minimum of Linux.
const retransmissionTimeout = 200 * time.Millisecond

// Impairment describes the link of one host. The zero value is a perfect link.
type Impairment struct {
	// LossRatio is the share of the host's writes that arrive, with all later ones, only after a retransmission.
	LossRatio float64
	// BytesPerSecond, if not 0, limits the sum of what the host sends and receives.
	BytesPerSecond int
	// MaxWriteBytes, if not 0, is an MTU black hole: a larger write from or to the host blocks its connection.
	MaxWriteBytes int
}

type impairment struct {
	Impairment
	// idleTime is when the link will have transferred all that was written.
	idleTime time.Time
}

// SetImpairment applies to later writes from and to host.
func (f *Fabric) SetImpairment(host string, description Impairment) {
	f.updateLinks(func() { f.impairments[host] = &impairment{Impairment: description} })
}

// computeImpairmentDelay queues a write of byteCount on the links of both hosts. It requires f.mutex.
func (f *Fabric) computeImpairmentDelay(from, to string, byteCount int) (delay time.Duration) {
	for _, host := range [...]string{from, to} {
		if link := f.impairments[host]; link != nil && link.BytesPerSecond > 0 {
			transmissionDuration := time.Duration(byteCount) * time.Second / time.Duration(link.BytesPerSecond)
			queueDelay := max(time.Until(link.idleTime), 0) + transmissionDuration
			link.idleTime, delay = time.Now().Add(queueDelay), delay+queueDelay
		}
		if link := f.impairments[host]; link != nil && link.MaxWriteBytes > 0 && byteCount > link.MaxWriteBytes {
			delay += time.Hour
		}
	}
	if link := f.impairments[from]; link != nil && rand.Float64() < link.LossRatio {
		delay += retransmissionTimeout
	}
	return delay
}
