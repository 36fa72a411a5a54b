package gateway

import (
	"math"
	"syscall"
)

// fixedDescriptorCount covers listeners, logs, the spool, DNS queries and the connections of monitoring.
const fixedDescriptorCount = 48

func getDescriptorLimit() int64 {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // A failure leaves no limit.
	return int64(min(limit.Cur, math.MaxInt32))
}

// computeConnectionLimit returns how many S3 connections leave descriptors for clusterConnectionCount others.
func computeConnectionLimit(descriptorLimit int64, clusterConnectionCount int) int64 {
	return max(descriptorLimit-fixedDescriptorCount-int64(clusterConnectionCount), descriptorLimit/4)
}
