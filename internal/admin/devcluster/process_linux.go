package devcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals TimerSlackNSec in the systemd units. The Go runtime's monitor thread sleeps for 20 µs at a time
// around blocking system calls, and only the slack that it inherits can lengthen that (journal/timer-slack.md).
const timerSlack = 300 * time.Microsecond

// startCommand starts a process that inherits timerSlack, and is killed when this one dies.
func startCommand(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A node also works with the default slack, which 0 restores.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
