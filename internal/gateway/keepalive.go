package gateway

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"
)

// keepaliveInterval is below the read timeouts of common clients, such as botocore's 60 s. It is above the time in
// which an outage fails the copy of a photo, so that this failure has its own status.
const keepaliveInterval = 25 * time.Second

// runWithKeepalives returns the result of work, which must not touch the response. If work takes longer than interval,
// the response begins with status 200, and the later sendXML only appends its document, even that of an error.
func runWithKeepalives[Result any](r *request, interval time.Duration, work func() (Result, error)) (Result, error) {
	var sender sync.WaitGroup
	isDone := make(chan struct{})
	sender.Go(func() { r.sendKeepalives(interval, isDone) })
	defer sender.Wait()
	defer close(isDone)
	return work()
}

func (r *request) sendKeepalives(interval time.Duration, isDone <-chan struct{}) {
	// XML allows whitespace after the declaration, but not before it.
	for text := xml.Header; ; text = " " {
		select {
		case <-isDone:
			return
		case <-time.After(interval):
		}
		r.sendKeepalive(text)
	}
}

func (r *request) sendKeepalive(text string) {
	if !r.awaitsDocument {
		r.awaitsDocument = true
		r.setHeader("Content-Type", xmlContentType)
		r.sendStatus(http.StatusOK)
	}
	// A write fails after a disconnect, which work notices by itself (R23).
	_, _ = io.WriteString(r.writer, text)
	_ = http.NewResponseController(r.writer).Flush()
}
