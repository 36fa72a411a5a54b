package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

type tlsNetwork struct {
	*hostCache
	authenticator *authenticator
	handshakes    handshakePool
}

// NewTLSNetwork returns a TCP network with mutual TLS, on which the process has the role of secret.
func NewTLSNetwork(secret Secret) (Network, error) {
	authenticator, err := newAuthenticator(secret)
	if err != nil {
		return nil, err
	}
	dialer := newDialer()
	network := &tlsNetwork{hostCache: dialer.hosts, authenticator: authenticator}
	dialSocket := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dialer.dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return tcp.NewConn(connection), nil
	}
	network.handshakes = handshakePool{dial: dialSocket, runHandshake: network.runHandshake}
	return network, nil
}

func (n *tlsNetwork) Listen(address string) (net.Listener, error) {
	listener, err := tcp.ListenForNodes(address)
	if err != nil {
		return nil, err
	}
	return &tlsListener{Listener: listener, authenticator: n.authenticator}, nil
}

func (n *tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.handshakes.connect(ctx, address)
}

func (n *tlsNetwork) runHandshake(ctx context.Context, connection net.Conn) (net.Conn, error) {
	socket := &bufferedSocket{Conn: connection}
	session := tls.Client(socket, n.authenticator.newConfig(true))
	if err := session.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		if errors.Is(err, ErrWrongSecret) {
			return nil, ErrWrongSecret
		}
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return &tlsConnection{Conn: session, socket: socket, authenticator: n.authenticator}, nil
}

type tlsListener struct {
	net.Listener
	authenticator *authenticator
}

func (l *tlsListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &bufferedSocket{Conn: tcp.NewConn(connection)}
	session := tls.Server(socket, l.authenticator.newConfig(false))
	return &tlsConnection{Conn: session, socket: socket, authenticator: l.authenticator}, nil
}

// tlsConnection sends the TLS records of a batch in few system calls; crypto/tls alone makes one per 16 KiB.
type tlsConnection struct {
	*tls.Conn
	socket        *bufferedSocket
	authenticator *authenticator
}

func (c *tlsConnection) beginBatch() {
	// Handshake messages must not be held back. A failed handshake is reported by the next Write.
	if c.Handshake() == nil {
		c.socket.beginBatch()
	}
}

func (c *tlsConnection) endBatch() error {
	return c.socket.endBatch()
}

// Close omits the close_notify alert, whose write can block. Frames carry their length, so truncation is detected.
func (c *tlsConnection) Close() error {
	return c.socket.Close()
}
