package bench

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// fingerprint identifies content. The zero value stands for an absent key.
type fingerprint struct {
	hash uint64
	size int64
}

// tick is a logical time that orders the events of one key.
type tick = uint32

const tickPending tick = math.MaxUint32

// keyVersion is one put or delete. It took effect, if at all, between its start and end.
type keyVersion struct {
	content    fingerprint
	start, end tick
}

// keyHistory decides which contents a linearizable store may return for one key.
type keyHistory struct {
	sequence uint64

	mutex    sync.Mutex
	versions []keyVersion
	clock    tick
	// floor is the latest start of a version that is known to have taken effect. It has replaced every version that
	// ended before that start.
	floor tick
}

// beginWrite records a write before it is sent. One that fails is never ended, because it may still take effect.
func (k *keyHistory) beginWrite(content fingerprint) (versionIndex int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.clock++
	k.versions = append(k.versions, keyVersion{content: content, start: k.clock, end: tickPending})
	return len(k.versions) - 1
}

func (k *keyHistory) endWrite(versionIndex int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.markEffective(&k.versions[versionIndex])
}

func (k *keyHistory) markEffective(version *keyVersion) {
	if version.end == tickPending {
		k.clock++
		version.end, k.floor = k.clock, max(k.floor, version.start)
	}
}

// beginRead returns the floor to pass to verifyRead.
func (k *keyHistory) beginRead() tick {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.floor
}

// verifyRead reports whether actual is a version that had not been replaced when the read began.
func (k *keyHistory) verifyRead(floor tick, actual fingerprint) bool {
	// Shorter contents, and absence, can belong to several versions, so they prove nothing about one of them.
	const minUniqueBytes = 8
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for index, version := range slices.Backward(k.versions) {
		if version.content == actual && version.end > floor {
			if actual.size >= minUniqueBytes {
				k.markEffective(&k.versions[index])
			}
			return true
		}
	}
	return false
}

func (k *keyHistory) isDeleted() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.versions[len(k.versions)-1].content == fingerprint{}
}

// keySet lists the keys whose first put was acknowledged, oldest first. Readers take no lock.
type keySet struct {
	appendMutex sync.Mutex
	keys        atomic.Pointer[[]*keyHistory]
}

func (s *keySet) listKeys() []*keyHistory {
	if keys := s.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

func (s *keySet) addKeys(added ...*keyHistory) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.keys.Store(new(append(s.listKeys(), added...)))
}
