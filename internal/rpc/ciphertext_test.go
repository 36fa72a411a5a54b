package rpc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

var methodEchoWithoutMAC = rpc.NewMethod[protocol.Header, protocol.Header](
	246, "EchoWithoutMAC", rpc.Bulk, rpc.AnyToVolume)

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func newCiphertext(content []byte) *buffer.Buffer {
	payload := buffer.GetCiphertext(len(content))
	copy(payload.Bytes(), content)
	return payload
}

type wrappedNetwork struct {
	rpc.Network
	wrapSocket func(net.Conn) net.Conn
}

func (n wrappedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err == nil && n.wrapSocket != nil {
		rpc.WrapSocket(connection, n.wrapSocket)
	}
	return connection, err
}

func connectOverTLS(t *testing.T, wrapSocket func(net.Conn) net.Conn) rpc.Peer {
	secret := rpc.GenerateSecret()
	server, address := startServer(t, newTLSNetwork(t, secret), "127.0.0.1:0")
	methodEchoWithoutMAC.HandleInline(server,
		func(_ context.Context, request *protocol.Header, payload *buffer.Buffer, reply rpc.Reply[*protocol.Header]) {
			reply.SendWithoutMAC(request, payload)
			payload.Release()
		})
	return connectPeer(t, wrappedNetwork{newTLSNetwork(t, secret), wrapSocket}, address)
}

// filteredSocket passes a copy of each write to onWrite, which may alter it, and limits reads to getReadLimit() bytes.
type filteredSocket struct {
	net.Conn
	onWrite      func(data []byte)
	getReadLimit func() int
}

func (s filteredSocket) Write(data []byte) (int, error) {
	if data = bytes.Clone(data); s.onWrite != nil {
		s.onWrite(data)
	}
	return s.Conn.Write(data)
}

func (s filteredSocket) Read(destination []byte) (int, error) {
	if s.getReadLimit != nil {
		destination = destination[:min(len(destination), s.getReadLimit())]
	}
	return s.Conn.Read(destination)
}

// runMixedCalls cancels a third of its calls, and releases each payload while the call may still be sending it.
func runMixedCalls(t *testing.T, peer rpc.Peer, sizes []int) {
	var group sync.WaitGroup
	for callerIndex := range 8 {
		group.Go(func() {
			for callIndex := range 3 * len(sizes) {
				expected := newRandomBytes(sizes[(callerIndex+callIndex/3)%len(sizes)])
				method, newPayload := methodEcho, newCiphertext
				if callerIndex%2 == 0 {
					method = methodEchoWithoutMAC
				}
				if callerIndex >= 6 {
					newPayload = buffer.Clone
				}
				payload, done := newPayload(expected), make(chan struct{})
				call := method.Start(peer, &protocol.Header{}, payload,
					func(_ *protocol.Header, actual *buffer.Buffer, err error) {
						defer close(done)
						defer actual.Release()
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(expected, actual.Bytes()))
						assert.False(t, actual.IsCiphertext())
					})
				payload.Release()
				if callIndex%3 != 0 || !call.Cancel() {
					<-done
				}
			}
		})
	}
	group.Wait()
}

func TestPayloadsOfAllModesArriveIntactBesideCancelledCalls(t *testing.T) {
	runMixedCalls(t, connectOverTLS(t, nil), []int{1, 32 << 10, 32<<10 + 1, 65552, 400_000, 1<<20 + 1, 3 << 20})
}

func TestPayloadsArriveIntactThroughShortReads(t *testing.T) {
	runMixedCalls(t, connectOverTLS(t, func(socket net.Conn) net.Conn {
		readCount := 0
		return filteredSocket{Conn: socket, getReadLimit: func() int { readCount++; return 1 + readCount%23 }}
	}), []int{100, 40_000})
}

func TestOnlyCiphertextLeavesTLS(t *testing.T) {
	var mutex sync.Mutex
	var sent []byte
	peer := connectOverTLS(t, func(socket net.Conn) net.Conn {
		return filteredSocket{Conn: socket, onWrite: func(data []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			sent = append(sent, data...)
		}}
	})
	ciphertext, plaintext := newRandomBytes(100_000), newRandomBytes(100_000)
	marked := buffer.Clone(newRandomBytes(100_000))
	marked.MarkCiphertext()
	for _, payload := range []*buffer.Buffer{newCiphertext(ciphertext), marked, buffer.Clone(plaintext)} {
		_, _, err := methodEcho.CallWithPayload(t.Context(), peer, &protocol.Header{Name: "a private name"}, payload)
		require.NoError(t, err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.True(t, bytes.Contains(sent, ciphertext))
	require.True(t, bytes.Contains(sent, marked.Bytes()))
	require.False(t, bytes.Contains(sent, plaintext[:16]))
	require.False(t, bytes.Contains(sent, []byte("a private name")))
}

func TestAlteredCiphertextEndsItsConnection(t *testing.T) {
	ciphertext := newRandomBytes(100_000)
	peer := connectOverTLS(t, func(socket net.Conn) net.Conn {
		return filteredSocket{Conn: socket, onWrite: func(data []byte) {
			if index := bytes.Index(data, ciphertext[50_000:50_016]); index >= 0 {
				data[index] ^= 1
			}
		}}
	})
	_, _, err := methodEcho.CallWithPayload(t.Context(), peer, &protocol.Header{}, newCiphertext(ciphertext))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	_, _, err = methodEcho.CallWithPayload(t.Context(), peer, &protocol.Header{}, newCiphertext(newRandomBytes(100_000)))
	require.NoError(t, err)
}

func TestUnreadPayloadOutlivesItsConnectionAndTheCollector(t *testing.T) {
	secret := rpc.GenerateSecret()
	listener, err := newTLSNetwork(t, secret).Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, expected := rpc.NewClient(newTLSNetwork(t, secret)), newRandomBytes(40<<10)
	payload := newCiphertext(expected)
	require.NoError(t, methodEcho.Send(client.GetPeer(listener.Addr().String()), &protocol.Header{}, payload))
	payload.Release()
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	var socket net.Conn
	rpc.WrapSocket(connection, func(accepted net.Conn) net.Conn {
		socket = accepted
		return filteredSocket{Conn: accepted, getReadLimit: func() int { return 1 }}
	})
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	for received := []byte(nil); !bytes.HasSuffix(received, expected[:16]); {
		received = append(received, 0)
		_, err = socket.Read(received[len(received)-1:])
		require.NoError(t, err)
	}

	client.Close()
	for range 4 {
		runtime.GC()
		allocations := make([][]byte, 2000)
		for index := range allocations {
			allocations[index] = bytes.Repeat([]byte{1}, len(expected))
		}
	}
	actual, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.NotEmpty(t, actual)
	require.True(t, bytes.HasPrefix(expected[16:], actual))
}

func TestSenderHoldsCiphertextUntilItsReceipt(t *testing.T) {
	runOnFabric(t, func(t *testing.T, fabric *rpctest.Fabric, server *rpc.Server, peer rpc.Peer) {
		expected := newRandomBytes(100_000)
		request, response := newCiphertext(expected), newCiphertext(expected)
		requestBytes, responseBytes := request.Bytes(), response.Bytes()
		methodControl.HandleWithPayload(server,
			func(context.Context, *protocol.Header, *buffer.Buffer) (*protocol.Empty, *buffer.Buffer, error) {
				fabric.Isolate("server")
				return &protocol.Empty{}, response, nil
			})
		methodControl.Start(peer, &protocol.Header{}, request, func(*protocol.Empty, *buffer.Buffer, error) {}).Cancel()
		request.Release()
		time.Sleep(2 * time.Second)
		require.True(t, bytes.Equal(expected, requestBytes) && bytes.Equal(expected, responseBytes))
		fabric.Heal()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.False(t, bytes.Equal(expected, requestBytes) || bytes.Equal(expected, responseBytes))
	})
}
