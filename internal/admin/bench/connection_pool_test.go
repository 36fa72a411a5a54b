package bench

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type closeCounter struct {
	net.Conn
	closeCount atomic.Int32
}

func (c *closeCounter) Close() error {
	c.closeCount.Add(1)
	return nil
}

func TestExpiredConnectionsAreClosedOnlyInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, socket := newConnectionPool(), &closeCounter{}
		time.Sleep(time.Millisecond) // The connections expire just after a background pass.
		for range 1000 {
			pool.releaseConnection(&httpConnection{socket: socket, lastUseTime: time.Now()}, true)
		}
		time.Sleep(maxIdleTime)
		require.Nil(t, pool.takeConnection())
		require.Zero(t, socket.closeCount.Load())

		recent := &httpConnection{socket: socket, lastUseTime: time.Now()}
		pool.releaseConnection(recent, true)
		time.Sleep(maxIdleTime / 2)
		require.EqualValues(t, 1000, socket.closeCount.Load())
		require.Same(t, recent, pool.takeConnection())

		pool.releaseConnection(recent, true)
		pool.close()
		require.EqualValues(t, 1001, socket.closeCount.Load())
	})
}
