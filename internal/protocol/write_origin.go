package protocol

import "context"

type writeOriginKey struct{}

// WithWriteOrigin makes the client's writes under the result have origin, which names their notifications.
func WithWriteOrigin(ctx context.Context, origin WriteOrigin) context.Context {
	return context.WithValue(ctx, writeOriginKey{}, origin)
}

// GetWriteOrigin returns Request.Origin for a write under ctx to a cluster with version (R18).
func GetWriteOrigin(ctx context.Context, version ClusterVersion) WriteOrigin {
	if version < ClusterVersion3 {
		return WriteOrigin_ORIGIN_DIRECT
	}
	origin, _ := ctx.Value(writeOriginKey{}).(WriteOrigin)
	return origin
}
