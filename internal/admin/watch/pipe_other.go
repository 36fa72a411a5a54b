//go:build !linux

package watch

import "golang.org/x/sys/unix"

func (*pipe) minimizeCapacity() {}

// countUnreadBytes returns 0 on a system that does not report them as the size of the writing end.
func (p *pipe) countUnreadBytes() (int, error) {
	var status unix.Stat_t
	if p.isSocket {
		return 0, nil
	}
	err := unix.Fstat(p.descriptor, &status)
	return int(status.Size), err
}
