// Package testport reserves loopback ports for tests, without races between test processes.
package testport

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
)

// The ports lie outside the ephemeral range, so no outgoing connection can take the port of a node that is starting.
// They are divided into blocks, and a process owns a block while it listens on the block's lock port.
const (
	// defaultFirstLockPort puts all ports below the default ephemeral ranges of Linux and macOS.
	defaultFirstLockPort = 27_000
	lockPortCount        = 200
	blockPorts           = 32
	blockCount           = 174
	totalPortCount       = lockPortCount + blockCount*blockPorts
)

// findFirstLockPort moves the ports above a Linux ephemeral range that overlaps the default ones, if they fit there.
func findFirstLockPort() int {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Without the file, parsing fails.
	var lowest, highest int
	_, err := fmt.Sscan(string(content), &lowest, &highest)
	if err == nil && lowest < defaultFirstLockPort+totalPortCount && highest+totalPortCount <= math.MaxUint16 {
		return max(highest+1, defaultFirstLockPort)
	}
	return defaultFirstLockPort
}

// Reserve returns the first of count consecutive free ports. No other caller gets them until release is called or
// this process exits.
func Reserve(count int) (port int, release func(), err error) {
	firstLockPort := findFirstLockPort()
	neededBlocks := (count + blockPorts - 1) / blockPorts
	for _, firstBlock := range rand.Perm(blockCount - neededBlocks + 1) {
		if release, err = listenOnRange(firstLockPort+firstBlock, neededBlocks); err != nil {
			continue
		}
		port = firstLockPort + lockPortCount + firstBlock*blockPorts
		if err = checkPortsFree(port, count); err == nil {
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

func checkPortsFree(port, count int) error {
	for offset := range count {
		if err := probePort(port + offset); err != nil {
			return fmt.Errorf("probe port %d: %w", port+offset, err)
		}
	}
	return nil
}

// probePort excludes forks, because a child keeps the socket bound until it calls exec. It cannot use package net,
// which takes ForkLock itself on macOS.
func probePort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
}
