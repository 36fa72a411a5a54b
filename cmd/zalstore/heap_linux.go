package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// requestHugePages marks the next byteCount addresses of the heap for transparent huge pages, which many kernels grant
// only on request (journal/go-runtime-settings.md). The allocations are never touched, and their addresses keep the mark
// when the runtime reuses them.
func requestHugePages(byteCount int64) {
	// The kernel refuses a single mapping that is larger than the machine's memory.
	const allocationBytes = 256 << 20
	allocations := make([][]byte, byteCount/allocationBytes)
	for index := range allocations {
		allocations[index] = make([]byte, allocationBytes)
		_ = unix.Madvise(allocations[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	}
	runtime.KeepAlive(allocations)
	runtime.GC()
}
