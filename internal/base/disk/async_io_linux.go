package disk

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

const (
	maxAsyncContextCount = 32
	// These are IOCB_CMD_FDSYNC, IOCB_CMD_PREADV, IOCB_CMD_PWRITEV and IOCB_FLAG_RESFD of linux/aio_abi.h.
	aioOpcodeFdatasync = 3
	aioOpcodePreadv    = 7
	aioOpcodePwritev   = 8
	aioFlagEventFD     = 1
)

// aioRequest is struct iocb on a little-endian machine.
type aioRequest struct {
	_                          [3]uint32
	operationFlags             uint32
	opcode, _                  uint16
	descriptor                 uint32
	vectorAddress, vectorCount uint64
	offset, _                  int64
	flags, eventDescriptor     uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	_, _      uint64
	result, _ int64
}

// asyncContext runs one direct transfer or one sync at a time through Linux AIO. Its goroutine waits in the runtime's
// poller, whereas the runtime polls a blocked thread and hands its processor to another (journal/direct-reads.md,
// journal/asynchronous-syncs.md).
type asyncContext struct {
	id              uintptr
	eventDescriptor int
	completions     syscall.RawConn
	request         aioRequest
	vector          []unix.Iovec
	event           aioEvent
}

// asyncContexts last as long as the process, because destroying an AIO context takes tens of milliseconds.
var asyncContexts struct {
	mutex sync.Mutex
	idle  []*asyncContext
	// count includes the contexts that the kernel refused.
	count int
}

// acquireAsyncContext returns nil if none is available.
func acquireAsyncContext() (acquired *asyncContext) {
	asyncContexts.mutex.Lock()
	defer asyncContexts.mutex.Unlock()
	if last := len(asyncContexts.idle) - 1; last >= 0 {
		acquired, asyncContexts.idle = asyncContexts.idle[last], asyncContexts.idle[:last]
	} else if asyncContexts.count < maxAsyncContextCount && !cpu.IsBigEndian {
		asyncContexts.count++
		acquired = newAsyncContext()
	}
	return acquired
}

func (c *asyncContext) release() {
	clear(c.vector)
	asyncContexts.mutex.Lock()
	defer asyncContexts.mutex.Unlock()
	asyncContexts.idle = append(asyncContexts.idle, c)
}

func newAsyncContext() *asyncContext {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	created := &asyncContext{eventDescriptor: descriptor}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&created.id)), 0); errno != 0 {
		_ = unix.Close(descriptor)
		return nil
	}
	created.completions, _ = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn() // It fails only for a nil file.
	return created
}

// tryReadAsync returns the number of bytes that it has read. It reports no error, and reads less or nothing if the
// submission would block, so the caller reads the rest with a blocking call.
func (f osFile) tryReadAsync(offset int64, buffers [][]byte) int {
	result, _ := f.runAsync(aioRequest{opcode: aioOpcodePreadv, operationFlags: unix.RWF_NOWAIT, offset: offset}, buffers)
	return int(max(result, 0))
}

// tryWriteAsync returns the number of bytes that it has written. If those are too few and there is no error, the caller
// writes the rest with a blocking call.
func (f osFile) tryWriteAsync(offset int64, buffers [][]byte) (writtenBytes int, err error) {
	result, _ := f.runAsync(aioRequest{opcode: aioOpcodePwritev, offset: offset}, buffers)
	return int(max(result, 0)), f.convertAsyncResult("pwritev", result)
}

// Sync uses a blocking call only if the kernel has not accepted the request, because a repeated sync would hide the
// failure of the first (R11).
func (f osFile) Sync() error {
	if result, isSubmitted := f.runAsync(aioRequest{opcode: aioOpcodeFdatasync}, nil); isSubmitted {
		return f.convertAsyncResult("fdatasync", result)
	}
	return f.invokeSystemCall("fdatasync", unix.Fdatasync)
}

func (f osFile) convertAsyncResult(name string, result int64) error {
	if result < 0 {
		return &os.PathError{Op: name, Path: f.Name(), Err: syscall.Errno(-result)}
	}
	return nil
}

// runAsync completes request with the file and buffers, and waits for its result: a byte count or a negated errno. The
// result is 0 if no context is free or the kernel refuses the request, which then has had no effect.
func (f osFile) runAsync(request aioRequest, buffers [][]byte) (result int64, isSubmitted bool) {
	c := acquireAsyncContext()
	if c == nil {
		return 0, false
	}
	defer c.release()
	c.request, c.vector, c.event = request, c.vector[:0], aioEvent{}
	for index, buffer := range buffers {
		c.vector = append(c.vector, unix.Iovec{Base: unsafe.SliceData(buffer)})
		c.vector[index].SetLen(len(buffer))
	}
	// Read forgets earlier readiness before its first call, so the submission belongs into that call. The poller is
	// edge-triggered, so the eventfd's counter need not be read.
	err := c.completions.Read(func(uintptr) bool {
		if isSubmitted {
			return c.takeEvent()
		}
		isSubmitted = c.submitRequest(f)
		return !isSubmitted
	})
	if err != nil {
		panic(fmt.Sprintf("disk: cannot wait for AIO opcode %d on %s at offset %d: %v",
			request.opcode, f.Name(), request.offset, err))
	}
	return c.event.result, isSubmitted
}

func (c *asyncContext) submitRequest(file osFile) bool {
	return file.invokeSystemCall("io_submit", func(descriptor int) error {
		c.request.descriptor = uint32(descriptor)
		c.request.flags, c.request.eventDescriptor = aioFlagEventFD, uint32(c.eventDescriptor)
		if len(c.vector) > 0 {
			c.request.vectorAddress = uint64(uintptr(unsafe.Pointer(&c.vector[0])))
			c.request.vectorCount = uint64(len(c.vector))
		}
		// A submission can block: even with RWF_NOWAIT, ext4 may wait for a block of the extent tree. In a raw system
		// call, a stalled disk would then stop the garbage collector and with it the whole process.
		requests := [1]*aioRequest{&c.request}
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&requests))); errno != 0 {
			return errno
		}
		return nil
	}) == nil
}

func (c *asyncContext) takeEvent() bool {
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, 1,
		uintptr(unsafe.Pointer(&c.event)), uintptr(unsafe.Pointer(&timeout)), 0)
	return errno == 0 && count == 1
}
