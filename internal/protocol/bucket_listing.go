package protocol

import "context"

type omitBucketConfigurationKey struct{}

// WithoutBucketConfiguration makes the client's ListBuckets omit each bucket's policy and CORS configuration, which
// can take hundreds of megabytes together.
func WithoutBucketConfiguration(ctx context.Context) context.Context {
	return context.WithValue(ctx, omitBucketConfigurationKey{}, true)
}

// OmitsBucketConfiguration reports whether ctx derives from WithoutBucketConfiguration.
func OmitsBucketConfiguration(ctx context.Context) bool {
	return ctx.Value(omitBucketConfigurationKey{}) != nil
}
