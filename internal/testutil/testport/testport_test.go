package testport

import (
	"net"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReservedPortsAreFreeWhileProcessesStart(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil && !t.Failed() {
				assert.NoError(t, exec.Command("true").Run())
			}
		})
	}
	for range 200 {
		port, release, err := Reserve(blockPorts)
		require.NoError(t, err)
		require.NoError(t, checkPortsFree(port, blockPorts))
		release()
	}
}

func TestPortInUseIsNotFree(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, checkPortsFree(listener.Addr().(*net.TCPAddr).Port, 1), syscall.EADDRINUSE)
}
