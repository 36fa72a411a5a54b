// Package bucketlisting passes an option to the client's ListBuckets that is not part of its public API.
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
