// Package scheduling orders the work of a process that is short of CPU (journal/gateway-scheduling.md).
//
// The Go runtime polls the network only when it has no runnable goroutine, or every 10 ms, and it has no priorities.
// Each step of a request therefore waits for all other runnable work. This package postpones long computations until
// the next poll, so that the replies for the requests in progress go first.
package scheduling

import (
	"fmt"
	"os"
	"syscall"
)

// Poller lets one goroutine at a time wait for the runtime's next poll of the network. Close may be concurrent.
type Poller struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
}

// NewPoller returns a poller, which the caller must close. It cannot be used inside a synctest bubble.
func NewPoller() (*Poller, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipe of the poller: %w", err)
	}
	rawReader, _ := reader.SyscallConn() // It fails only for a nil file.
	return &Poller{reader: reader, writer: writer, rawReader: rawReader}, nil
}

// WaitForPoll returns after the runtime has polled the network, which takes microseconds in an idle process.
// After Close, it returns at once.
func (p *Poller) WaitForPoll() {
	// The write is inside RawConn.Read, because File.Read would find the byte without a poll. Errors occur only after
	// Close.
	var token [1]byte
	isSent := false
	_ = p.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isSent {
			readDescriptor(syscall.Read, descriptor, token[:])
			return true
		}
		_, err := p.writer.Write(token[:])
		isSent = true
		return err != nil
	})
}

// readDescriptor converts descriptor to the parameter type of read, which differs on Windows. The Go client imports
// this package there, although it creates no Poller.
func readDescriptor[D ~int | ~uintptr](read func(D, []byte) (int, error), descriptor uintptr, buffer []byte) {
	_, _ = read(D(descriptor), buffer)
}

// Close frees the pipe.
func (p *Poller) Close() {
	_, _ = p.writer.Close(), p.reader.Close() // Nothing in the pipe is needed.
}
