package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/devcluster"
	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/base/monitor"
)

// Node is one process of a cluster. A test may change Argv and Environment before it calls Start. Calls on one Node
// must not be concurrent.
type Node struct {
	manifest.Node
	// Environment holds additional NAME=value variables for Start.
	Environment []string

	t       testing.TB
	process *os.Process
	// child is nil while the node is the process that `zalstore dev` started.
	child    *devcluster.Process
	isPaused bool
}

// NewNode returns a node that is not running and belongs to no Cluster. The caller kills it.
func NewNode(t testing.TB, description manifest.Node) *Node {
	return &Node{Node: description, t: t}
}

func (n *Node) attachProcess(pid int) {
	n.t.Helper()
	// On Linux the result holds a pidfd, so a signal cannot reach a later process with the same ID.
	process, err := os.FindProcess(pid)
	require.NoError(n.t, err)
	n.PID, n.process, n.isPaused = pid, process, false
}

// IsRunning reports whether the node's process exists, paused or not.
func (n *Node) IsRunning() bool {
	return n.process != nil && n.process.Signal(syscall.Signal(0)) == nil
}

// Start runs Argv. It does not wait until the node is ready, which may depend on other nodes.
func (n *Node) Start() {
	n.t.Helper()
	require.False(n.t, n.IsRunning(), "%s is already running", n.Name)
	var err error
	n.child, err = devcluster.StartProcess(n.Argv, n.LogFile, n.Environment...)
	require.NoError(n.t, err)
	n.attachProcess(n.child.GetPID())
}

// WaitUntilReady waits until the node's /readyz succeeds.
func (n *Node) WaitUntilReady() {
	n.t.Helper()
	WaitUntil(n.t, func() error {
		require.True(n.t, n.IsRunning(), "%s has exited", n.Name)
		if !monitor.IsReady(n.GetMetricsAddress()) {
			return fmt.Errorf("%s is not ready", n.Name)
		}
		return nil
	})
}

// SendSignal sends signal to the node, which must be running.
func (n *Node) SendSignal(signal syscall.Signal) {
	n.t.Helper()
	require.NoError(n.t, n.process.Signal(signal), "send %v to %s", signal, n.Name)
}

// WaitForExit waits until the node's process has ended.
func (n *Node) WaitForExit() {
	n.t.Helper()
	WaitUntil(n.t, func() error {
		if n.IsRunning() {
			return fmt.Errorf("%s is still running", n.Name)
		}
		return nil
	})
}

// Kill is KillNodes for this node.
func (n *Node) Kill() {
	n.t.Helper()
	KillNodes(n)
}

// KillNodes sends SIGKILL to those nodes that are running, all at once, and waits until they have exited.
func KillNodes(nodes ...*Node) {
	for _, node := range nodes {
		if node.IsRunning() {
			_ = node.process.Kill() // It fails only if the process has just exited.
		}
	}
	for _, node := range nodes {
		node.WaitForExit()
	}
}

// Stop sends SIGTERM and waits until the node has exited.
func (n *Node) Stop() {
	n.t.Helper()
	n.SendSignal(syscall.SIGTERM)
	n.WaitForExit()
}

// Restart kills the node if it is running, starts it and waits until it is ready.
func (n *Node) Restart() {
	n.t.Helper()
	n.Kill()
	n.Start()
	n.WaitUntilReady()
}

// Pause sends SIGSTOP.
func (n *Node) Pause() {
	n.t.Helper()
	n.SendSignal(syscall.SIGSTOP)
	n.isPaused = true
}

// Resume sends SIGCONT.
func (n *Node) Resume() {
	n.t.Helper()
	n.SendSignal(syscall.SIGCONT)
	n.isPaused = false
}

// WipeData kills the node and removes its data directory.
func (n *Node) WipeData() {
	n.t.Helper()
	n.Kill()
	require.NoError(n.t, os.RemoveAll(n.DataDirectory))
}

// SnapshotData kills the node and returns the path of a copy of its data directory.
func (n *Node) SnapshotData() string {
	n.t.Helper()
	n.Kill()
	snapshot := filepath.Join(n.t.TempDir(), n.Name)
	copyDirectory(n.t, n.DataDirectory, snapshot)
	return snapshot
}

// RestoreData kills the node and replaces its data directory by a copy of snapshot.
func (n *Node) RestoreData(snapshot string) {
	n.t.Helper()
	n.WipeData()
	copyDirectory(n.t, snapshot, n.DataDirectory)
}

// copyDirectory uses cp, which keeps preallocated segments sparse.
func copyDirectory(t testing.TB, source, destination string) {
	t.Helper()
	output, err := exec.Command("cp", "-Rp", source, destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// ReadLog returns the node's log, over all of its starts.
func (n *Node) ReadLog() string {
	n.t.Helper()
	content, err := os.ReadFile(n.LogFile)
	require.NoError(n.t, err)
	return string(content)
}
