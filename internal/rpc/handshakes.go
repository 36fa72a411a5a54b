package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A handshake is given up, and so repeated, after a random time between these limits.
	minHandshakeLifetime = 2 * dialTimeout
	maxHandshakeLifetime = 4 * dialTimeout
	// unclaimedTimeout is how long a connection whose handshake finished late waits for the next dial.
	unclaimedTimeout = time.Second
)

// handshakePool backs off from a peer that accepts connections but is too busy to finish their handshakes. A dial that
// times out leaves its handshake running, and the next dial waits for it instead of adding to the peer's work. Unlike
// a delay between dials, this loses no time when the peer recovers.
type handshakePool struct {
	dial func(ctx context.Context, address string) (net.Conn, error)
	// runHandshake closes socket if it fails.
	runHandshake func(ctx context.Context, socket net.Conn) (net.Conn, error)

	mutex sync.Mutex
	// unclaimed has the handshakes for which no dial waits.
	unclaimed []*handshake
}

type handshake struct {
	address string
	cancel  context.CancelFunc
	// done is closed after connection or err is set.
	done       chan struct{}
	connection net.Conn
	err        error
}

func (p *handshakePool) connect(ctx context.Context, address string) (net.Conn, error) {
	pending := p.claimHandshake(func(h *handshake) bool { return h.address == address && !h.hasFailed() })
	if pending == nil {
		socket, err := p.dial(ctx, address)
		if err != nil {
			return nil, err
		}
		pending = p.startHandshake(ctx, address, socket)
	}
	select {
	case <-pending.done:
		return pending.connection, pending.err
	case <-ctx.Done():
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		p.releaseHandshake(pending)
	} else {
		pending.close()
	}
	return nil, fmt.Errorf("TLS handshake: %w", ctx.Err())
}

func (p *handshakePool) startHandshake(ctx context.Context, address string, socket net.Conn) *handshake {
	lifetime := minHandshakeLifetime + rand.N(maxHandshakeLifetime-minHandshakeLifetime)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lifetime)
	started := &handshake{address: address, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		defer cancel()
		started.connection, started.err = p.runHandshake(ctx, socket)
		if errors.Is(started.err, context.DeadlineExceeded) {
			started.err = fmt.Errorf("no TLS handshake within %v", lifetime.Round(time.Second))
		}
	}()
	return started
}

// claimHandshake removes and returns the first unclaimed handshake that matches, or nil.
func (p *handshakePool) claimHandshake(matches func(*handshake) bool) *handshake {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.unclaimed, matches)
	if index < 0 {
		return nil
	}
	claimed := p.unclaimed[index]
	p.unclaimed = slices.Delete(p.unclaimed, index, index+1)
	return claimed
}

// releaseHandshake offers pending to later dials, until unclaimedTimeout after its end.
func (p *handshakePool) releaseHandshake(pending *handshake) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unclaimed = append(p.unclaimed, pending)
	go func() {
		<-pending.done
		time.Sleep(unclaimedTimeout)
		if p.claimHandshake(func(h *handshake) bool { return h == pending }) != nil {
			pending.close()
		}
	}()
}

func (h *handshake) hasFailed() bool {
	select {
	case <-h.done:
		return h.err != nil
	default:
		return false
	}
}

func (h *handshake) close() {
	h.cancel()
	<-h.done
	if h.err == nil {
		_ = h.connection.Close()
	}
}
