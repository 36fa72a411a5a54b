package rpc

import (
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

// An address may lead to another node than the caller intends, because DNS is stale or the machine was reused. A caller
// therefore states whom it expects, and the server refuses the calls that are meant for another node.
//
// The statement is a request of expectationMethodID without a reply, and holds for the later requests of its
// connection. It costs no round trip. The statement and
// the server's refusal both carry an identityMessage:
//
//	version uint8 | accepts alias uint8 | cluster ID uint64 | address
const (
	expectationMethodID = 0
	identityVersion     = 1
	identityPrefixBytes = 10

	// wrongPeerLinger is how long a connection to the wrong node stays open, so that the calls which that node may
	// answer finish. The next call resolves the address again.
	wrongPeerLinger = 500 * time.Millisecond
)

// Identity names a node.
type Identity struct {
	// Address is the one that the node advertises.
	Address string
	// ClusterID is 0 if the node has none, and in an expectation if any will do.
	ClusterID uint64
}

// WrongPeerError is the refusal of a call that was meant for another node. It wraps ErrNotSent, because no handler ran.
type WrongPeerError struct {
	Actual Identity
	// isAtAddress means that only the cluster ID differs from the expected one.
	isAtAddress bool
}

func (e *WrongPeerError) Error() string {
	switch {
	case !e.isAtAddress:
		return fmt.Sprintf("the address leads to the node that advertises %q", e.Actual.Address)
	case e.IsEmpty():
		return "the node belongs to no cluster yet"
	default:
		return fmt.Sprintf("the node belongs to another cluster, %016x", e.Actual.ClusterID)
	}
}

func (e *WrongPeerError) Unwrap() error {
	return ErrNotSent
}

// IsEmpty reports whether the expected node has answered, but has yet to join a cluster.
func (e *WrongPeerError) IsEmpty() bool {
	return e.isAtAddress && e.Actual.ClusterID == 0
}

// expectation is what a caller requires of the node that executes a call. The zero value accepts any node.
type expectation struct {
	Identity
	// acceptsAlias admits a node with another address, provided that it serves the method.
	acceptsAlias bool
}

// identityMessage encodes an expectation or, in a refusal, the server's Identity.
type identityMessage expectation

func (m *identityMessage) SizeVT() int {
	return identityPrefixBytes + len(m.Address)
}

func (m *identityMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	destination[0], destination[1] = identityVersion, 0
	if m.acceptsAlias {
		destination[1] = 1
	}
	binary.LittleEndian.PutUint64(destination[2:], m.ClusterID)
	return identityPrefixBytes + copy(destination[identityPrefixBytes:], m.Address), nil
}

func (m *identityMessage) UnmarshalVT(encoded []byte) error {
	if len(encoded) < identityPrefixBytes || encoded[0] != identityVersion {
		return fmt.Errorf("%w: identity starts with %x, expected version %d and at least %d bytes",
			errWireVersion, encoded[:min(len(encoded), identityPrefixBytes)], identityVersion, identityPrefixBytes)
	}
	m.acceptsAlias, m.ClusterID = encoded[1] != 0, binary.LittleEndian.Uint64(encoded[2:])
	m.Address = string(encoded[identityPrefixBytes:])
	return nil
}

// WithCluster returns a peer whose calls are executed only by a node of the cluster clusterID.
func (p Peer) WithCluster(clusterID uint64) Peer {
	p.clusterID = clusterID
	return p
}

// WithAlias returns a peer for an address that a user has typed, which need not be the one that the node advertises.
func (p Peer) WithAlias() Peer {
	p.acceptsAlias = true
	return p
}

func (p Peer) getExpectation() expectation {
	return expectation{Identity{Address: p.endpoint.address, ClusterID: p.clusterID}, p.acceptsAlias}
}

// SetIdentity makes the server refuse the calls that are meant for another node. It must precede Serve. getClusterID is
// called for each request that names a cluster, and is nil for a node whose requests carry that ID themselves.
func (s *Server) SetIdentity(address string, getClusterID func() uint64) {
	s.address, s.getClusterID = address, getClusterID
}

// isExpected reports whether the server may execute a request.
func (s *Server) isExpected(expected *expectation, servesMethod bool) bool {
	if s.address == "" || expected.Address == "" {
		return true
	}
	return (expected.Address == s.address || expected.acceptsAlias && servesMethod) &&
		(expected.ClusterID == 0 || s.getClusterID == nil || expected.ClusterID == s.getClusterID())
}

// refuseCall also answers a request that expects no reply, so that its sender dials again.
func (s *Server) refuseCall(writer *frameWriter, callID uint64) error {
	actual := &identityMessage{Identity: Identity{Address: s.address}}
	if s.getClusterID != nil {
		actual.ClusterID = s.getClusterID()
	}
	return writer.enqueue(frameHeader{kind: kindWrongPeer, callID: callID}, actual, nil)
}

// handleRefusal fails the refused call, and schedules the end of a connection that does not lead to the expected node.
func (c *clientConnection) handleRefusal(callID uint64, message []byte, connection net.Conn) error {
	var actual identityMessage
	if err := actual.UnmarshalVT(message); err != nil {
		return err
	}
	refusal := &WrongPeerError{Actual: actual.Identity, isAtAddress: actual.Address == c.address}
	if call, isPending := c.removeCall(callID); isPending {
		call.fail(c.address, refusal)
	}
	if c.refusal != nil || refusal.IsEmpty() {
		return nil
	}
	c.refusal = refusal
	return connection.SetReadDeadline(time.Now().Add(wrongPeerLinger))
}
