package tcp

import "golang.org/x/sys/unix"

// maxReservedDescriptorCount takes 0.5 MiB of kernel memory.
const maxReservedDescriptorCount = 1 << 16

// GrowDescriptorTable sizes the process's table for a burst of connections. Linux doubles it on demand and never
// shrinks it. Each doubling blocks all threads that open a descriptor for tens of milliseconds. Errors are ignored.
func GrowDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, maxReservedDescriptorCount)) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}
