package watch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minPipePollInterval = 20 * time.Microsecond
	maxPipePollInterval = 10 * time.Millisecond
)

// pipe observes the reader of a pipe or a socket from its writing end.
type pipe struct {
	descriptor int
	isSocket   bool
}

// newPipe takes the mode of file, which must stay open.
func newPipe(file *os.File, mode fs.FileMode) *pipe {
	p := &pipe{descriptor: int(file.Fd()), isSocket: mode&fs.ModeSocket != 0}
	p.minimizeCapacity()
	return p
}

// waitUntilWritable also returns nil after timeout.
func (p *pipe) waitUntilWritable(timeout time.Duration) error {
	descriptors := []unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLOUT}}
	for {
		_, err := unix.Poll(descriptors, int(timeout.Milliseconds()))
		if descriptors[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0 {
			return unix.EPIPE
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// waitUntilEmpty returns nil once the reader has read all that was written.
func (p *pipe) waitUntilEmpty(ctx context.Context) error {
	for interval := minPipePollInterval; ; interval = min(2*interval, maxPipePollInterval) {
		pollErr := p.waitUntilWritable(maxPipePollInterval)
		switch count, err := p.countUnreadBytes(); {
		case err != nil:
			return err
		case count == 0 && p.isSocket:
			return p.waitUntilWritable(0) // Closing a socket discards its unread bytes.
		case count == 0:
			return nil
		case pollErr != nil || ctx.Err() != nil:
			return errors.Join(pollErr, ctx.Err())
		}
		time.Sleep(interval)
	}
}
