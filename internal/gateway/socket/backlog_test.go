package socket

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTryWriteDoesNotWaitForTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, peer := newPipe(t)
		session, peerSession := startSession(t, conn, peer)
		content := make([]byte, 3*maxRecordBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		offset, err := conn.TryWrite(session, nil, content[:maxRecordBytes])
		require.NoError(t, err)
		require.NotEmpty(t, conn.backlog)

		for _, prefixBytes := range []int{0, 100, 0} {
			startTime := time.Now()
			count, err := conn.TryWrite(session, content[offset:][:prefixBytes], content[offset+prefixBytes:])
			require.LessOrEqual(t, time.Since(startTime), tryWriteTimeout)
			require.NoError(t, err)
			require.Zero(t, count)
			offset += prefixBytes
		}

		flushErrors, actual := make(chan error, 1), make([]byte, offset)
		go func() { flushErrors <- conn.Flush() }()
		_, err = io.ReadFull(peerSession, actual)
		require.NoError(t, errors.Join(err, <-flushErrors))
		require.Equal(t, content[:offset], actual)
	})
}
