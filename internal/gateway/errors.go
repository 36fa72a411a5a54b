package gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/disconnect"
	"github.com/zalvora/zalstore/internal/gateway/socket"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// clientErrorCodes maps the errors of package client. The first match applies.
var clientErrorCodes = []struct {
	class error
	code  s3error.Code
}{
	{client.ErrOutcomeUnknown, s3error.ServiceUnavailable},
	{disconnect.ErrDisconnected, s3error.InvalidRequest},
	{client.ErrOverloaded, s3error.SlowDown},
	{client.ErrFull, s3error.InsufficientStorage},
	{client.ErrUnreadable, s3error.ServiceUnavailable},
	{client.ErrRaiseRequired, s3error.ServiceUnavailable},
	{client.ErrUnavailable, s3error.ServiceUnavailable},
	{context.DeadlineExceeded, s3error.ServiceUnavailable},
	{context.Canceled, s3error.ServiceUnavailable},
	{client.ErrKeyNotFound, s3error.NoSuchKey},
	{client.ErrVersionNotFound, s3error.NoSuchVersion},
	{client.ErrVersionIsDeleteMarker, s3error.MethodNotAllowed},
	{client.ErrBucketNotFound, s3error.NoSuchBucket},
	{client.ErrUploadNotFound, s3error.NoSuchUpload},
	{client.ErrLocked, s3error.AccessDenied},
	{client.ErrLockNotEnabled, s3error.InvalidRequest},
	{client.ErrInvalidBucketState, s3error.InvalidBucketState},
	{client.ErrPreconditionFailed, s3error.PreconditionFailed},
	{client.ErrBucketExists, s3error.BucketAlreadyOwnedByYou},
	{client.ErrBucketNotEmpty, s3error.BucketNotEmpty},
	{client.ErrInvalidBucketName, s3error.InvalidBucketName},
	{client.ErrInvalidRange, s3error.InvalidRange},
	{client.ErrInvalidPart, s3error.InvalidPart},
	{client.ErrInvalidPartOrder, s3error.InvalidPartOrder},
	{client.ErrPartTooSmall, s3error.EntityTooSmall},
	{client.ErrTooLarge, s3error.EntityTooLarge},
	{client.ErrSizeMismatch, s3error.IncompleteBody},
	{client.ErrBadDigest, s3error.BadDigest},
	{client.ErrInvalidTags, s3error.InvalidTag},
	{client.ErrPublicAccessBlocked, s3error.AccessDenied},
	{client.ErrInvalidPolicy, s3error.MalformedPolicy},
	{client.ErrUnsupported, s3error.NotImplemented},
	{client.ErrInvalidArgument, s3error.InvalidArgument},
}

// translateError returns what the S3 client is told about err. The details of a server error name the addresses of
// nodes, so they go only to the log.
func translateError(err error) *s3error.Error {
	err = unwrapGuardError(err)
	if s3Err, ok := errors.AsType[*s3error.Error](err); ok {
		return s3Err
	}
	for _, mapping := range clientErrorCodes {
		if !errors.Is(err, mapping.class) {
			continue
		}
		if mapping.code.IsServerError() {
			err = mapping.class
		}
		return &s3error.Error{Code: mapping.code, Message: err.Error()}
	}
	return &s3error.Error{Code: s3error.InternalError, Message: "internal error: see the gateway's log"}
}

// unwrapGuardError returns the refusal that ended a write, unless an earlier attempt of it may have taken effect.
func unwrapGuardError(err error) error {
	if refusal, ok := errors.AsType[disconnect.GuardError](err); ok && !errors.Is(err, client.ErrOutcomeUnknown) {
		return refusal.Cause
	}
	return err
}

// isClientDisconnected is false for the refusal of a guard, although that matches disconnect.ErrDisconnected.
func isClientDisconnected(err error) bool {
	_, isRefusal := errors.AsType[disconnect.GuardError](err)
	return errors.Is(err, socket.ErrWriteFailed) || errors.Is(err, disconnect.ErrDisconnected) && !isRefusal
}

type errorDocument struct {
	Code       string
	Message    string
	BucketName string    `xml:",omitempty"`
	Key        echoedKey `xml:",omitempty"`
	RequestID  string    `xml:"RequestId"`
	// LastModified is set after a status of 200. It is no date, so that the document fails in a client that decodes it as
	// the result of its copy, as minio-go does before v7.4.0.
	LastModified string `xml:",omitempty"`
}

var slowDownDocument = []byte(xml.Header +
	"<Error><Code>SlowDown</Code><Message>cluster is overloaded</Message></Error>")

// sendSlowDown encodes nothing, because under overload the cost of a refusal is taken from the requests that are
// served.
func (h *handler) sendSlowDown(r *request, cause error) {
	if h.errorLogLimiter.Allow() {
		h.logger.Warn("S3 request refused", "operation", r.operation.name, "error", cause)
	}
	r.errorCode = s3error.SlowDown.Name
	// A failed write means that the client has disconnected.
	_ = r.sendEncodedXML(s3error.SlowDown.Status, slowDownDocument)
}

// reportError records and sends the failure of a request.
func (h *handler) reportError(r *request, err error) {
	if err = unwrapGuardError(err); r.body.hasFailed() && !errors.Is(err, client.ErrOutcomeUnknown) {
		// The decoders of the body may have replaced its error with one of their own.
		err = r.body.err
	}
	if errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrOutcomeUnknown) && !r.hasSentStatus {
		h.sendSlowDown(r, err)
		return
	}
	s3Err := translateError(err)
	isServerError := s3Err.Code.IsServerError()
	r.errorCode = s3Err.Code.Name
	if isClientDisconnected(err) {
		r.errorCode = "ClientDisconnected"
	} else if isServerError && !errors.Is(err, errLogIsBlocked) && h.errorLogLimiter.Allow() {
		h.logger.Warn("S3 request failed", "operation", r.operation.name, "bucket", r.bucket, "key", r.key,
			"request_id", r.id, "error", err)
	}

	if r.hasSentStatus && !r.awaitsDocument {
		// Only a broken connection can now tell the client that the content is incomplete (R10).
		panic(http.ErrAbortHandler)
	}
	if r.operation.name == assumeRoleName {
		_ = r.sendSTSError(s3Err)
		return
	}
	r.setDeleteMarkerHeaders(err)
	document := errorDocument{
		Code: s3Err.Code.Name, Message: s3Err.Message, BucketName: r.bucket, Key: echoedKey(r.key), RequestID: r.id,
	}
	if r.awaitsDocument {
		document.LastModified = "the copy failed with " + document.Code
	}
	// A failed write means that the client has disconnected.
	_ = r.sendXML(s3Err.Code.Status, xml.Name{Local: "Error"}, document)
}
