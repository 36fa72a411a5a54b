// Package replay tells a write the signature of the request that carries it. A retry without an idempotency token has
// the signature of its first attempt, but so has a new request that uses a presigned URL again (R28).
package replay

import (
	"context"
	"time"
)

// recencyLimit covers the second to which a signature's date is truncated, and as much for the request's latency.
const recencyLimit = 2 * time.Second

// Signature identifies the requests that a gateway cannot tell apart.
type Signature struct {
	// Token is equal for all of those requests.
	Token string
	// SigningTime is by the signer's clock, and zero for a signature without a date.
	SigningTime time.Time
	// Refusal is the error of a write that would undo what has changed since an equal one applied.
	Refusal error
}

// IsRecent reports whether an equal write is taken for a new request that was signed in the same second, because no
// sender's timeout has expired yet.
func (s *Signature) IsRecent() bool {
	return time.Since(s.SigningTime).Abs() < recencyLimit
}

// IsPostdated reports whether the signature is not recent yet, because the signer's clock is ahead.
func (s *Signature) IsPostdated() bool {
	return time.Until(s.SigningTime) >= recencyLimit
}

type signatureKey struct{}

// WithSignature returns a context under which a write does not undo what has changed since an equal write with
// signature applied.
func WithSignature(ctx context.Context, signature *Signature) context.Context {
	return context.WithValue(ctx, signatureKey{}, signature)
}

// GetSignature returns the argument of WithSignature, or nil.
func GetSignature(ctx context.Context) *Signature {
	signature, _ := ctx.Value(signatureKey{}).(*Signature)
	return signature
}
