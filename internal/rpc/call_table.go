package rpc

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

const callShardCount = 8

// pendingCall is a call that awaits its reply. Whoever removes it from its callTable completes it.
type pendingCall struct {
	method        *untypedMethod
	callback      any
	transferBytes int
}

func (c pendingCall) fail(address string, err error) {
	c.method.invokeCallback(c.callback, nil, nil, c.method.wrapError(address, err))
}

// callTable holds the pending calls of one connection by ID. It is sharded so that the goroutine that reads the replies
// does not queue behind thousands of callers.
type callTable [callShardCount]struct {
	mutex sync.Mutex
	calls map[uint64]pendingCall
	_     cpu.CacheLinePad
}

func (t *callTable) add(callID uint64, call pendingCall) {
	shard := &t[callID%callShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.calls == nil {
		shard.calls = map[uint64]pendingCall{}
	}
	shard.calls[callID] = call
}

func (t *callTable) remove(callID uint64) (pendingCall, bool) {
	shard := &t[callID%callShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	call, isPresent := shard.calls[callID]
	delete(shard.calls, callID)
	return call, isPresent
}

func (t *callTable) removeAll() (calls []pendingCall) {
	for index := range t {
		shard := &t[index]
		shard.mutex.Lock()
		calls, shard.calls = slices.AppendSeq(calls, maps.Values(shard.calls)), nil
		shard.mutex.Unlock()
	}
	return calls
}

func (t *callTable) isEmpty() bool {
	callCount := 0
	for index := range t {
		shard := &t[index]
		shard.mutex.Lock()
		callCount += len(shard.calls)
		shard.mutex.Unlock()
	}
	return callCount == 0
}
