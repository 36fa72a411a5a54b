package client

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"

	"github.com/zalvora/zalstore/client/internal/splitter"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

// Errors about the state of the cluster.
var (
	// ErrUnavailable means that the request had no effect and may be repeated.
	ErrUnavailable = errors.New("cluster is unavailable")
	// ErrOverloaded is an ErrUnavailable after which the caller should slow down.
	ErrOverloaded = newErrorf(ErrUnavailable, "cluster is overloaded")
	// ErrFull is an ErrUnavailable for a write that needs disk space. Gets still work, and so do deletes
	// that add no delete marker.
	ErrFull = newErrorf(ErrUnavailable, "cluster is full")
	// ErrOutcomeUnknown means that a mutation may have taken effect, or still may. If the cause is the end of the
	// caller's context, the error also matches the context's error.
	ErrOutcomeUnknown = errors.New("outcome is unknown")
	// ErrUnreadable is an ErrUnavailable for an object that exists, but of which no intact replica could be read.
	ErrUnreadable = newErrorf(ErrUnavailable, "no replica is readable")
	// ErrEncryptionKeyMissing is an ErrUnavailable for content whose key the cluster lacks. It is not damaged.
	ErrEncryptionKeyMissing = newErrorf(ErrUnavailable, "encryption key is missing")
	// ErrRaiseRequired is an ErrUnavailable from a cluster whose upgrade is unfinished. Below cluster version 2 it
	// refuses every request, and without a root key every put.
	ErrRaiseRequired = newErrorf(ErrUnavailable, "the upgrade is unfinished: run 'zalstore cluster-version raise'")
	// ErrWrongSecret means that Config.Secret is not the cluster's secret, or that its role does not permit the call.
	ErrWrongSecret = errors.New("wrong cluster secret")
	// ErrClosed means that the Client or the Object has been closed.
	ErrClosed = errors.New("already closed")
)

// ErrNotFound is matched by each of the more specific errors that follow it.
var (
	ErrNotFound          = errors.New("not found")
	ErrBucketNotFound    = newErrorf(ErrNotFound, "bucket not found")
	ErrKeyNotFound       = newErrorf(ErrNotFound, "key not found")
	ErrUploadNotFound    = newErrorf(ErrNotFound, "upload not found")
	ErrAccessKeyNotFound = newErrorf(ErrNotFound, "access key not found")
)

// Refusals of a request, which had no effect.
var (
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrBucketExists       = errors.New("bucket already exists")
	ErrBucketNotEmpty     = errors.New("bucket is not empty")
	// ErrUnsupported refuses a feature that the store lacks, or that needs a higher cluster version.
	ErrUnsupported = newErrorf(errors.ErrUnsupported, "not supported")
	// ErrNotPublic refuses a get with GetOptions.PublicOnly. It does not tell whether the bucket or the key exists.
	ErrNotPublic = newErrorf(fs.ErrPermission, "no bucket policy makes the key public")
	// ErrPublicAccessBlocked refuses a policy for a bucket with PublicAccessBlock.BlockPublicPolicy.
	ErrPublicAccessBlocked = newErrorf(fs.ErrPermission, "public access is blocked")
)

// ErrInvalidArgument is matched by each of the more specific errors that follow it.
var (
	ErrInvalidArgument   = errors.New("invalid argument")
	ErrInvalidBucketName = newErrorf(ErrInvalidArgument, "invalid bucket name")
	ErrInvalidKey        = newErrorf(ErrInvalidArgument, "invalid key")
	ErrInvalidHeaders    = newErrorf(ErrInvalidArgument, "invalid headers")
	ErrInvalidTags       = newErrorf(ErrInvalidArgument, "invalid tags")
	ErrInvalidPolicy     = newErrorf(ErrInvalidArgument, "invalid bucket policy")
	// ErrInvalidRange means that the range or part number of GetOptions selects no byte of the object.
	ErrInvalidRange     = newErrorf(ErrInvalidArgument, "range is not satisfiable")
	ErrInvalidPart      = newErrorf(ErrInvalidArgument, "invalid part")
	ErrInvalidPartOrder = newErrorf(ErrInvalidArgument, "parts are not in ascending order")
	ErrPartTooSmall     = newErrorf(ErrInvalidArgument, "part is too small")
	ErrTooLarge         = newErrorf(ErrInvalidArgument, "content is too large")
	// ErrSizeMismatch means that the body is shorter or longer than PutOptions.Size.
	ErrSizeMismatch = newErrorf(ErrInvalidArgument, "body does not have the declared size")
	// ErrBadDigest means that the body does not match PutOptions.ExpectedMD5.
	ErrBadDigest = newErrorf(ErrInvalidArgument, "body does not have the expected MD5")
)

// classifiedError has the message of cause, and matches both cause and class.
type classifiedError struct {
	class, cause error
}

func classifyError(class, cause error) error {
	if cause == nil {
		return nil
	}
	return &classifiedError{class: class, cause: cause}
}

func newErrorf(class error, format string, arguments ...any) error {
	return classifyError(class, fmt.Errorf(format, arguments...))
}

func (e *classifiedError) Error() string { return e.cause.Error() }

func (e *classifiedError) Unwrap() []error { return []error{e.class, e.cause} }

var errorsByCode = map[protocol.Code]error{
	protocol.Code_OUTCOME_UNKNOWN:      ErrOutcomeUnknown,
	protocol.Code_DEADLINE_EXCEEDED:    ErrOutcomeUnknown,
	protocol.Code_INTERNAL:             ErrOutcomeUnknown,
	protocol.Code_OVERLOADED:           ErrOverloaded,
	protocol.Code_CLUSTER_FULL:         ErrFull,
	protocol.Code_ROOT_KEY_MISSING:     ErrEncryptionKeyMissing,
	protocol.Code_RAISE_REQUIRED:       ErrRaiseRequired,
	protocol.Code_INVALID_ARGUMENT:     ErrInvalidArgument,
	protocol.Code_BUCKET_NOT_FOUND:     ErrBucketNotFound,
	protocol.Code_BUCKET_EXISTS:        ErrBucketExists,
	protocol.Code_BUCKET_NOT_EMPTY:     ErrBucketNotEmpty,
	protocol.Code_KEY_NOT_FOUND:        ErrKeyNotFound,
	protocol.Code_PRECONDITION_FAILED:  ErrPreconditionFailed,
	protocol.Code_VERSION_CHANGED:      ErrPreconditionFailed,
	protocol.Code_NOT_PUBLIC:           ErrNotPublic,
	protocol.Code_UPLOAD_NOT_FOUND:     ErrUploadNotFound,
	protocol.Code_INVALID_PART:         ErrInvalidPart,
	protocol.Code_INVALID_PART_ORDER:   ErrInvalidPartOrder,
	protocol.Code_PART_TOO_SMALL:       ErrPartTooSmall,
	protocol.Code_OBJECT_TOO_LARGE:     ErrTooLarge,
	protocol.Code_ACCESS_KEY_NOT_FOUND: ErrAccessKeyNotFound,
	protocol.Code_FEED_NOT_FOUND:       ErrFeedNotFound,
	protocol.Code_CURSOR_EXPIRED:       ErrCursorExpired,
	protocol.Code_FEED_REPLACED:        ErrFeedReplaced,

	protocol.Code_VERSION_NOT_FOUND:        ErrVersionNotFound,
	protocol.Code_VERSION_IS_DELETE_MARKER: ErrVersionIsDeleteMarker,
	protocol.Code_PUBLIC_ACCESS_BLOCKED:    ErrPublicAccessBlocked,
	protocol.Code_BUCKET_VERSIONED:         ErrBucketVersioned,
	protocol.Code_OBJECT_LOCKED:            ErrLocked,
	protocol.Code_LOCK_NOT_ENABLED:         ErrLockNotEnabled,
	protocol.Code_INVALID_BUCKET_STATE:     ErrInvalidBucketState,
}

// callbackError is an error of a function that the caller supplied. It is given no class.
type callbackError struct {
	error
}

func (e callbackError) Unwrap() error { return e.error }

// sourceRefusalError is the stored outcome of a copy that its source refused, as opposed to its destination.
type sourceRefusalError struct {
	error
}

func (e sourceRefusalError) Unwrap() error { return e.error }

// isFromCaller reports whether err comes from the caller's reader or callback. It may then wrap any error of another
// request, so neither its class nor its code describes this one.
func isFromCaller(err error) bool {
	_, isFromCallback := errors.AsType[callbackError](err)
	_, isFromBody := errors.AsType[*splitter.ReadError](err)
	return isFromCallback || isFromBody
}

// unknownFieldPattern matches a leader's refusal of a field that its release lacks, which has no code of its own.
var unknownFieldPattern = regexp.MustCompile(`^field \d+ of \w+ is unknown to cluster version \d+$`)

// exportError gives an internal error its public class. Every exported method returns its errors through it.
func exportError(err error) error {
	if err == nil {
		return nil
	}
	_, isClassified := errors.AsType[*classifiedError](err)
	switch {
	case isClassified || isFromCaller(err):
		return err
	case errors.Is(err, splitter.ErrSizeMismatch):
		return classifyError(ErrSizeMismatch, err)
	}
	class := cmp.Or(errorsByCode[protocol.GetCode(err)], ErrUnavailable)
	describesCluster := errors.Is(class, ErrUnavailable) || errors.Is(class, ErrOutcomeUnknown)
	_, isSourceRefusal := errors.AsType[sourceRefusalError](err)
	switch refusal, hasCode := errors.AsType[*rpc.Error](err); {
	case errors.Is(err, rpc.ErrWrongSecret) && !protocol.IsOutcomeUnknown(err):
		err = classifyError(ErrWrongSecret, err)
	case errors.Is(err, routing.ErrClosed):
		err = classifyError(ErrClosed, err)
	case !describesCluster && hasCode && refusal.Message != "" && !isSourceRefusal:
		err = refusal // Every coordinator would refuse the request, so the message names none.
		if unknownFieldPattern.MatchString(refusal.Message) {
			err = fmt.Errorf("the coordinators run an earlier release, which lacks a feature that this request uses: "+
				"upgrade all nodes, and run 'zalstore cluster-version raise' (%w)", err)
		}
	}
	return classifyError(class, err)
}

// getOutcomeError returns the refusal that outcome reports, or nil.
func getOutcomeError(outcome *protocol.Outcome) error {
	if outcome.Code == protocol.Code_OK {
		return nil
	}
	err := protocol.Errorf(outcome.Code, "%s", cmp.Or(outcome.Message, outcome.Code.String()))
	if outcome.IsSourceRefusal() {
		return sourceRefusalError{err}
	}
	return err
}
