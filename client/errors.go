package client

import "errors"

// Errors about the state of the cluster.
var (
	// ErrUnavailable means that the request had no effect and may be repeated.
	ErrUnavailable = errors.New("cluster is unavailable")
	// ErrOverloaded is an ErrUnavailable after which the caller should slow down.
	ErrOverloaded = newSubclass(ErrUnavailable, "cluster is overloaded")
	// ErrOutcomeUnknown means that a mutation may have taken effect, or still may. If the cause is the end of the
	// caller's context, the error also matches the context's error.
	ErrOutcomeUnknown = errors.New("outcome is unknown")
	// ErrUnreadable is an ErrUnavailable for an object that exists, but of which no intact replica could be read.
	ErrUnreadable = newSubclass(ErrUnavailable, "no replica is readable")
	// ErrWrongSecret means that Config.Secret is not the cluster's secret.
	ErrWrongSecret = errors.New("wrong cluster secret")
	// ErrClosed means that the Client or the Object has been closed.
	ErrClosed = errors.New("already closed")
)

// ErrNotFound is matched by each of the more specific errors that follow it.
var (
	ErrNotFound          = errors.New("not found")
	ErrBucketNotFound    = newSubclass(ErrNotFound, "bucket not found")
	ErrKeyNotFound       = newSubclass(ErrNotFound, "key not found")
	ErrUploadNotFound    = newSubclass(ErrNotFound, "upload not found")
	ErrAccessKeyNotFound = newSubclass(ErrNotFound, "access key not found")
)

// Refusals of a request, which had no effect.
var (
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrBucketExists       = errors.New("bucket already exists")
	ErrBucketNotEmpty     = errors.New("bucket is not empty")
)

// ErrInvalidArgument is matched by each of the more specific errors that follow it.
var (
	ErrInvalidArgument   = errors.New("invalid argument")
	ErrInvalidBucketName = newSubclass(ErrInvalidArgument, "invalid bucket name")
	ErrInvalidKey        = newSubclass(ErrInvalidArgument, "invalid key")
	ErrInvalidHeaders    = newSubclass(ErrInvalidArgument, "invalid headers")
	// ErrInvalidRange means that the range or part number of GetOptions selects no byte of the object.
	ErrInvalidRange     = newSubclass(ErrInvalidArgument, "range is not satisfiable")
	ErrInvalidPart      = newSubclass(ErrInvalidArgument, "invalid part")
	ErrInvalidPartOrder = newSubclass(ErrInvalidArgument, "parts are not in ascending order")
	ErrPartTooSmall     = newSubclass(ErrInvalidArgument, "part is too small")
	ErrTooLarge         = newSubclass(ErrInvalidArgument, "content is too large")
	// ErrSizeMismatch means that the body is shorter or longer than PutOptions.Size.
	ErrSizeMismatch = newSubclass(ErrInvalidArgument, "body does not have the declared size")
	// ErrBadDigest means that the body does not match PutOptions.ExpectedMD5.
	ErrBadDigest = newSubclass(ErrInvalidArgument, "body does not have the expected MD5")
)

// classifiedError has its own message and matches a class of errors.
type classifiedError struct {
	class   error
	message string
}

func newSubclass(class error, message string) error {
	return &classifiedError{class: class, message: message}
}

func (e *classifiedError) Error() string { return e.message }

func (e *classifiedError) Unwrap() error { return e.class }
