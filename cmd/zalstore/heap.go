package main

import (
	"os"
	"runtime/debug"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/metadata"
)

// heapSettings tunes the roles whose heap is mostly caches of a fixed size, which Go's default of 100 percent would double.
var heapSettings = map[manifest.Role]struct {
	gcPercent     int
	hugePageBytes int64
}{
	manifest.RoleCoordinator: {gcPercent: 25, hugePageBytes: 2 * metadata.DefaultCacheBytes},
	manifest.RoleGateway:     {gcPercent: 50, hugePageBytes: 512 << 20},
}

// configureHeap returns an allocation that adds gcHeadroom to the heap target, because a percentage alone collects a
// small heap far too often. It counts as live heap, but it is never touched, so it is neither scanned nor resident.
func configureHeap(role manifest.Role, gcHeadroom byteSize) []byte {
	settings, isTuned := heapSettings[role]
	if !isTuned {
		return make([]byte, gcHeadroom)
	}
	defer requestHugePages(settings.hugePageBytes)
	if os.Getenv("GOGC") != "" {
		return make([]byte, gcHeadroom)
	}
	debug.SetGCPercent(settings.gcPercent)
	return make([]byte, gcHeadroom*100/byteSize(settings.gcPercent))
}
