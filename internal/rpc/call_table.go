package rpc

import (
	"maps"
	"slices"
	"sync"
)

const callShardCount = 32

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
type callTable [callShardCount]callShard

// callShard fills one cache line. IDs are consecutive, so a shard rarely needs its map below callShardCount calls.
type callShard struct {
	mutex sync.Mutex
	// inlineID is 0 unless inlineCall is pending.
	inlineID   uint64
	inlineCall pendingCall
	calls      map[uint64]pendingCall
	_          [8]byte
}

func (t *callTable) add(callID uint64, call pendingCall) {
	shard := &t[callID%callShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.inlineID == 0 {
		shard.inlineID, shard.inlineCall = callID, call
		return
	}
	if shard.calls == nil {
		shard.calls = map[uint64]pendingCall{}
	}
	shard.calls[callID] = call
}

func (t *callTable) remove(callID uint64) (pendingCall, bool) {
	shard := &t[callID%callShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if call := shard.inlineCall; callID == shard.inlineID && callID != 0 {
		shard.inlineID, shard.inlineCall = 0, pendingCall{}
		return call, true
	}
	call, isPresent := shard.calls[callID]
	delete(shard.calls, callID)
	return call, isPresent
}

func (t *callTable) removeAll() (calls []pendingCall) {
	for index := range t {
		shard := &t[index]
		shard.mutex.Lock()
		if shard.inlineID != 0 {
			calls, shard.inlineID, shard.inlineCall = append(calls, shard.inlineCall), 0, pendingCall{}
		}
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
		callCount += len(shard.calls) + int(min(shard.inlineID, 1))
		shard.mutex.Unlock()
	}
	return callCount == 0
}
