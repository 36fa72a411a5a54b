package lease

import (
	"sync/atomic"
	"time"
)

// deadline is the end of a lease. It is safe for concurrent use, and its zero value has passed.
type deadline struct {
	expiry atomic.Pointer[expiry]
}

// expiry has passed once either clock says so. The wall clock can be set back, and the monotonic clock stands still
// while the machine is suspended.
type expiry struct {
	monotonicTime time.Time
	unixNanos     int64
}

// getRemaining returns 0 if e is nil.
func (e *expiry) getRemaining(now time.Time) time.Duration {
	if e == nil {
		return 0
	}
	return max(min(e.monotonicTime.Sub(now), time.Duration(e.unixNanos-now.UnixNano())), 0)
}

// GetRemaining returns for how long after now the lease is held, or 0.
func (d *deadline) GetRemaining(now time.Time) time.Duration {
	return d.expiry.Load().getRemaining(now)
}

// extendUntil never shortens the lease.
func (d *deadline) extendUntil(expiryTime time.Time) {
	next := &expiry{monotonicTime: expiryTime, unixNanos: expiryTime.UnixNano()}
	for {
		current, now := d.expiry.Load(), time.Now()
		if current.getRemaining(now) >= next.getRemaining(now) || d.expiry.CompareAndSwap(current, next) {
			return
		}
	}
}
