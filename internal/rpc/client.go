package rpc

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Network creates connections. Production code uses NewTLSNetwork; simulations substitute their own.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Class selects the connections that a method uses.
type Class int

const (
	// Control calls to one peer share one connection and arrive in order.
	Control Class = iota
	// Bulk calls use other connections, so that payload never delays a Control call.
	Bulk
	// Keepalive calls have their own connection, so that they do not wait behind a backlog of Control calls.
	Keepalive
)

const (
	controlSlot = iota
	keepaliveSlot
	// Small transfers share one connection, which maximizes batching and keeps them from waiting behind large ones.
	smallTransferSlot
	// Large transfers use several connections, because one connection encrypts on one core.
	firstLargeTransferSlot
	slotCount = firstLargeTransferSlot + 4
	// MaxConnectionsPerPeer is the number of connections that calls of every class to one node can open.
	MaxConnectionsPerPeer = slotCount

	maxSmallTransferBytes = 64 << 10
	// redialDelay is how long calls fail immediately after a failed dial.
	redialDelay = 50 * time.Millisecond
)

// Client holds the outgoing connections of a process. It dials on first use and again after a failure.
type Client struct {
	network Network
	load    *callCounter
	// pingPhase is a time at which all connections check their peers, so that they wake an idle process only once.
	pingPhase time.Time
	// endpoints maps an address to its *endpoint.
	endpoints sync.Map

	// mutex orders the creation of connections before Close.
	mutex      sync.Mutex
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewClient returns a client that dials through network.
func NewClient(network Network) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{network: network, load: new(callCounter), pingPhase: time.Now(), ctx: ctx, cancel: cancel}
}

// GetPeer returns the destination for calls to the node that advertises address. It does not dial.
func (c *Client) GetPeer(address string) Peer {
	value, ok := c.endpoints.Load(address)
	if !ok {
		value, _ = c.endpoints.LoadOrStore(address, &endpoint{client: c, address: address})
	}
	return Peer{endpoint: value.(*endpoint)}
}

// CountCalls returns the number of calls that await a reply.
func (c *Client) CountCalls() int64 {
	return c.load.Load()
}

// Close fails all pending calls and waits for the client's goroutines.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// Peer is the destination of a call.
type Peer struct {
	endpoint     *endpoint
	replyBytes   int
	clusterID    uint64
	acceptsAlias bool
	sendMode     sendMode
	writeWindow  time.Duration
	group        *WriteGroup
	// connection, if not nil, replaces the one that the method's class selects.
	connection *clientConnection
}

// WithConnectionOf returns a peer whose requests arrive after that of call, which must have the same destination.
func (p Peer) WithConnectionOf(call Call) Peer {
	p.connection = call.connection
	return p
}

// WithDirectWrite returns a peer whose requests the calling goroutine may write to the socket itself, as in
// Reply.WithDirectWrite.
func (p Peer) WithDirectWrite() Peer {
	p.sendMode = sendByCaller
	return p
}

// WithReplySize returns a peer for Bulk calls whose reply is expected to have about replyBytes.
func (p Peer) WithReplySize(replyBytes int) Peer {
	p.replyBytes = replyBytes
	return p
}

type endpoint struct {
	client  *Client
	address string
	slots   [serverRequirementCount]connectionSlots
}

type connectionSlots [slotCount]atomic.Pointer[clientConnection]

func (s *connectionSlots) selectSlot(class Class, transferBytes int) int {
	if class == Control {
		return controlSlot
	}
	if class == Keepalive {
		return keepaliveSlot
	}
	if transferBytes <= maxSmallTransferBytes {
		return smallTransferSlot
	}
	bestSlot, bestBytes := 0, int64(0)
	for slot := firstLargeTransferSlot; slot < slotCount; slot++ {
		var outstandingBytes int64
		if connection := s[slot].Load(); connection != nil {
			outstandingBytes = connection.outstandingBytes.Load()
		}
		if slot == firstLargeTransferSlot || outstandingBytes < bestBytes {
			bestSlot, bestBytes = slot, outstandingBytes
		}
	}
	return bestSlot
}

func (e *endpoint) getSlots(method *untypedMethod) *connectionSlots {
	return &e.slots[method.access.getRequirement()]
}

func (e *endpoint) getConnection(method *untypedMethod, transferBytes int) (*clientConnection, error) {
	slots := e.getSlots(method)
	slot := &slots[slots.selectSlot(method.class, transferBytes)]
	connection := slot.Load()
	if connection != nil {
		failure := connection.failure.Load()
		if failure == nil {
			return connection, nil
		}
		if time.Now().Before(failure.redialTime) {
			return nil, failure.err
		}
	}
	e.client.mutex.Lock()
	defer e.client.mutex.Unlock()
	if e.client.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, net.ErrClosed)
	}
	if slot.Load() == connection {
		replacement := &clientConnection{address: e.address, writer: newFrameWriter(e.client.load)}
		network := checkedNetwork{e.client.network, method.access.getRequirement()}
		e.client.goroutines.Go(func() { replacement.run(e.client.ctx, network, e.client.pingPhase) })
		slot.Store(replacement)
	}
	return slot.Load(), nil
}
