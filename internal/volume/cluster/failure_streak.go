package cluster

import (
	"sync"
	"time"
)

// persistentFailureDuration exceeds an election, and the interval between two attempts.
const persistentFailureDuration = time.Minute

// failureStreak tells whether an operation that is being repeated keeps failing. It is safe for concurrent use.
type failureStreak struct {
	mutex               sync.Mutex
	firstTime, lastTime time.Time
}

func (s *failureStreak) recordResult(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); err == nil {
		s.firstTime, s.lastTime = time.Time{}, time.Time{}
	} else if now.Sub(s.lastTime) > persistentFailureDuration {
		s.firstTime, s.lastTime = now, now
	} else {
		s.lastTime = now
	}
}

func (s *failureStreak) isPersistent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastTime.Sub(s.firstTime) > persistentFailureDuration &&
		time.Since(s.lastTime) <= persistentFailureDuration
}
