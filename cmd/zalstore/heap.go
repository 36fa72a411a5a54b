package main

import (
	"os"
	"runtime/debug"

	"github.com/zalvora/zalstore/internal/manifest"
	"github.com/zalvora/zalstore/internal/metadata"
)

// configureHeap returns an allocation that adds gcHeadroom to the heap target, because a percentage alone collects a
// small heap far too often. It counts as live heap, but it is never touched, so it is neither scanned nor resident.
func configureHeap(role manifest.Role, gcHeadroom byteSize) []byte {
	if role == manifest.RoleVolume {
		return make([]byte, gcHeadroom)
	}
	defer requestHugePages(map[manifest.Role]int64{manifest.RoleCoordinator: 2 * metadata.DefaultCacheBytes, manifest.RoleGateway: 512 << 20}[role])
	if os.Getenv("GOGC") != "" {
		return make([]byte, gcHeadroom)
	}
	// The heap of a coordinator or gateway is mostly caches of a fixed size, which Go's default of 100 would double.
	gcPercent := map[manifest.Role]int{manifest.RoleCoordinator: 25, manifest.RoleGateway: 50}[role]
	debug.SetGCPercent(gcPercent)
	return make([]byte, gcHeadroom*100/byteSize(gcPercent))
}
