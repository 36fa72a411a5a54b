package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// Anyone can send requests without a valid signature, so their records are limited.
	maxUnauthenticatedRecordsPerSecond = 100
	maxUnauthenticatedRecordBurst      = 1000
	// maxLoggedValueBytes cuts what a request controls, but no valid bucket and key.
	maxLoggedValueBytes = client.MaxKeyBytes + 128
)

// requestLog records writes, denials and slow requests, or all requests.
type requestLog struct {
	handler       slog.Handler
	writeThrough  func(writeRecords func()) error
	logsAll       bool
	slowThreshold time.Duration

	unauthenticatedLimiter *rate.Limiter
	suppressedCount        atomic.Int64
}

func newRequestLog(config *Config) *requestLog {
	return &requestLog{
		handler: config.RequestLogger.Handler(), logsAll: config.LogsAllRequests, slowThreshold: config.SlowRequestThreshold,
		unauthenticatedLimiter: rate.NewLimiter(maxUnauthenticatedRecordsPerSecond, maxUnauthenticatedRecordBurst),
		writeThrough:           config.WriteThroughLog,
	}
}

// isSelected omits writes that an overload has refused, which had no effect and must stay cheap.
func (l *requestLog) isSelected(r *request, duration time.Duration) bool {
	if l.logsAll {
		return true
	}
	isWrite := r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodOptions
	if (!isWrite || r.errorCode == s3error.SlowDown.Name) && r.status != http.StatusForbidden &&
		duration < l.slowThreshold {
		return false
	}
	if r.isAuthenticated || l.unauthenticatedLimiter.Allow() {
		return true
	}
	l.suppressedCount.Add(1)
	return false
}

// logRequest follows the response.
func (l *requestLog) logRequest(r *request, duration time.Duration) {
	if !l.isSelected(r, duration) || !l.handler.Enabled(r.ctx, slog.LevelInfo) {
		return
	}
	record := newRequestRecord(r, loggedObject{r.key, r.versionID, r.resultVersionID})
	record.addString("copy_source", joinHeader(r.Header, copySourceHeader))
	record.addCount("status", int64(cmp.Or(r.status, http.StatusOK)))
	record.addString("error", r.errorCode)
	record.addCount("received_bytes", r.body.readBytes)
	record.addCount("sent_bytes", r.sentBytes)
	record.addCount("duration_us", duration.Microseconds())
	if l.suppressedCount.Load() > 0 {
		record.addCount("suppressed", l.suppressedCount.Swap(0))
	}
	if r.trace != nil {
		r.trace.EndAt(requesttrace.Respond, duration)
		for name, stageDuration := range r.trace.ListStages() {
			record.stages = append(record.stages, slog.Int64(name, stageDuration.Microseconds()))
		}
		record.attributes = append(record.attributes, slog.GroupAttrs("stage_us", record.stages...))
	}
	record.write(r.ctx, l.handler, r.startTime.Add(duration), "request")
}

var errLogIsBlocked = s3error.SlowDown.Errorf("the gateway's log has not accepted the record of the delete")

// logDeleteAhead precedes the delete of one key, which must not run after an error. Neither a slow reader of the log
// nor a kill can then hide a delete that took effect. It may be called concurrently.
func (l *requestLog) logDeleteAhead(r *request, object loggedObject) error {
	if l.writeThrough == nil || !l.handler.Enabled(r.ctx, slog.LevelInfo) {
		return nil
	}
	if l.writeThrough(func() { newRequestRecord(r, object).write(r.ctx, l.handler, time.Now(), "delete begins") }) != nil {
		return errLogIsBlocked
	}
	return nil
}

// logBulkDelete records one key of DeleteObjects. It may be called concurrently.
func (l *requestLog) logBulkDelete(r *request, object loggedObject, err error) {
	if !l.handler.Enabled(r.ctx, slog.LevelInfo) {
		return
	}
	record := newRequestRecord(r, object)
	if err != nil {
		record.addString("error", translateError(err).Code.Name)
	}
	record.write(r.ctx, l.handler, time.Now(), "bulk delete")
}

// requestRecord is pooled, because a slog.Record allocates for more than 5 attributes.
type requestRecord struct {
	attributes, stages []slog.Attr
}

var requestRecordPool = sync.Pool{New: func() any { return &requestRecord{} }}

// loggedObject tells the removal of a version, which names it, from the addition of a delete marker.
type loggedObject struct {
	key                           string
	requestedVersionID, versionID client.VersionID
}

// newRequestRecord omits the query and the headers that can hold a signature.
func newRequestRecord(r *request, object loggedObject) *requestRecord {
	record := requestRecordPool.Get().(*requestRecord)
	record.addString("request_id", r.id)
	record.addString("operation", r.operation.name)
	record.addString("bucket", r.bucket)
	record.addString("key", object.key)
	record.addString("requested_version_id", string(object.requestedVersionID))
	record.addString("version_id", string(object.versionID))
	record.addString("bypass_governance", joinHeader(r.Header, bypassHeader))
	switch {
	case r.isAuthenticated:
		record.addString("access_key", r.accessKey.ID)
	case r.accessKey != nil:
		record.addString("unverified_access_key", r.accessKey.ID)
	default:
		record.addString("unverified_access_key", cmp.Or(r.authorization.AccessKeyID, r.query.Get("AWSAccessKeyId")))
	}
	record.addString("remote_address", r.RemoteAddr)
	record.addString("forwarded_for", joinHeader(r.Header, "X-Forwarded-For"))
	return record
}

// addString omits an empty value.
func (r *requestRecord) addString(name, value string) {
	if value != "" {
		r.attributes = append(r.attributes, slog.String(name, value[:min(len(value), maxLoggedValueBytes)]))
	}
}

// addCount omits 0.
func (r *requestRecord) addCount(name string, value int64) {
	if value != 0 {
		r.attributes = append(r.attributes, slog.Int64(name, value))
	}
}

// write releases r. handler must not retain the attributes, which slog's own handlers do not.
func (r *requestRecord) write(ctx context.Context, handler slog.Handler, now time.Time, message string) {
	record := slog.NewRecord(now, slog.LevelInfo, message, 0)
	record.AddAttrs(slog.GroupAttrs("", r.attributes...)) // A group without a name is inlined.
	_ = handler.Handle(ctx, record)
	clear(r.attributes)
	r.attributes, r.stages = r.attributes[:0], r.stages[:0]
	requestRecordPool.Put(r)
}
