package protocol

import "time"

// Size and count limits.
const (
	ReplicaCount   = 3
	RequestIDBytes = 16
	MaxChunkBytes  = 8 << 20
	MaxKeyBytes    = 1024
	// MaxHeaderBytes bounds the names and values of all headers of an object together.
	MaxHeaderBytes = 8 << 10
	// MaxChecksumBytes and MaxChecksumAlgorithmBytes bound the value and the name of an application's checksum.
	MaxChecksumBytes          = 64
	MaxChecksumAlgorithmBytes = 512
	// MinPartBytes applies to every part of a multipart upload except the last.
	MinPartBytes = 5 << 20
	// MaxPartBytes also bounds a single put.
	MaxPartBytes   = 5 << 30
	MaxPartCount   = 10_000
	MaxObjectBytes = 100 << 30
	MaxListEntries = 1000
	// DeletionQueueCount is the number of deletion queues per volume.
	DeletionQueueCount = 2
)

// Durations in log time.
const (
	// LeaseDuration is how long a large put or an unfinished part survives without renewal.
	LeaseDuration = 60 * time.Second
	// MultipartIdleTimeout is how long a multipart upload survives without activity.
	MultipartIdleTimeout = 24 * time.Hour
	// IdempotencyRetention is how long the outcome of a request with an idempotency token is kept.
	IdempotencyRetention = 15 * time.Minute
)

// Intervals that a sender and its receiver must agree on.
const (
	// HeartbeatInterval is the time between two heartbeats of a volume. A follower gets at least every second one.
	HeartbeatInterval = 500 * time.Millisecond
	// KeepaliveInterval is the time between two keepalives for an in-doubt transaction.
	KeepaliveInterval = 250 * time.Millisecond
	// KeepaliveTimeout is the time after its last keepalive at which the leader decides a transaction by itself.
	KeepaliveTimeout = time.Second
)
