// Package testport reserves loopback ports for tests, without races between test processes.
package testport

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The ports lie below the ephemeral ranges of Linux and macOS, so no outgoing connection can take the port of a node
// that is restarting. They are divided into blocks, and a process owns a block while it listens on the block's lock port.
const (
	firstLockPort = 27_000
	firstPort     = 27_200
	blockPorts    = 32
	blockCount    = (32_768 - firstPort) / blockPorts
)

// Reserve returns the first of count consecutive free ports. No other caller gets them until release is called or
// this process exits.
func Reserve(count int) (port int, release func(), err error) {
	neededBlocks := (count + blockPorts - 1) / blockPorts
	for _, firstBlock := range rand.Perm(blockCount - neededBlocks + 1) {
		if release, err = listenOnRange(firstLockPort+firstBlock, neededBlocks); err != nil {
			continue
		}
		port = firstPort + firstBlock*blockPorts
		var closeProbes func()
		if closeProbes, err = listenOnRange(port, count); err == nil {
			closeProbes()
			return port, release, nil
		}
		release()
	}
	return 0, nil, fmt.Errorf("no %d consecutive ports are free: %w", count, err)
}

func listenOnRange(port, count int) (closeAll func(), err error) {
	var listeners []net.Listener
	closeAll = func() {
		for _, listener := range listeners {
			listener.Close()
		}
	}
	for offset := range count {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+offset))
		if err != nil {
			closeAll()
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return closeAll, nil
}
