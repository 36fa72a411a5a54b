// Package s3error defines the errors that the gateway reports to S3 clients.
package s3error

import (
	"fmt"
	"net/http"
)

// Code is an S3 error code with its HTTP status. errors.Is(err, code) reports whether err has that code.
type Code struct {
	Name   string
	Status int
}

// Clients retry InternalError, RequestTimeout, ServiceUnavailable and SlowDown, and no other code.
var (
	AccessDenied                      = Code{"AccessDenied", http.StatusForbidden}
	AccessForbidden                   = Code{"AccessForbidden", http.StatusForbidden}
	AuthorizationHeaderMalformed      = Code{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	AuthorizationQueryParametersError = Code{"AuthorizationQueryParametersError", http.StatusBadRequest}
	BadDigest                         = Code{"BadDigest", http.StatusBadRequest}
	BucketAlreadyOwnedByYou           = Code{"BucketAlreadyOwnedByYou", http.StatusConflict}
	BucketNotEmpty                    = Code{"BucketNotEmpty", http.StatusConflict}
	EntityTooLarge                    = Code{"EntityTooLarge", http.StatusBadRequest}
	EntityTooSmall                    = Code{"EntityTooSmall", http.StatusBadRequest}
	ExpiredToken                      = Code{"ExpiredToken", http.StatusBadRequest}
	IncompleteBody                    = Code{"IncompleteBody", http.StatusBadRequest}
	InsufficientStorage               = Code{"InsufficientStorage", http.StatusInsufficientStorage}
	InternalError                     = Code{"InternalError", http.StatusInternalServerError}
	InvalidAccessKeyID                = Code{"InvalidAccessKeyId", http.StatusForbidden}
	InvalidArgument                   = Code{"InvalidArgument", http.StatusBadRequest}
	InvalidBucketName                 = Code{"InvalidBucketName", http.StatusBadRequest}
	InvalidBucketState                = Code{"InvalidBucketState", http.StatusConflict}
	InvalidDigest                     = Code{"InvalidDigest", http.StatusBadRequest}
	InvalidPart                       = Code{"InvalidPart", http.StatusBadRequest}
	InvalidPartNumber                 = Code{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable}
	InvalidPartOrder                  = Code{"InvalidPartOrder", http.StatusBadRequest}
	InvalidPolicyDocument             = Code{"InvalidPolicyDocument", http.StatusBadRequest}
	InvalidRange                      = Code{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	InvalidRequest                    = Code{"InvalidRequest", http.StatusBadRequest}
	InvalidRetentionPeriod            = Code{"InvalidRetentionPeriod", http.StatusBadRequest}
	InvalidTag                        = Code{"InvalidTag", http.StatusBadRequest}
	InvalidToken                      = Code{"InvalidToken", http.StatusBadRequest}
	InvalidURI                        = Code{"InvalidURI", http.StatusBadRequest}
	KeyTooLong                        = Code{"KeyTooLongError", http.StatusBadRequest}
	MalformedPOSTRequest              = Code{"MalformedPOSTRequest", http.StatusBadRequest}
	MalformedPolicy                   = Code{"MalformedPolicy", http.StatusBadRequest}
	MalformedPolicyDocument           = Code{"MalformedPolicyDocument", http.StatusBadRequest}
	MalformedTrailer                  = Code{"MalformedTrailerError", http.StatusBadRequest}
	MalformedXML                      = Code{"MalformedXML", http.StatusBadRequest}
	MaxMessageLengthExceeded          = Code{"MaxMessageLengthExceeded", http.StatusBadRequest}
	MaxPostPreDataLengthExceeded      = Code{"MaxPostPreDataLengthExceededError", http.StatusBadRequest}
	MetadataTooLarge                  = Code{"MetadataTooLarge", http.StatusBadRequest}
	MethodNotAllowed                  = Code{"MethodNotAllowed", http.StatusMethodNotAllowed}
	MissingContentLength              = Code{"MissingContentLength", http.StatusLengthRequired}
	NoSuchBucket                      = Code{"NoSuchBucket", http.StatusNotFound}
	NoSuchBucketPolicy                = Code{"NoSuchBucketPolicy", http.StatusNotFound}
	NoSuchCORSConfiguration           = Code{"NoSuchCORSConfiguration", http.StatusNotFound}
	NoSuchEncryptionConfiguration     = Code{"ServerSideEncryptionConfigurationNotFoundError", http.StatusNotFound}
	NoSuchKey                         = Code{"NoSuchKey", http.StatusNotFound}
	NoSuchLifecycleConfiguration      = Code{"NoSuchLifecycleConfiguration", http.StatusNotFound}
	NoSuchOwnershipControls           = Code{"OwnershipControlsNotFoundError", http.StatusNotFound}
	NoSuchPublicAccessBlock           = Code{"NoSuchPublicAccessBlockConfiguration", http.StatusNotFound}
	NoSuchTagSet                      = Code{"NoSuchTagSet", http.StatusNotFound}
	NoSuchObjectLockConfiguration     = Code{"NoSuchObjectLockConfiguration", http.StatusNotFound}
	NoSuchUpload                      = Code{"NoSuchUpload", http.StatusNotFound}
	NoSuchVersion                     = Code{"NoSuchVersion", http.StatusNotFound}
	NotImplemented                    = Code{"NotImplemented", http.StatusNotImplemented}
	ObjectLockConfigurationNotFound   = Code{"ObjectLockConfigurationNotFoundError", http.StatusNotFound}
	PackedPolicyTooLarge              = Code{"PackedPolicyTooLarge", http.StatusBadRequest}
	PreconditionFailed                = Code{"PreconditionFailed", http.StatusPreconditionFailed}
	RequestTimeout                    = Code{"RequestTimeout", http.StatusBadRequest}
	RequestTimeTooSkewed              = Code{"RequestTimeTooSkewed", http.StatusForbidden}
	ServiceUnavailable                = Code{"ServiceUnavailable", http.StatusServiceUnavailable}
	SignatureDoesNotMatch             = Code{"SignatureDoesNotMatch", http.StatusForbidden}
	SlowDown                          = Code{"SlowDown", http.StatusServiceUnavailable}
	ValidationError                   = Code{"ValidationError", http.StatusBadRequest}
	XAmzContentSHA256Mismatch         = Code{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
)

func (c Code) Error() string {
	return c.Name
}

// IsServerError reports whether c describes a failure of the cluster instead of a property of the request.
func (c Code) IsServerError() bool {
	return c.Status >= http.StatusInternalServerError && c != NotImplemented
}

// Errorf returns an *Error with code c. The message is sent to the client, and truncated if it repeats a large input.
func (c Code) Errorf(format string, arguments ...any) error {
	const maxMessageLength = 4096
	return &Error{Code: c, Message: fmt.Sprintf("%.*s", maxMessageLength, fmt.Sprintf(format, arguments...))}
}

// Error is the content of an S3 error response.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string {
	return e.Code.Name + ": " + e.Message
}

func (e *Error) Unwrap() error {
	return e.Code
}
