package registry

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// refusalLifetime exceeds the time between two attempts of a process that exits and is restarted.
	refusalLifetime = 15 * time.Second
	maxRefusalCount = 1024
)

// refusalLog holds the recent refusals of registrations, by address. Its zero value is empty.
type refusalLog struct {
	mutex    sync.Mutex
	refusals map[string]refusal
}

type refusal struct {
	message              string
	reportTime, lastTime time.Time
	// soleHeartbeat is nil unless that one heartbeat of another process with the same disk has caused every refusal.
	soleHeartbeat *protocol.Heartbeat
}

func (r refusal) isListed() bool {
	return !r.lastTime.Before(r.reportTime)
}

// add records a refusal, which is listed once it has been repeated for reportDelay.
func (r *refusalLog) add(address string, cause error, reportDelay time.Duration) {
	r.addConflict(address, cause, reportDelay, nil)
}

// addConflict is add for a refusal that heartbeat has caused, which may be nil.
func (r *refusalLog) addConflict(
	address string, cause error, reportDelay time.Duration, heartbeat *protocol.Heartbeat,
) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	entry, isKnown := r.refusals[address]
	if !isKnown {
		if len(r.refusals) >= maxRefusalCount {
			return
		}
		entry.reportTime, entry.soleHeartbeat = time.Now().Add(reportDelay), heartbeat
	} else if entry.soleHeartbeat != heartbeat {
		entry.soleHeartbeat = nil
	}
	if r.refusals == nil {
		r.refusals = map[string]refusal{}
	}
	entry.message, entry.lastTime = cause.Error(), time.Now()
	r.refusals[address] = entry
}

func (r *refusalLog) hasAddress(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	_, isKnown := r.refusals[address]
	return isKnown
}

// mayBeRestart reports whether the refusals of address show no two processes that ran at once. The one heartbeat that
// has caused them may be the last of the sender's previous process.
func (r *refusalLog) mayBeRestart(address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refusals[address].soleHeartbeat != nil
}

func (r *refusalLog) remove(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.refusals, address)
}

func (r *refusalLog) removeExpired() {
	maps.DeleteFunc(r.refusals,
		func(_ string, entry refusal) bool { return time.Since(entry.lastTime) > refusalLifetime })
}

func (r *refusalLog) listMessages() (messages []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExpired()
	for _, entry := range r.refusals {
		if entry.isListed() {
			messages = append(messages, entry.message)
		}
	}
	slices.Sort(messages)
	return messages
}
