package scheduling

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// With runtime.Gosched instead, the reader would run only after 10 ms, which is thousands of iterations.
func TestWaitForPollRunsTheReaderOfAReadyDescriptor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	poller, err := NewPoller()
	require.NoError(t, err)
	defer poller.Close()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var receivedCount atomic.Int64
	go func() {
		for token := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := reader.Read(token); err != nil {
				return
			}
		}
	}()
	const iterationCount = 100
	promptCount := 0
	for iteration := range int64(iterationCount) {
		_, err := writer.WriteString("x")
		require.NoError(t, err)
		poller.WaitForPoll()
		poller.WaitForPoll()
		if receivedCount.Load() > iteration {
			promptCount++
		}
	}
	// The kernel can deschedule the reader's thread inside its system call.
	require.Greater(t, promptCount, iterationCount/2)
}

func TestCloseEndsAConcurrentWaitForAPoll(t *testing.T) {
	poller, err := NewPoller()
	require.NoError(t, err)
	var isClosed atomic.Bool
	go func() {
		poller.Close()
		isClosed.Store(true)
	}()
	for !isClosed.Load() {
		poller.WaitForPoll()
	}
	poller.WaitForPoll()
	_, err = poller.writer.WriteString("x")
	require.ErrorIs(t, err, os.ErrClosed)
}
