package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Process is a child process whose output is appended to a log file.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// GetCleanEnvironment returns this process's environment without ZALSTORE_* variables.
func GetCleanEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "ZALSTORE_") })
}

// StartProcess runs argv with GetCleanEnvironment and the given NAME=value variables. On Linux the process is killed
// when this one dies.
func StartProcess(argv []string, logFile string, variables ...string) (*Process, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = append(GetCleanEnvironment(), variables...)
	command.Stdout, command.Stderr = output, output
	if err := startCommand(command); err != nil {
		return nil, fmt.Errorf("start %s: %w", strings.Join(argv, " "), err)
	}
	process := &Process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Wait returns the exit status.
		close(process.exited)
	}()
	return process, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int {
	return p.command.Process.Pid
}

// SendSignal sends signal unless the process has exited.
func (p *Process) SendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal)
}

// HasExited reports whether Wait would return at once.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Wait returns the exit status once the process has exited.
func (p *Process) Wait() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// Stop sends SIGTERM, resumes the process in case it is paused, and kills it if it is still running after timeout.
func (p *Process) Stop(timeout time.Duration) *os.ProcessState {
	p.SendSignal(syscall.SIGTERM)
	p.SendSignal(syscall.SIGCONT)
	defer time.AfterFunc(timeout, func() { p.SendSignal(syscall.SIGKILL) }).Stop()
	return p.Wait()
}
