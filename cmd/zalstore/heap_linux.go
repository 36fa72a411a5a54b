package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// requestHugePages marks the next addresses of the heap for transparent huge pages, which many kernels grant only on
// request (journal/go-runtime-settings.md). The allocation is never touched, and its addresses keep the mark when the
// runtime reuses them.
func requestHugePages() {
	const markedBytes = 512 << 20
	_ = unix.Madvise(make([]byte, markedBytes), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	runtime.GC()
}
