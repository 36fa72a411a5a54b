package rpc

const (
	// replyWindowBytes bounds the replies that are being prepared or wait for one connection. A payload that awaits its
	// receipt counts twice until its batch is written, so twice this and one more reply must fit maxQueuedBytes.
	replyWindowBytes = (maxQueuedBytes - 2*MaxPayloadBytes) / 2
	// maxWaitingReplies bounds the calls of one connection that wait for the window.
	maxWaitingReplies = 8192
)

// replyWindow holds back large replies until their connection has room. frameWriter.mutex guards the fields.
type replyWindow struct {
	reservedBytes int
	waiting       []waitingReply
}

type waitingReply struct {
	sizeBytes int
	prepare   func()
}

// ReserveSpace calls prepare, in arrival order, once the connection has room for a reply of sizeBytes or has ended. A
// slow connection then delays its replies, instead of holding their memory and overflowing. prepare must not block, and
// completes the call through its argument. If the result is false, too many calls wait and prepare is never called.
func (r Reply[Response]) ReserveSpace(sizeBytes int, prepare func(Reply[Response])) bool {
	w := r.call.writer
	r.call.reservedBytes = sizeBytes
	w.mutex.Lock()
	hasRoom := len(w.window.waiting) < maxWaitingReplies
	if hasRoom {
		w.window.waiting = append(w.window.waiting, waitingReply{sizeBytes, func() { prepare(r) }})
	}
	w.unlockAndAdmitReplies()
	return hasRoom
}

// HasSpace reports whether ReserveSpace would call prepare at once. An inline handler may then reply without it.
func (r Reply[Response]) HasSpace() bool {
	w := r.call.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.window.waiting) == 0 && w.hasReplySpace()
}

// hasReplySpace requires w.mutex.
func (w *frameWriter) hasReplySpace() bool {
	return w.queuedBytes+w.window.reservedBytes < replyWindowBytes
}

func (w *frameWriter) releaseReplySpace(sizeBytes int) {
	w.mutex.Lock()
	w.window.reservedBytes -= sizeBytes
	w.unlockAndAdmitReplies()
}

// unlockAndAdmitReplies releases w.mutex, and prepares the waiting replies for which there is room.
func (w *frameWriter) unlockAndAdmitReplies() {
	window, count := &w.window, 0
	for count < len(window.waiting) && (w.isClosed || w.hasReplySpace()) {
		window.reservedBytes += window.waiting[count].sizeBytes
		count++
	}
	admitted := window.waiting[:count]
	window.waiting = window.waiting[count:]
	w.mutex.Unlock()
	for _, reply := range admitted {
		reply.prepare()
	}
}
