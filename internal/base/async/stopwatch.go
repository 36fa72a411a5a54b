package async

import "time"

// MinPauseDuration is the lateness from which a reading shows that the process did not run.
const MinPauseDuration = time.Second

// Stopwatch measures how long a caller has waited for others, without the pauses of its own process.
type Stopwatch struct {
	elapsed      time.Duration
	lastReadTime time.Time
}

// StartStopwatch returns a stopwatch that begins now.
func StartStopwatch() Stopwatch {
	return Stopwatch{lastReadTime: time.Now()}
}

// GetElapsed returns the measured time. The caller has waited for at most maxWait since the last reading.
func (s *Stopwatch) GetElapsed(maxWait time.Duration) time.Duration {
	now := time.Now()
	if interval := now.Sub(s.lastReadTime); interval < maxWait+MinPauseDuration {
		s.elapsed += interval
	} else {
		s.elapsed += maxWait
	}
	s.lastReadTime = now
	return s.elapsed
}
