package gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/gateway/http1"
	"github.com/zalvora/zalstore/internal/gateway/s3error"
)

const (
	// maxDeliveryDelay is below TCP's retransmission timeout. A request that may be older when it has been read may have
	// been retransmitted after its sender had closed the connection.
	maxDeliveryDelay = 200 * time.Millisecond
	// probeTimeout bounds the wait for a sender while its write holds a position.
	probeTimeout = time.Second
)

// writeGuard ends a write whose sender has given up (R23) or whose access key has been revoked. The sender chooses when
// its body ends and the cluster may be slow, so neither is known from the request's header.
type writeGuard struct {
	ctx        context.Context
	writer     http.ResponseWriter
	accessKeys *accessKeyCache
	accessKey  *accessKey
	// responseLock is held to write to the response while the guard may run.
	responseLock chan struct{}
}

// guardWrite checks an authorized write at the end of its body, and again in each attempt to commit it. It returns the
// first of these checks, for a body whose last byte is not read.
func (h *handler) guardWrite(r *request) (checkDelivery func() error) {
	r.responseLock = make(chan struct{}, 1)
	guard := &writeGuard{r.ctx, r.writer, h.accessKeys, r.accessKey, r.responseLock}
	r.ctx = disconnect.WithGuard(r.ctx, func() error { return guard.checkSender(http1.MaxProbeAge, probeTimeout) })
	checkDelivery = func() error { return guard.checkSender(maxDeliveryDelay, h.idleTimeout) }
	r.body.checkRead = func(isAtEnd bool) error {
		if isAtEnd {
			return checkDelivery()
		}
		return h.accessKeys.rejectRevokedKey(guard.accessKey)
	}
	return checkDelivery
}

func (g *writeGuard) checkSender(maxAge, timeout time.Duration) error {
	g.responseLock <- struct{}{}
	err := http1.ConfirmSender(g.writer, maxAge, timeout)
	<-g.responseLock
	if errors.Is(err, http1.ErrSenderSilent) {
		return s3error.RequestTimeout.Errorf("%v", err)
	} else if err != nil {
		return err
	}
	return g.accessKeys.confirmKey(g.ctx, g.accessKey)
}
