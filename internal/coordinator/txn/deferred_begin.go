package txn

import (
	"errors"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// ErrKeyHasPositions is the error of a Begin that has to go through DeferBegin. Only that allocates a callback.
var ErrKeyHasPositions = errors.New("mutations of the key hold positions")

// deferredBegin is a put that would be aborted by a mutation ahead of it if it began now.
type deferredBegin struct {
	request     *protocol.BeginRequest
	callback    func(*protocol.BeginResponse, error)
	arrivalTime time.Time
}

// DeferBegin is Begin that waits until the positions of the write's key have been used or made void.
func (m *Manager) DeferBegin(request *protocol.BeginRequest, callback func(*protocol.BeginResponse, error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queue := m.getOrCreateQueue(getQueueName(request.Write.Owner))
	queue.deferredBegins = append(queue.deferredBegins, deferredBegin{request, callback, time.Now()})
	m.advanceQueue(queue)
}

// hasPositions reports whether a put of owner has to be deferred. The chunks of uploads are in no queue.
func (m *Manager) hasPositions(owner *protocol.Owner) bool {
	if owner.UploadId != 0 {
		return false
	}
	queue := m.queues[getQueueName(owner)]
	return queue != nil && len(queue.positions) > 0
}

// admitDeferred requires that queue has no position.
func (m *Manager) admitDeferred(queue *keyQueue) {
	begins, positions := queue.deferredBegins, queue.deferredPositions
	queue.deferredBegins, queue.deferredPositions = nil, nil
	for _, deferred := range begins {
		deferred.callback(m.begin(deferred.request, heldLock{}))
	}
	for _, entry := range positions {
		m.enqueuePosition(entry)
	}
}

// heldLock is the sync.Locker of a caller that already holds the manager's mutex.
type heldLock struct{}

func (heldLock) Lock()   {}
func (heldLock) Unlock() {}
