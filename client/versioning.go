package client

import (
	"context"
	"fmt"

	"github.com/zalvora/zalstore/internal/protocol"
)

// VersionID names one version of a key in a bucket with versioning, as in S3.
type VersionID string

// NullVersionID names the version that was written while versioning was off or suspended. A key has at most one.
const NullVersionID VersionID = protocol.NullVersionID

// Validate fails with [ErrInvalidVersionID] unless a version can have the ID. The empty ID is invalid.
func (id VersionID) Validate() error {
	return classifyError(ErrInvalidVersionID, protocol.ValidateVersionID(string(id)))
}

func (id VersionID) validateIfSet() error {
	if id == "" {
		return nil
	}
	return id.Validate()
}

// Versioning tells what a write or a delete does with the previous version of its key.
type Versioning int

// The states of a bucket's versioning.
const (
	// VersioningOff keeps one version of each key. No bucket returns to it.
	VersioningOff = Versioning(protocol.Versioning_VERSIONING_UNSET)
	// VersioningEnabled keeps every version. A delete without a version ID adds a delete marker.
	VersioningEnabled = Versioning(protocol.Versioning_VERSIONING_ENABLED)
	// VersioningSuspended keeps the versions that have their own ID. Writes and deletes replace the null version.
	VersioningSuspended = Versioning(protocol.Versioning_VERSIONING_SUSPENDED)
)

// String returns "off", "enabled" or "suspended".
func (v Versioning) String() string {
	switch v {
	case VersioningOff:
		return "off"
	case VersioningEnabled:
		return "enabled"
	case VersioningSuspended:
		return "suspended"
	default:
		return fmt.Sprintf("Versioning(%d)", int(v))
	}
}

// Errors of versioning.
var (
	// ErrVersionNotFound is an ErrNotFound for a version ID that the key does not have.
	ErrVersionNotFound = newErrorf(ErrNotFound, "version not found")
	// ErrVersionIsDeleteMarker is an ErrNotFound for a version ID that names no object but a delete marker.
	ErrVersionIsDeleteMarker = newErrorf(ErrNotFound, "version is a delete marker")
	// ErrInvalidVersionID is an ErrInvalidArgument for text that is not a VersionID.
	ErrInvalidVersionID = newErrorf(ErrInvalidArgument, "invalid version ID")
	// ErrBucketVersioned is the ErrPreconditionFailed of DeleteOptions.IfUnversioned.
	ErrBucketVersioned = newErrorf(ErrPreconditionFailed, "bucket has versioning")
	// ErrVersioningNotEnabled is the ErrPreconditionFailed with which Undelete refuses a bucket.
	ErrVersioningNotEnabled = newErrorf(ErrPreconditionFailed, "versioning is not enabled")
)

// DeleteMarkerError is the error of a get that finds a delete marker. It matches [ErrVersionIsDeleteMarker] if the get
// has named a version, and otherwise [ErrKeyNotFound].
type DeleteMarkerError struct {
	Marker ObjectInfo

	class error
}

func newDeleteMarkerError(request *protocol.LookupRequest, marker *protocol.Object) error {
	err := &DeleteMarkerError{Marker: decodeObject(request.Key, marker), class: ErrKeyNotFound}
	if request.VersionId != "" {
		err.class = ErrVersionIsDeleteMarker
	}
	return err
}

func (e *DeleteMarkerError) Error() string {
	return fmt.Sprintf("key %q was deleted: version %s is a delete marker", e.Marker.Key, e.Marker.VersionID)
}

func (e *DeleteMarkerError) Unwrap() error { return e.class }

// SetVersioning enables or suspends a bucket's versioning. Every write that begins after the call has returned
// obeys the change.
func (c *Client) SetVersioning(ctx context.Context, bucket string, versioning Versioning) error {
	if versioning != VersioningEnabled && versioning != VersioningSuspended {
		return newErrorf(ErrInvalidArgument, "versioning is %v, expected enabled or suspended", versioning)
	}
	change := &protocol.SetBucketVersioning{Bucket: bucket, Versioning: protocol.Versioning(versioning)}
	return c.mutateBucket(ctx, bucket, identity{"SetVersioning", versioning.String()},
		&protocol.Mutation{Operation: &protocol.Mutation_SetBucketVersioning{SetBucketVersioning: change}})
}
