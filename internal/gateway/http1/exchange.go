package http1

import (
	"net/http"
	"sync"
)

// exchange is the memory of one request and its response. It is pooled rather than kept by the connection, so that an
// idle connection holds none and a new request gets memory that is still in the processor's cache.
type exchange struct {
	plainRequest plainRequest
	response     response
}

var exchangePool = sync.Pool{New: func() any {
	return &exchange{plainRequest: plainRequest{header: http.Header{}}, response: response{header: http.Header{}}}
}}

func acquireExchange() *exchange {
	return exchangePool.Get().(*exchange)
}

func (e *exchange) release() {
	// A map never shrinks, so a large one would slow down every later request.
	if max(len(e.plainRequest.header), len(e.response.header)) > maxPlainFieldCount {
		return
	}
	e.plainRequest.reset()
	clear(e.response.header)
	e.response = response{header: e.response.header}
	exchangePool.Put(e)
}
