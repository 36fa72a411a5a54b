package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

const certificateName = "zalstore"

// authenticator configures mutual TLS 1.3 with pinned keys. A client offers the IDs of its generations as ALPN
// protocols, and the server presents the certificate of the newest one that it has too. The client answers with its
// certificate of that generation.
type authenticator struct {
	// The slices have one element for each generation, oldest first.
	credentials   []*credential
	generationIDs []string
	certificates  []*tls.Certificate
}

func newAuthenticator(secret Secret) (*authenticator, error) {
	secret.credentials = slices.DeleteFunc(slices.Clone(secret.credentials), (*credential).isShared)
	if len(secret.credentials) == 0 {
		return nil, errors.New("the secret file has no roles, because the first release wrote it: " +
			"run 'zalstore secret add', and give each node the file of its role")
	}
	a := &authenticator{credentials: secret.credentials, generationIDs: secret.ListGenerations()}
	for _, c := range secret.credentials {
		certificate, err := createCertificate(derivePrivateKey(c.seed))
		if err != nil {
			return nil, err
		}
		a.certificates = append(a.certificates, certificate)
	}
	return a, nil
}

// createCertificate returns a self-signed certificate that never expires, so clock skew cannot break a connection.
func createCertificate(privateKey ed25519.PrivateKey) (*tls.Certificate, error) {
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
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// identifyPeer returns the role and the index of the generation of the peer's key. The role of an unknown key is "".
func (a *authenticator) identifyPeer(state tls.ConnectionState) (role Role, generation int) {
	if len(state.PeerCertificates) == 0 {
		return "", 0
	}
	publicKey, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	for generation, c := range a.credentials {
		if role := c.findRole(publicKey); role != "" {
			return role, generation
		}
	}
	return "", 0
}

// newConfig returns the configuration for either end of one connection.
func (a *authenticator) newConfig(isClient bool) *tls.Config {
	peerGeneration := 0
	config := &tls.Config{
		// VerifyConnection replaces the verification of a chain. TLS still proves that the peer has the private key.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			var role Role
			if role, peerGeneration = a.identifyPeer(state); role == "" {
				return ErrWrongSecret
			}
			return nil
		},
		GetCertificate: a.selectServerCertificate,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return a.certificates[peerGeneration], nil
		},
		ServerName:                  certificateName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	if isClient {
		config.NextProtos = a.generationIDs
	}
	return config
}

func (a *authenticator) selectServerCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	for generation, id := range slices.Backward(a.generationIDs) {
		if slices.Contains(hello.SupportedProtos, id) {
			return a.certificates[generation], nil
		}
	}
	return a.certificates[0], nil
}

// GetPeerRole returns "" before the handshake is complete.
func (c *tlsConnection) GetPeerRole() (role Role) {
	if state := c.ConnectionState(); state.HandshakeComplete {
		role, _ = c.authenticator.identifyPeer(state)
	}
	return role
}
