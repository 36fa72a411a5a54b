package gateway

import (
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/gateway/http1"
)

// guardWrite ends an authorized write whose access key is revoked. The sender chooses when its body ends and the
// cluster may be slow, so the key is checked after the body, and again in each attempt to commit, with the connection
// (R23). It returns the first of these checks, for a body whose last byte is not read.
func (h *handler) guardWrite(r *request) (checkDelivery func() error) {
	ctx, key := r.ctx, r.accessKey
	confirmKey := func() error { return h.accessKeys.confirmKey(ctx, key) }
	r.ctx = disconnect.WithGuard(ctx, confirmKey)
	checkDelivery = sync.OnceValue(func() error {
		startTime := time.Now()
		http1.WaitForClose(r.writer, r.authorization.SigningTime)
		admission.RecordDelay(ctx, time.Since(startTime))
		return confirmKey()
	})
	r.body.checkRead = func(isAtEnd bool) error {
		if isAtEnd {
			return checkDelivery()
		}
		return h.accessKeys.rejectRevokedKey(key)
	}
	return checkDelivery
}
