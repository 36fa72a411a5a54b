package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"github.com/zalvora/zalstore/internal/base/tcp"
)

const certificateName = "zalstore"

type tlsNetwork struct {
	config     *tls.Config
	handshakes handshakePool
}

// NewTLSNetwork returns a TCP network with mutual TLS 1.3. Every holder of secret derives the same self-signed
// certificate and trusts no other. The certificate never expires, so clock skew cannot break a connection.
func NewTLSNetwork(secret Secret) (Network, error) {
	seed, err := hkdf.Key(sha256.New, secret[:], nil, "zalstore node certificate v1", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive TLS key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: certificateName},
		DNSNames:     []string{certificateName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse TLS certificate: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	network := &tlsNetwork{config: &tls.Config{
		Certificates: []tls.Certificate{{
			Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: certificate,
		}},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  certificateName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}
	dialer := newDialer()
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
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &tlsListener{Listener: listener, config: n.config}, nil
}

func (n *tlsNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.handshakes.connect(ctx, address)
}

func (n *tlsNetwork) runHandshake(ctx context.Context, connection net.Conn) (net.Conn, error) {
	socket := &bufferedSocket{Conn: connection}
	session := tls.Client(socket, n.config)
	if err := session.HandshakeContext(ctx); err != nil {
		_ = connection.Close()
		if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			return nil, ErrWrongSecret
		}
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return &tlsConnection{Conn: session, socket: socket}, nil
}

type tlsListener struct {
	net.Listener
	config *tls.Config
}

func (l *tlsListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &bufferedSocket{Conn: tcp.NewConn(connection)}
	return &tlsConnection{Conn: tls.Server(socket, l.config), socket: socket}, nil
}

// tlsConnection sends the TLS records of a batch in few system calls; crypto/tls alone makes one per 16 KiB.
type tlsConnection struct {
	*tls.Conn
	socket *bufferedSocket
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
