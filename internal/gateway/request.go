package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/gateway/http1"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// request is one S3 request and its response.
type request struct {
	*http.Request
	ctx context.Context
	// id relates a response to the gateway's log.
	id        string
	startTime time.Time
	// trace is nil until the request is authorized.
	trace *requesttrace.Trace
	body  bodyReader

	bucket    string
	key       string
	query     url.Values
	operation *operation
	// versionID is the version that the query selects, and resultVersionID the one that was read, written or deleted.
	versionID, resultVersionID client.VersionID
	// isVirtualHosted means that the bucket is named by the host instead of the path.
	isVirtualHosted bool

	accessKey *accessKey
	// isAuthenticated means that accessKey has signed the request.
	isAuthenticated bool
	// isPublicOnly means that the request has no grant, and succeeds only if its key is public.
	isPublicOnly bool
	// acceptsEqualObject selects handler.putRepeatably for a put.
	acceptsEqualObject bool
	reservations       []reservation
	// requestQuota is set once the request counts against it.
	requestQuota *admission.Quota
	// authorization is the zero value unless the request is signed with Signature Version 4.
	authorization sigv4.Authorization

	writer        http.ResponseWriter
	hasSentStatus bool
	// status is 0 until it is sent. errorCode is the label of a failure in the metrics and the log.
	status    int
	errorCode string
	sentBytes int64
	// awaitsDocument means that sendKeepalives has begun the response, and the root element is still to come.
	awaitsDocument bool
	// object is the memory of the result of handler.openObject.
	object *client.Object
}

var requestPool = sync.Pool{New: func() any { return &request{object: &client.Object{}} }}

func newRequest(writer http.ResponseWriter, httpRequest *http.Request) *request {
	r := requestPool.Get().(*request)
	r.Request, r.ctx, r.body.source = httpRequest, httpRequest.Context(), httpRequest.Body
	r.startTime, r.operation, r.writer = time.Now(), unknownOperation, writer
	r.id = newRequestID()
	return r
}

const requestIDHeader = "X-Amz-Request-Id"

func newRequestID() string {
	return strconv.FormatUint(rand.Uint64()|1<<63, 16)
}

// deriveContext gives an authorized request its ticket and its trace. They share one allocation, which is not pooled,
// because background work may keep the context.
func (r *request) deriveContext(caller *admission.Caller) {
	contexts := new(struct {
		ticket admission.Ticket
		trace  requesttrace.Trace
	})
	contexts.ticket.Init(r.ctx, caller)
	r.ctx, r.trace = &contexts.trace, &contexts.trace
	r.trace.Context, r.trace.StartTime, r.trace.IsLogged = &contexts.ticket, r.startTime, true
	r.trace.EndAt(requesttrace.Authorize, time.Since(r.startTime))
}

func (r *request) release() {
	r.releaseReservations()
	*r = request{object: r.object}
	requestPool.Put(r)
}

// parseTarget sets the bucket, the key and the query. The path is not normalized, because every byte is part of the
// key.
func (r *request) parseTarget(hostSuffix string) (err error) {
	path := strings.TrimPrefix(r.URL.Path, "/")
	if bucket, ok := strings.CutSuffix(normalizeHost(r.Host), hostSuffix); ok {
		r.bucket, r.key, r.isVirtualHosted = bucket, path, true
	} else {
		r.bucket, r.key, _ = strings.Cut(path, "/")
	}
	if r.bucket == "" && path != "" {
		return s3error.InvalidBucketName.Errorf("the path %q has an empty bucket name", r.URL.Path)
	}
	if strings.Count(r.URL.RawQuery, "&") >= http1.MaxFieldCount {
		return s3error.InvalidURI.Errorf("the query has more than %d parameters", http1.MaxFieldCount)
	}
	if r.query, err = sigv4.ParseQuery(r.URL.RawQuery); err != nil {
		return s3error.InvalidURI.Errorf("the query is malformed: %v", err)
	}
	return checkKeyLength(r.key)
}

func checkKeyLength(key string) error {
	if len(key) > client.MaxKeyBytes {
		return s3error.KeyTooLong.Errorf("the key has %d bytes, and the limit is %d", len(key), client.MaxKeyBytes)
	}
	return nil
}

// withIdempotencyToken makes a retry through any gateway the same request (R5). The AWS SDKs repeat an ID in every
// retry, those for PHP and Android under the second name. suffix separates equal mutations. It requires r.accessKey.
func (r *request) withIdempotencyToken(suffix string) context.Context {
	id := r.getInvocationID()
	if id == "" {
		return r.ctx
	}
	return client.WithIdempotencyToken(r.ctx, r.accessKey.ID+"/"+id+suffix)
}

func (r *request) getInvocationID() string {
	return cmp.Or(joinHeader(r.Header, "Amz-Sdk-Invocation-Id"), joinHeader(r.Header, "Aws-Sdk-Invocation-Id"))
}

// normalizeHost returns host in lower case, without a port and without surrounding dots.
func normalizeHost(host string) string {
	return strings.ToLower(strings.Trim((&url.URL{Host: host}).Hostname(), "."))
}

// getObjectURL returns the URL of r.key in the addressing style of the request.
func (r *request) getObjectURL() string {
	scheme, path := "http://", "/"+r.key
	if r.TLS != nil {
		scheme = "https://"
	}
	if !r.isVirtualHosted {
		path = "/" + r.bucket + path
	}
	return scheme + r.Host + sigv4.EncodePath(path)
}

// parseIntParameter returns a non-negative query parameter, or defaultValue if it is absent or empty.
func (r *request) parseIntParameter(name string, defaultValue int) (int, error) {
	return parseCount(name, r.query.Get, defaultValue)
}

// parseCount is parseIntParameter for any source of named values.
func parseCount(name string, getValue func(name string) string, defaultValue int) (int, error) {
	text := getValue(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3error.InvalidArgument.Errorf("%s is %q, expected a non-negative 32-bit integer", name, text)
	}
	return int(value), nil
}

// setHeader sets a response header. name is sent in its given letter case.
func (r *request) setHeader(name, value string) {
	http1.SetHeader(r.writer, name, value)
}

func (r *request) sendStatus(status int) {
	r.releaseSharedReservations()
	r.hasSentStatus, r.status = true, status
	r.writer.WriteHeader(status)
}

// sendNoContent responds with 204 unless err, which it returns, is set.
func (r *request) sendNoContent(err error) error {
	if err == nil {
		r.sendStatus(http.StatusNoContent)
	}
	return err
}
