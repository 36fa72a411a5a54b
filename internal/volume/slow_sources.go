package volume

import (
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// slowRangeDuration is the duration of one read above which copies prefer another source.
	slowRangeDuration = 250 * time.Millisecond
	// failedRangeDuration ranks a source whose read has failed behind every slow one.
	failedRangeDuration = time.Hour
	// slowSourceRetryInterval is the time after which one read tests a slow source again.
	slowSourceRetryInterval = 10 * time.Second
)

type slowSource struct {
	duration  time.Duration
	retryTime time.Time
}

// slowSources holds the sources of copies whose last read was slow or has failed. The zero value has none.
type slowSources struct {
	mutex     sync.Mutex
	byAddress map[string]slowSource
}

func (s *slowSources) recordRead(address string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if duration <= slowRangeDuration {
		delete(s.byAddress, address)
		return
	}
	if s.byAddress == nil {
		s.byAddress = map[string]slowSource{}
	}
	s.byAddress[address] = slowSource{duration: duration, retryTime: time.Now().Add(slowSourceRetryInterval)}
}

// selectSource returns the first of sources that is not slow or is due for a retry, or else the least slow one.
func (s *slowSources) selectSource(sources []*protocol.CopySource) *protocol.CopySource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	best := sources[0]
	for _, source := range sources {
		switch record, isSlow := s.byAddress[source.Address]; {
		case !isSlow:
			return source
		case time.Now().After(record.retryTime):
			record.retryTime = time.Now().Add(slowSourceRetryInterval)
			s.byAddress[source.Address] = record
			return source
		case record.duration < s.byAddress[best.Address].duration:
			best = source
		}
	}
	return best
}
