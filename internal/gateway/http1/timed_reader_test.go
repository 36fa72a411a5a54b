package http1

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/gateway/socket"
)

// singleListener accepts conn.
type singleListener struct {
	net.Listener
	conn net.Conn
}

func (l singleListener) Accept() (net.Conn, error) { return l.conn, nil }

// slowSender waits for delay before each byte that it writes.
type slowSender struct {
	net.Conn
	delay time.Duration
}

func (s *slowSender) Write(data []byte) (int, error) {
	for index := range data {
		time.Sleep(s.delay)
		if _, err := s.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
	}
	return len(data), nil
}

func TestIdleTimeoutCountsBytesBelowTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		server, peer := net.Pipe()
		conn, err := (&socket.Listener{Listener: singleListener{conn: server}, IdleTimeout: time.Minute}).Accept()
		require.NoError(t, err)
		input := timedReader{socket: tls.Server(conn, &tls.Config{
			Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
			SessionTicketsDisabled: true,
		})}
		senderDone := make(chan struct{})
		defer func() { _ = server.Close(); <-senderDone }()
		go func() {
			defer close(senderDone)
			sender := &slowSender{Conn: peer}
			session := tls.Client(sender, &tls.Config{InsecureSkipVerify: true})
			_ = session.Handshake()
			sender.delay = 59 * time.Second
			_, _ = io.WriteString(session, "body")
			time.Sleep(90 * time.Second)
			_, _ = io.WriteString(session, "head")
		}()

		received := make([]byte, 4)
		input.setIdleTimeout(time.Minute)
		_, err = io.ReadFull(&input, received)
		require.NoError(t, err)
		require.Equal(t, "body", string(received))

		requireTimeout := func(expected time.Duration) {
			startTime := time.Now()
			_, err := input.Read(received)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.Equal(t, expected, time.Since(startTime))
		}
		requireTimeout(time.Minute)
		input.setTotalTimeout(5 * time.Minute)
		requireTimeout(5 * time.Minute)
	})
}
