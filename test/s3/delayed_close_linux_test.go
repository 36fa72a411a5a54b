package s3_test

import (
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/testutil/knownbug"
)

// listenWithoutFIN returns a listener whose connections lose every segment with a FIN, as if the network delayed it.
func listenWithoutFIN(address string) (net.Listener, error) {
	const flagsOffset, finFlag = 13, 1
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: finFlag, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	config := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) (err error) {
		controlError := conn.Control(func(descriptor uintptr) {
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
				&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		})
		return errors.Join(controlError, err)
	}}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// gatedListener accepts one connection for each value from gate.
type gatedListener struct {
	net.Listener
	gate chan struct{}
}

func (l gatedListener) Accept() (net.Conn, error) {
	<-l.gate
	return l.Listener.Accept()
}

func (s *s3Suite) TestWriteThatArrivesBeforeTheCloseOfItsConnectionUndoesNothing() {
	s.skipWithCells()
	knownbug.ExpectFailure(s.T(), knownbug.Bug{
		Title: "An abandoned write can undo a later one if its connection's close is lost", Failure: "NoSuchKey",
	})
	gate := make(chan struct{})
	defer close(gate)
	delayed := s.startGateway(gateway.Config{Listen: func(address string) (net.Listener, error) {
		listener, err := listenWithoutFIN(address)
		return gatedListener{listener, gate}, err
	}})
	for index, body := range []string{"", "old photo"} {
		conn := s.sendHeaders(delayed, []string{http.MethodDelete, http.MethodPut}[index], "key", len(body), nil)
		s.sendBytes(conn, []byte(body))
		s.NoError(conn.Close())
		s.putObject("key", []byte("new photo"))

		gate <- struct{}{}
		s.waitUntil("the abandoned write has ended", func() bool {
			endedCount := 0
			for _, metric := range s.gatherMetrics(delayed, "zalstore_gateway_request_duration_seconds") {
				endedCount += int(metric.GetHistogram().GetSampleCount())
			}
			return endedCount > index
		})
		s.requireContent("key", []byte("new photo"))
	}
}

// If the gateway died after a part of the status line, browsers would report status 200.
func (s *s3Suite) TestWriteSendsNothingBeforeItsStatus() {
	for range 20 {
		conn := s.sendHeaders(s.plain, http.MethodDelete, "key", 0, nil)
		_, err := conn.reader.Peek(1)
		s.NoError(err)
		s.Greater(conn.reader.Buffered(), len("HTTP/1.1 204"))
	}
}
