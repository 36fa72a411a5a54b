//go:build linux && !race

package tcp

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Unlike read and writev, recvfrom and sendmsg skip the kernel's file layer.

func readSocket(descriptor uintptr, destination []byte) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(destination))), uintptr(len(destination)), 0, 0, 0)
	return int(count), errno
}

func writeSocket(descriptor uintptr, prefix, data []byte) (int, syscall.Errno) {
	vector := [2]unix.Iovec{{Base: unsafe.SliceData(prefix)}, {Base: unsafe.SliceData(data)}}
	vector[0].SetLen(len(prefix))
	vector[1].SetLen(len(data))
	message := unix.Msghdr{Iov: &vector[0], Iovlen: 2}
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	return int(count), errno
}
