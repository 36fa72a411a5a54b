// Package rpctest provides an in-memory network with fault injection. It blocks only on channels and timers, so it
// works inside a testing/synctest bubble.
package rpctest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/internal/rpc"
)

// AnyHost matches every host in Block, Unblock and SetDelay.
const AnyHost = "*"

const acceptBacklog = 1024

type link struct {
	from, to string
}

// Fabric connects named hosts. Like TCP, it delivers each connection's bytes in order: a blocked link holds them
// until it is unblocked, and only a reset loses them.
type Fabric struct {
	mutex        sync.Mutex
	listeners    map[string]*listener
	pipes        map[*pipe]struct{}
	blocked      map[link]bool
	blockedDials map[link]bool
	delays       map[link]time.Duration
	redirects    map[string]string
	impairments  map[string]*impairment
}

// NewFabric returns a fabric without faults or delays.
func NewFabric() *Fabric {
	return &Fabric{
		listeners:    map[string]*listener{},
		pipes:        map[*pipe]struct{}{},
		blocked:      map[link]bool{},
		blockedDials: map[link]bool{},
		delays:       map[link]time.Duration{},
		redirects:    map[string]string{},
		impairments:  map[string]*impairment{},
	}
}

// Block holds everything that host from sends to host to. A dial waits while either direction is blocked.
func (f *Fabric) Block(from, to string) {
	f.updateLinks(func() { f.blocked[link{from, to}] = true })
}

// Unblock reverts the Block call with the same arguments.
func (f *Fabric) Unblock(from, to string) {
	f.updateLinks(func() { delete(f.blocked, link{from, to}) })
}

// BlockDials makes the later dials from host from to host to wait for good, as an inbound firewall rule does.
func (f *Fabric) BlockDials(from, to string) {
	f.updateLinks(func() { f.blockedDials[link{from, to}] = true })
}

// UnblockDials reverts the BlockDials call with the same arguments.
func (f *Fabric) UnblockDials(from, to string) {
	f.updateLinks(func() { delete(f.blockedDials, link{from, to}) })
}

// Isolate blocks all traffic from and to host.
func (f *Fabric) Isolate(host string) {
	f.Block(host, AnyHost)
	f.Block(AnyHost, host)
}

// Reconnect reverts Isolate.
func (f *Fabric) Reconnect(host string) {
	f.Unblock(host, AnyHost)
	f.Unblock(AnyHost, host)
}

// Heal unblocks every link.
func (f *Fabric) Heal() {
	f.updateLinks(func() { clear(f.blocked) })
}

// SetDelay sets the one-way latency of later writes. The longest matching delay applies.
func (f *Fabric) SetDelay(from, to string, delay time.Duration) {
	f.updateLinks(func() { f.delays[link{from, to}] = delay })
}

// Redirect makes later dials of address reach the listener at target, as a wrong DNS record does. An empty target
// reverts that.
func (f *Fabric) Redirect(address, target string) {
	f.updateLinks(func() { f.redirects[address] = target })
}

// ResetConnections breaks the connections of host and drops their undelivered bytes.
func (f *Fabric) ResetConnections(host string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.resetPipes(func(endpoint *Host) bool { return endpoint.name == host })
}

func (f *Fabric) resetPipes(matches func(*Host) bool) {
	for pipe := range f.pipes {
		if matches(pipe.from) || matches(pipe.to) {
			pipe.fail(syscall.ECONNRESET)
		}
	}
}

func (f *Fabric) updateLinks(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
	for pipe := range f.pipes {
		pipe.notifyWaiters()
	}
}

func (f *Fabric) getLinkState(from, to string) (isBlocked bool, delay time.Duration) {
	if from == to {
		return false, 0
	}
	for _, candidate := range [...]link{{from, to}, {from, AnyHost}, {AnyHost, to}, {AnyHost, AnyHost}} {
		isBlocked = isBlocked || f.blocked[candidate]
		delay = max(delay, f.delays[candidate])
	}
	return isBlocked, delay
}

// Host is one process's rpc.Network. It may listen on any address.
type Host struct {
	// Role is what the host's peers see. It is rpc.RoleOperator unless a test sets it before the first connection.
	Role rpc.Role

	fabric    *Fabric
	name      string
	isCrashed bool
}

// NewHost returns the network of a process on the host name. A restarted process gets a new Host of the same name.
func (f *Fabric) NewHost(name string) *Host {
	return &Host{Role: rpc.RoleOperator, fabric: f, name: name}
}

// Crash closes the process's listeners, resets its connections and makes its later calls fail.
func (h *Host) Crash() {
	h.fabric.mutex.Lock()
	defer h.fabric.mutex.Unlock()
	h.isCrashed = true
	for _, listener := range h.fabric.listeners {
		if listener.host == h {
			listener.closeLocked()
		}
	}
	h.fabric.resetPipes(func(endpoint *Host) bool { return endpoint == h })
}

// Listen implements rpc.Network.
func (h *Host) Listen(address string) (net.Listener, error) {
	h.fabric.mutex.Lock()
	defer h.fabric.mutex.Unlock()
	if h.isCrashed {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.ENETDOWN)
	}
	if h.fabric.listeners[address] != nil {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	created := &listener{host: h, address: address, backlog: make(chan *connection, acceptBacklog)}
	h.fabric.listeners[address] = created
	return created, nil
}

// Dial implements rpc.Network.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	const retransmitInterval = 100 * time.Millisecond
	for {
		switch connection, err := h.tryDial(address); {
		case err != nil:
			return nil, fmt.Errorf("dial %s: %w", address, err)
		case connection != nil:
			return connection, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", address, ctx.Err())
		case <-time.After(retransmitInterval):
		}
	}
}

// tryDial returns neither a connection nor an error while the link is blocked.
func (h *Host) tryDial(address string) (*connection, error) {
	h.fabric.mutex.Lock()
	defer h.fabric.mutex.Unlock()
	listener := h.fabric.listeners[cmp.Or(h.fabric.redirects[address], address)]
	if h.isCrashed || listener == nil || len(listener.backlog) == acceptBacklog {
		return nil, syscall.ECONNREFUSED
	}
	isOutboundBlocked, _ := h.fabric.getLinkState(h.name, listener.host.name)
	isInboundBlocked, _ := h.fabric.getLinkState(listener.host.name, h.name)
	if isOutboundBlocked || isInboundBlocked || h.fabric.blockedDials[link{h.name, listener.host.name}] {
		return nil, nil
	}
	outbound, inbound := newPipe(h, listener.host), newPipe(listener.host, h)
	listener.backlog <- &connection{input: outbound, output: inbound}
	return &connection{input: inbound, output: outbound}, nil
}

type listener struct {
	host    *Host
	address string
	backlog chan *connection
}

func (l *listener) Accept() (net.Conn, error) {
	connection, ok := <-l.backlog
	if !ok {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (l *listener) Addr() net.Addr {
	return hostAddress(l.address)
}

func (l *listener) Close() error {
	l.host.fabric.mutex.Lock()
	defer l.host.fabric.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.host.fabric.listeners[l.address] != l {
		return
	}
	delete(l.host.fabric.listeners, l.address)
	close(l.backlog)
	for connection := range l.backlog {
		connection.closeLocked()
	}
}
