// Package rpc multiplexes calls over stream connections. A call has a protobuf message and an optional payload in
// each direction. Frames that are queued while a write is in progress share the next write.
package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// Wire format, version 1. Integers are little-endian. Each side first sends
//
//	"ZALS" | version uint32
//
// and then frames:
//
//	kind uint8 | method uint8 | call ID uint64 | message size uint32 | payload size uint32 | message | payload
//
// The upper two bits of kind are the payloadMode (ciphertext.go).
const (
	wireMagic   = "ZALS"
	wireVersion = 1
	headerBytes = 18
	kindBits    = 6

	// MaxMessageBytes bounds the encoded message of a request or reply.
	MaxMessageBytes = 16 << 20
	// MaxPayloadBytes bounds the payload of a request or reply.
	MaxPayloadBytes = 16 << 20
)

type frameKind uint8

const (
	// A request with call ID 0 gets no reply.
	kindRequest frameKind = iota + 1
	kindResponse
	// The message is an encoded Error.
	kindError
	kindOverloaded
	kindPing
	kindPong
	// kindWrongPeer is sent only to a caller that has stated whom it expects. The message is an identityMessage.
	kindWrongPeer
	// The call ID of kindReceipt is the number of payloads that its sender has received outside TLS.
	kindReceipt
)

var errWireVersion = errors.New("unsupported wire format")

// Message is implemented by the types that vtprotobuf generates. UnmarshalVT must not retain its argument.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(destination []byte) (int, error)
	UnmarshalVT(encoded []byte) error
}

type frameHeader struct {
	kind         frameKind
	payloadMode  payloadMode
	methodID     uint8
	callID       uint64
	messageBytes int
	payloadBytes int
}

func appendPreamble(destination []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(destination, wireMagic...), wireVersion)
}

// appendFrame appends header and message, which may be nil. On failure it returns destination unchanged.
func appendFrame(destination []byte, header frameHeader, message Message) ([]byte, error) {
	if message != nil {
		header.messageBytes = message.SizeVT()
	}
	if err := header.validate(); err != nil {
		return destination, err
	}
	encoded := slices.Grow(destination, headerBytes+header.messageBytes)
	encoded = append(encoded, byte(header.kind)|byte(header.payloadMode)<<kindBits, header.methodID)
	encoded = binary.LittleEndian.AppendUint64(encoded, header.callID)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(header.messageBytes))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(header.payloadBytes))
	if message == nil {
		return encoded, nil
	}
	start := len(encoded)
	encoded = encoded[:start+header.messageBytes]
	if _, err := message.MarshalToSizedBufferVT(encoded[start:]); err != nil {
		return destination, fmt.Errorf("encode message: %w", err)
	}
	return encoded, nil
}

func (h frameHeader) validate() error {
	switch {
	case h.kind < kindRequest || h.kind > kindReceipt:
		return fmt.Errorf("unknown frame kind %d", h.kind)
	case h.payloadMode > payloadWithoutMAC:
		return fmt.Errorf("unknown payload mode %d", h.payloadMode)
	case h.payloadMode == payloadWithoutMAC && h.kind != kindResponse:
		return fmt.Errorf("frame of kind %d has a payload without a MAC", h.kind)
	case h.messageBytes > MaxMessageBytes:
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", h.messageBytes, MaxMessageBytes)
	case h.payloadBytes > MaxPayloadBytes:
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", h.payloadBytes, MaxPayloadBytes)
	}
	return nil
}

// frameReader decodes one direction of a connection. After readFrame, the caller consumes the frame's payload with
// readPayload or discardPayload.
type frameReader struct {
	input *bufio.Reader
	// rawInput bypasses TLS. It is nil if the connection has none.
	rawInput io.Reader
	// writer is the other direction of the connection.
	writer    *frameWriter
	readCount *atomic.Uint64
	// reportsProgress makes a server send pongs during a slow request, behind which its caller's pings wait.
	reportsProgress bool
}

// newFrameReader returns a reader that adds the bytes of each read of connection to readCount.
func newFrameReader(connection io.Reader, writer *frameWriter, readCount *atomic.Uint64) frameReader {
	reader := frameReader{
		input: bufio.NewReader(countingReader{connection.Read, readCount, writer}), writer: writer, readCount: readCount,
	}
	if stream, hasTLS := connection.(rawStream); hasTLS {
		reader.rawInput = countingReader{stream.readRaw, readCount, writer}
	}
	return reader
}

type countingReader struct {
	read      func([]byte) (int, error)
	readCount *atomic.Uint64
	writer    *frameWriter
}

func (r countingReader) Read(destination []byte) (int, error) {
	r.writer.flushReplies()
	byteCount, err := r.read(destination)
	r.readCount.Add(uint64(max(byteCount, 0)))
	return byteCount, err
}

func (r frameReader) readPreamble() error {
	preamble, err := r.readBytes(len(wireMagic) + 4)
	if err != nil {
		return err
	}
	if magic := preamble[:len(wireMagic)]; string(magic) != wireMagic {
		return fmt.Errorf("%w: connection starts with %q, expected %q", errWireVersion, magic, wireMagic)
	}
	if version := binary.LittleEndian.Uint32(preamble[len(wireMagic):]); version != wireVersion {
		return fmt.Errorf("%w: peer uses version %d, this release uses %d", errWireVersion, version, wireVersion)
	}
	return nil
}

// readFrame returns the next header and its encoded message, which is valid until the next read. It consumes
// receipts itself.
func (r frameReader) readFrame() (frameHeader, []byte, error) {
	for {
		header, message, err := r.decodeFrame()
		if err != nil || header.kind != kindReceipt {
			return header, message, err
		}
		if err := errors.Join(r.writer.applyReceipt(header.callID), r.discardPayload(header)); err != nil {
			return frameHeader{}, nil, err
		}
	}
}

func (r frameReader) decodeFrame() (frameHeader, []byte, error) {
	encoded, err := r.readBytes(headerBytes)
	if err != nil {
		return frameHeader{}, nil, err
	}
	header := frameHeader{
		kind:         frameKind(encoded[0] & (1<<kindBits - 1)),
		payloadMode:  payloadMode(encoded[0] >> kindBits),
		methodID:     encoded[1],
		callID:       binary.LittleEndian.Uint64(encoded[2:]),
		messageBytes: int(binary.LittleEndian.Uint32(encoded[10:])),
		payloadBytes: int(binary.LittleEndian.Uint32(encoded[14:])),
	}
	if err := header.validate(); err != nil {
		return frameHeader{}, nil, err
	}
	message, err := r.readBytes(header.messageBytes)
	return header, message, err
}

func (r frameReader) readBytes(size int) ([]byte, error) {
	if size > r.input.Size() {
		defer r.watchProgress()()
		data := make([]byte, size)
		_, err := io.ReadFull(r.input, data)
		return data, err
	}
	data, err := r.input.Peek(size)
	if err != nil {
		return nil, err
	}
	_, err = r.input.Discard(size)
	return data, err
}

func (r frameReader) readPayload(header frameHeader) (*buffer.Buffer, error) {
	if header.payloadBytes == 0 {
		return nil, nil
	}
	if header.kind == kindRequest {
		defer r.watchProgress()()
	}
	getBuffer := buffer.Get // A caller may decrypt a reply in place.
	if header.payloadMode != payloadInsideTLS && header.kind == kindRequest {
		getBuffer = buffer.GetCiphertext
	}
	payload := getBuffer(header.payloadBytes)
	var err error
	if header.payloadMode == payloadInsideTLS {
		_, err = io.ReadFull(r.input, payload.Bytes())
	} else {
		err = r.readCiphertext(payload.Bytes(), header.payloadMode)
	}
	if err != nil {
		payload.Release()
		return nil, err
	}
	return payload, nil
}

func (r frameReader) discardPayload(header frameHeader) error {
	if header.payloadMode == payloadInsideTLS {
		_, err := r.input.Discard(header.payloadBytes)
		return err
	}
	payload, err := r.readPayload(header)
	payload.Release()
	return err
}
