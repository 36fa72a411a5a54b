package client

import (
	"context"
	"log/slog"
	"net"

	"github.com/prometheus/client_golang/prometheus"
)

// Defaults of [Config].
const (
	DefaultCacheBytes  = 256 << 20
	DefaultBufferBytes = 1 << 30
)

// Config configures a [Client]. Only Coordinators and Secret are required.
type Config struct {
	// Coordinators holds the host:port of one or more coordinators. The client discovers the others.
	Coordinators []string
	// Secret is the content of the cluster's secret file.
	Secret string
	// CacheBytes bounds the cache of object content, which never affects consistency. 0 selects DefaultCacheBytes,
	// and a negative value disables the cache.
	CacheBytes int64
	// BufferBytes bounds the content that uploads in progress hold in memory, and separately that of downloads.
	// 0 selects DefaultBufferBytes.
	BufferBytes int64
	// Dialer, if not nil, replaces mutual TLS over TCP, and Secret is then ignored.
	Dialer Dialer
	// Logger receives warnings about damaged replicas. nil discards them.
	Logger *slog.Logger
	// Registerer, if not nil, receives the client's metrics.
	Registerer prometheus.Registerer
}

// Dialer opens authenticated connections to nodes.
type Dialer interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}
