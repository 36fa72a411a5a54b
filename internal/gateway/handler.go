package gateway

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/gateway/cors"
)

// An outage fails every request, so the log gets a sample of the failures and the metrics count all of them.
const maxErrorLogsPerSecond = 10

// handler is used without http.ServeMux, which would redirect keys such as "a//b" and "../a" to other keys.
type handler struct {
	client          *client.Client
	region          string
	hostSuffix      string
	accessKeys      *accessKeyCache
	corsCache       *otter.Cache[string, *cors.Configuration]
	seenBuckets     *otter.Cache[string, struct{}]
	metrics         *metrics
	logger          *slog.Logger
	requestLog      *requestLog
	errorLogLimiter *rate.Limiter
	// anonymousKey has no grant. All unsigned requests belong to it, so that together they get one share (R24).
	anonymousKey *accessKey
	// requestQuota divides the connections among the access keys.
	requestQuota admission.Quota
}

func newHandler(config *Config, keyMirror *client.AccessKeyMirror) *handler {
	accessKeys := newAccessKeyCache(keyMirror.List, config.SpoolDirectory)
	return &handler{
		client:          config.Client,
		region:          config.Region,
		hostSuffix:      "." + normalizeHost(config.Domain),
		accessKeys:      accessKeys,
		anonymousKey:    &accessKey{share: newKeyShare(accessKeys.largeDocuments)},
		requestQuota:    admission.Quota{Capacity: config.MaxConnections},
		corsCache:       newCORSCache(),
		seenBuckets:     newSeenBuckets(),
		metrics:         newMetrics(config.Registerer),
		logger:          config.Logger,
		requestLog:      newRequestLog(config),
		errorLogLimiter: rate.NewLimiter(maxErrorLogsPerSecond, maxErrorLogsPerSecond),
	}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	r := newRequest(writer, httpRequest)
	defer r.release()
	h.metrics.activeRequests.Inc()
	defer h.finishRequest(r)
	r.setHeader(requestIDHeader, r.id)
	if err := h.serveRequest(r); err != nil {
		h.reportError(r, err)
	}
}

func (h *handler) finishRequest(r *request) {
	duration := time.Since(r.startTime)
	h.metrics.finishRequest(r, duration)
	h.requestLog.logRequest(r, duration)
}

// serveRequest reads no byte of the body before the request is authorized, so a client that sent
// "Expect: 100-continue" is refused without transmitting it.
func (h *handler) serveRequest(r *request) error {
	if err := r.parseTarget(h.hostSuffix); err != nil {
		return err
	}
	// Errors need CORS headers too, or a page cannot read them.
	if err := h.setCORSHeaders(r); err != nil {
		return err
	}
	r.prepareAnonymousRead()
	operation, err := findOperation(r)
	if err != nil {
		return err
	}
	r.operation = operation
	if operation.access != accessUnsigned {
		if err := h.authorizeRequest(r); err != nil {
			return err
		}
		if err := rejectUnsupportedHeaders(r.Header, operation.access); err != nil {
			return err
		}
	}
	if err := r.selectVersion(); err != nil {
		return err
	}
	if operation.access.isWrite() {
		return h.serveWrite(r)
	}
	return operation.serve(h, r)
}

func (h *handler) serveWrite(r *request) error {
	if err := r.operation.rejectIgnoredHeaders(r.Header); err != nil {
		return err
	}
	r.ctx = r.withRequestIdentity(nil)
	err := cmp.Or(r.rejectUnusedTags(), r.rejectUnusedLock(), r.checkTagAccess(joinHeader(r.Header, taggingHeader) != ""),
		h.confirmPublicACL(r, r.Header[aclHeader]), h.confirmEncryption(r, r.Header))
	if checkDelivery := h.guardWrite(r); err == nil && r.ContentLength == 0 {
		err = checkDelivery()
	}
	switch {
	case err != nil:
		return err
	case r.isPresignedV2():
		return h.restrictVersion2Write(r)
	default:
		return r.operation.serve(h, r)
	}
}
