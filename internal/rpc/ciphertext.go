package rpc

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// A payload for which buffer.IsCiphertext holds is not encrypted again (R25). Its frame ends a TLS record, and the
// payload follows that record on the socket. Unless the receiver verifies the payload itself, the frame's message is
// followed, inside TLS, by
//
//	AES-256 key, drawn for this frame | GMAC of the payload with that key and a nonce of zeros
const (
	macKeyBytes = 32
	macBytes    = macKeyBytes + 16
)

// payloadMode says what protects the payload of a frame.
type payloadMode uint8

const (
	payloadInsideTLS payloadMode = iota
	payloadWithMAC
	payloadWithoutMAC
)

var errPayloadAltered = errors.New("payload does not match its MAC")

// rawStream is implemented by a connection that can bypass its TLS session. A connection without TLS carries the same
// frames in its only stream.
type rawStream interface {
	readRaw(destination []byte) (int, error)
	writeRaw(data []byte) (int, error)
	// writeRawPages is writeRaw with the contract of tcp.Conn.WritePages.
	writeRawPages(data []byte) (int, error)
}

// appendGMAC appends the tag of payload to key.
func appendGMAC(key, payload []byte) ([]byte, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return gcm.Seal(key, make([]byte, gcm.NonceSize()), nil, payload), nil
}

func writeMAC(connection net.Conn, payload []byte) error {
	key := make([]byte, macKeyBytes, macBytes)
	_, _ = rand.Read(key) // It never fails.
	mac, err := appendGMAC(key, payload)
	if err == nil {
		_, err = connection.Write(mac)
	}
	return err
}

func verifyMAC(mac, payload []byte) error {
	actual, err := appendGMAC(mac[:macKeyBytes:macKeyBytes], payload)
	if err == nil && subtle.ConstantTimeCompare(actual, mac) != 1 {
		return errPayloadAltered
	}
	return err
}

func (w *frameWriter) writeCiphertext(connection net.Conn, payload *buffer.Buffer, mode payloadMode) error {
	if mode == payloadWithMAC {
		if err := writeMAC(connection, payload.Bytes()); err != nil {
			return err
		}
	}
	w.retainUntilReceipt(payload)
	switch stream, hasTLS := connection.(rawStream); {
	case !hasTLS:
		return w.writeBytes(connection, connection.Write, payload.Bytes())
	case payload.CanSharePages():
		return w.writeBytes(connection, stream.writeRawPages, payload.Bytes())
	default:
		return w.writeBytes(connection, stream.writeRaw, payload.Bytes())
	}
}

// readCiphertext fills payload. An altered payload is an error of the connection, as it would be inside TLS.
func (r frameReader) readCiphertext(payload []byte, mode payloadMode) error {
	var mac []byte
	if mode == payloadWithMAC {
		mac = make([]byte, macBytes)
		if _, err := io.ReadFull(r.input, mac); err != nil {
			return err
		}
	}
	source := r.rawInput
	if source == nil {
		source = r.input
	} else if extraBytes := r.input.Buffered(); extraBytes > 0 {
		return fmt.Errorf("TLS record has %d bytes after a frame whose payload is outside TLS", extraBytes)
	}
	if _, err := io.ReadFull(source, payload); err != nil {
		return err
	}
	r.writer.countReceivedPayload(len(payload))
	if mode == payloadWithMAC {
		return verifyMAC(mac, payload)
	}
	return nil
}
