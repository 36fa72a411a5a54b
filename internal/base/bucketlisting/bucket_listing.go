// Package bucketlisting passes options to the client's reads of buckets that are not part of its public API.
package bucketlisting

import "context"

type omitConfigurationKey struct{}

// WithoutConfiguration makes the client's ListBuckets omit each bucket's policy and CORS configuration, which
// can take hundreds of megabytes together.
func WithoutConfiguration(ctx context.Context) context.Context {
	return context.WithValue(ctx, omitConfigurationKey{}, true)
}

// OmitsConfiguration reports whether ctx derives from WithoutConfiguration.
func OmitsConfiguration(ctx context.Context) bool {
	return ctx.Value(omitConfigurationKey{}) != nil
}

type omitUsageKey struct{}

// WithoutUsage makes the client's GetBucket and ListBuckets omit the counts, so that any one cell can answer them.
func WithoutUsage(ctx context.Context) context.Context {
	return context.WithValue(ctx, omitUsageKey{}, true)
}

// OmitsUsage reports whether ctx derives from WithoutUsage.
func OmitsUsage(ctx context.Context) bool {
	return ctx.Value(omitUsageKey{}) != nil
}

type acceptUndeliveredKey struct{}

// WithUndelivered makes the client's GetBucket and ListBuckets return the state before or after a change that has not
// reached every cell, instead of failing. It is for a caller that shows no configuration.
func WithUndelivered(ctx context.Context) context.Context {
	return context.WithValue(ctx, acceptUndeliveredKey{}, true)
}

// AcceptsUndelivered reports whether ctx derives from WithUndelivered.
func AcceptsUndelivered(ctx context.Context) bool {
	return ctx.Value(acceptUndeliveredKey{}) != nil
}
