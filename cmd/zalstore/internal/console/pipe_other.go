//go:build !linux

package console

import "golang.org/x/sys/unix"

func (*Pipe) minimizeCapacity() {}

// countUnreadBytes returns 0 on a system that does not report them as the size of the writing end.
func (p *Pipe) countUnreadBytes() (int, error) {
	var status unix.Stat_t
	if p.isSocket {
		return 0, nil
	}
	err := unix.Fstat(p.descriptor, &status)
	return int(status.Size), err
}
