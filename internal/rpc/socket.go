package rpc

import (
	"net"
	"sync"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/tcp"
)

const (
	socketWriteBytes   = 256 << 10
	minSocketReadBytes = 4 << 10
	maxSocketReadBytes = 256 << 10
)

// bufferedSocket buffers a TCP connection in both directions. Its buffers come from the pool and are held only while
// they contain data or a read is pending, so thousands of idle connections stay cheap.
type bufferedSocket struct {
	net.Conn

	// crypto/tls serializes reads.
	input     *buffer.Buffer
	readBytes int
	records   recordCursor

	// crypto/tls also writes from the reading goroutine, to send alerts.
	outputMutex sync.Mutex
	output      *buffer.Buffer
	outputBytes int
	// While directSocket is set, no write waits: what the kernel does not accept is appended to backlog.
	directSocket *tcp.Conn
	backlog      []byte
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if s.input == nil {
		input := buffer.Get(max(s.readBytes, minSocketReadBytes))
		count, err := s.Conn.Read(input.Bytes())
		if count == 0 {
			input.Release()
			return 0, err
		}
		// The read size grows quickly with traffic and decays slowly.
		s.readBytes = min(max(4*count, s.readBytes-s.readBytes/8), maxSocketReadBytes)
		input.Trim(0, count)
		s.input = input
	}
	recordBytes := s.records.consumeBytes(s.input.Bytes()[:min(len(destination), s.input.Len())])
	return s.takeInput(destination[:recordBytes]), nil
}

func (s *bufferedSocket) takeInput(destination []byte) int {
	count := copy(destination, s.input.Bytes())
	s.input.Trim(count, s.input.Len())
	if s.input.Len() == 0 {
		s.input.Release()
		s.input = nil
	}
	return count
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.outputBytes+len(data) > s.output.Len() {
		if err := s.flushOutput(); err != nil {
			return 0, err
		}
	}
	if len(data) > s.output.Len() {
		return s.sendBytes(data)
	}
	s.outputBytes += copy(s.output.Bytes()[s.outputBytes:], data)
	return len(data), nil
}

func (s *bufferedSocket) flushOutput() error {
	if s.outputBytes == 0 {
		return nil
	}
	_, err := s.sendBytes(s.output.Bytes()[:s.outputBytes])
	s.outputBytes = 0
	return err
}

// sendBytes requires outputMutex.
func (s *bufferedSocket) sendBytes(data []byte) (int, error) {
	if s.directSocket == nil {
		return s.Conn.Write(data)
	}
	return s.sendOrKeep(s.directSocket.TryWrite, nil, data)
}

// sendOrKeep passes prefix and data to tryWrite, and appends the rest to the backlog. It requires outputMutex.
func (s *bufferedSocket) sendOrKeep(tryWrite func(prefix, data []byte) (int, error), prefix, data []byte) (int, error) {
	var sentBytes int
	if len(s.backlog) == 0 {
		var err error
		if sentBytes, err = tryWrite(prefix, data); err != nil {
			return 0, err
		}
	}
	prefixBytes := min(sentBytes, len(prefix))
	s.backlog = append(append(s.backlog, prefix[prefixBytes:]...), data[sentBytes-prefixBytes:]...)
	return len(data), nil
}

func (s *bufferedSocket) beginBatch() {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.output = buffer.Get(socketWriteBytes)
}

func (s *bufferedSocket) endBatch() error {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	err := s.flushOutput()
	s.output.Release()
	s.output = nil
	return err
}
