package rpc_test

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

func TestServerWaitsForASlowPayloadButNotForAStalledOne(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, _ *rpc.Server, _ rpc.Peer) {
		connection, err := fabric.NewHost("sender").Dial(t.Context(), "server:1")
		require.NoError(t, err)
		defer connection.Close()
		const preamble, echoRequest = "ZALS\x01\x00\x00\x00", "\x01\xf4"
		header := binary.LittleEndian.AppendUint64([]byte(preamble+echoRequest), 1)
		header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, 0), rpc.MaxPayloadBytes)
		_, err = connection.Write(header)
		require.NoError(t, err)
		for range 10 {
			time.Sleep(8 * time.Second)
			_, err = connection.Write([]byte{0})
			require.NoError(t, err)
		}

		require.NoError(t, connection.SetReadDeadline(time.Now().Add(12*time.Second)))
		_, err = io.ReadAll(connection)
		require.NoError(t, err)
	})
}
