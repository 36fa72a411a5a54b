// Package history records what clients send to a cluster and get back, and checks the record against the promises of
// docs/guarantees.md. It starts no nodes and injects no faults, and it also runs inside a testing/synctest bubble.
package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zalvora/zalstore/client"
)

// Kind is the type of an Operation.
type Kind string

// Values of Kind.
const (
	KindPut      Kind = "put"
	KindComplete Kind = "complete"
	KindAbort    Kind = "abort"
	KindDelete   Kind = "delete"
	KindGet      Kind = "get"
	KindList     Kind = "list"

	KindGetVersion    Kind = "get-version"
	KindDeleteVersion Kind = "delete-version"
	KindListVersions  Kind = "list-versions"
	KindTag           Kind = "tag"
	KindConfigure     Kind = "configure"
	KindWatch         Kind = "watch"
)

// IsWrite reports whether operations of this kind replace a key's current version.
func (k Kind) IsWrite() bool {
	return k == KindPut || k == KindComplete || k == KindDelete
}

func (k Kind) changesKey() bool {
	return k.IsWrite() || k == KindDeleteVersion || k == KindTag
}

func (k Kind) isGet() bool {
	return k == KindGet || k == KindGetVersion
}

func (k Kind) isListing() bool {
	return k == KindList || k == KindListVersions
}

// Outcome is what a client has learned about its request.
type Outcome string

// Values of Outcome.
const (
	OutcomeOK                 Outcome = "ok"
	OutcomeNotFound           Outcome = "not-found"
	OutcomePreconditionFailed Outcome = "precondition-failed"
	// OutcomeDeleteMarker means that the requested version is a delete marker.
	OutcomeDeleteMarker Outcome = "delete-marker"
	// OutcomeRefused means that the request had no effect and never will.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown means that a write may take effect at any time after its call, or never.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeInvalid is an error that no fault excuses, such as a missing bucket.
	OutcomeInvalid Outcome = "invalid"
)

// IsAnswer reports whether the cluster has served the request.
func (o Outcome) IsAnswer() bool {
	return o == OutcomeOK || o == OutcomeNotFound || o == OutcomePreconditionFailed || o == OutcomeDeleteMarker
}

// Operation is one request, including its retries under the same idempotency token.
type Operation struct {
	Kind Kind `json:"kind"`
	// Store is the name of the Store that carried the request.
	Store string `json:"store"`
	// Key is the prefix in a listing. In KindConfigure and KindWatch, it is the prefix of all of the bucket's keys.
	Key string `json:"key"`
	// CallTime and ReturnTime count from the creation of the Recorder. No two times of a history are equal.
	CallTime   time.Duration    `json:"call_ns"`
	ReturnTime time.Duration    `json:"return_ns"`
	Condition  client.Condition `json:"condition,omitzero"`
	// ETag names the version that was written, aborted or read. It is empty in a delete.
	ETag string `json:"etag,omitempty"`
	// VersionID is what the request named in KindGetVersion and KindDeleteVersion, and otherwise what the response did.
	VersionID string `json:"version_id,omitempty"`
	// IsTagged tells whether a put or KindTag has set the tag that an ExpiryRule can require.
	IsTagged bool `json:"is_tagged,omitempty"`
	// Content is what a put or a multipart upload sent.
	Content Content `json:"content,omitzero"`
	// Range is what a get requested, and Received is what arrived, also before an error.
	Range    Range    `json:"range,omitzero"`
	Received Received `json:"received,omitzero"`
	Entries  []Entry  `json:"entries,omitempty"`
	Outcome  Outcome  `json:"outcome"`
	Error    string   `json:"error,omitempty"`
	// Versions is the result of KindListVersions.
	Versions []Version `json:"versions,omitempty"`
	// KindConfigure sets one of these.
	Versioning  Versioning   `json:"versioning,omitempty"`
	Rules       []ExpiryRule `json:"rules,omitempty"`
	EnablesFeed bool         `json:"enables_feed,omitempty"`
	// MovesSlots is Recorder.MovesSlots. Each move leaves a gap in the sequence numbers of the enabled feed.
	MovesSlots bool `json:"moves_slots,omitempty"`
	// These are the result of KindWatch.
	Events         []Event `json:"events,omitempty"`
	ReachesFeedEnd bool    `json:"reaches_feed_end,omitempty"`
}

// Range selects bytes of an object. The zero value selects all of them.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Received summarizes the body of a get.
type Received struct {
	Length int64  `json:"length"`
	CRC32  uint32 `json:"crc32"`
}

// Entry is one key of a listing.
type Entry struct {
	Key  string `json:"key"`
	ETag string `json:"etag"`
}

// Version is an object, or a delete marker if ETag is empty.
type Version struct {
	Key      string `json:"key"`
	ID       string `json:"id"`
	ETag     string `json:"etag,omitempty"`
	IsLatest bool   `json:"is_latest,omitempty"`
}

func (o *Operation) mayHaveApplied() bool {
	return o.Outcome == OutcomeOK || o.Outcome == OutcomeUnknown
}

// getLatestEffectTime lets an unknown write that never took effect be linearized after all others.
func (o *Operation) getLatestEffectTime() time.Duration {
	if o.Outcome == OutcomeUnknown {
		return math.MaxInt64
	}
	return o.ReturnTime
}

func (o Operation) String() string {
	text := fmt.Sprintf("[%.6f, %.6f] %s %s %q", o.CallTime.Seconds(), o.ReturnTime.Seconds(), o.Store, o.Kind, o.Key)
	if o.Condition != (client.Condition{}) {
		text += fmt.Sprintf(" %+v", o.Condition)
	}
	if o.VersionID != "" {
		text += " version " + o.VersionID
	}
	if o.IsTagged {
		text += " tagged"
	}
	for _, version := range o.Versions {
		text += fmt.Sprintf(" {%s %.8s %t}", version.ID, version.ETag, version.IsLatest)
	}
	return fmt.Sprintf("%s %s: %s %s", text, o.ETag, o.Outcome, o.Error)
}

// errorOutcomes follows the table of errors in docs/client.md. The first match applies.
var errorOutcomes = []struct {
	class   error
	outcome Outcome
}{
	{nil, OutcomeOK},
	{client.ErrOutcomeUnknown, OutcomeUnknown},
	{client.ErrKeyNotFound, OutcomeNotFound},
	{client.ErrVersionNotFound, OutcomeNotFound},
	{client.ErrVersionIsDeleteMarker, OutcomeDeleteMarker},
	{client.ErrPreconditionFailed, OutcomePreconditionFailed},
	{client.ErrUnavailable, OutcomeRefused},
	{client.ErrUploadNotFound, OutcomeRefused},
	{client.ErrInvalidRange, OutcomeRefused},
	{client.ErrClosed, OutcomeRefused},
	{context.DeadlineExceeded, OutcomeRefused},
	{context.Canceled, OutcomeRefused},
}

func classifyError(err error) Outcome {
	for _, mapping := range errorOutcomes {
		if errors.Is(err, mapping.class) {
			return mapping.outcome
		}
	}
	return OutcomeInvalid
}
