package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
)

var (
	// ErrNotSent is wrapped by the error of a call that never left this process.
	ErrNotSent = errors.New("call was not sent")
	// ErrOverloaded is wrapped by the error of a call that a full queue refused before any handler ran.
	ErrOverloaded = errors.New("call queue is full")
)

// hideEOF keeps the end of a connection from matching io.EOF, which would tell the reader of a download that it is
// complete.
func hideEOF(err error) error {
	if !errors.Is(err, io.EOF) {
		return err
	}
	if errors.Is(err, ErrNotSent) {
		return fmt.Errorf("%w: %w during the handshake", ErrNotSent, io.ErrUnexpectedEOF)
	}
	return fmt.Errorf("connection failed: %w", io.ErrUnexpectedEOF)
}

// Error is an error that a handler returned. A handler's error that wraps no *Error is sent with CodeInternal.
type Error struct {
	Code    int32
	Message string
}

// The codes that this package assigns. The application defines the others.
const (
	CodeInternal = 1
	// CodeForbidden means that the caller's role does not permit the call, which had no effect.
	CodeForbidden = 63
	// CodeUnimplemented means that the peer has no handler for the method, so the call had no effect.
	CodeUnimplemented = 64
)

// unimplementedPrefix starts the message of CodeUnimplemented. Release 33daf671 sends that message with CodeInternal.
const unimplementedPrefix = "this node does not serve method "

func newUnimplementedError(methodID uint8) error {
	return &Error{Code: CodeUnimplemented, Message: fmt.Sprint(unimplementedPrefix, methodID)}
}

// Is makes a refusal of the caller's role match ErrWrongSecret.
func (e *Error) Is(target error) bool {
	return e.Code == CodeForbidden && target == ErrWrongSecret
}

func (e *Error) Error() string {
	return e.Message
}

// errorMessage encodes an Error as: code uint32 | message.
type errorMessage Error

const errorPrefixBytes = 4

func newErrorMessage(err error) *errorMessage {
	message := &errorMessage{Code: CodeInternal, Message: err.Error()}
	if coded, ok := errors.AsType[*Error](err); ok {
		message.Code = coded.Code
	}
	return message
}

func (m *errorMessage) SizeVT() int {
	return errorPrefixBytes + len(m.Message)
}

func (m *errorMessage) MarshalToSizedBufferVT(destination []byte) (int, error) {
	encoded := binary.LittleEndian.AppendUint32(destination[:0], uint32(m.Code))
	return len(append(encoded, m.Message...)), nil
}

func (m *errorMessage) UnmarshalVT(encoded []byte) error {
	if len(encoded) < errorPrefixBytes {
		return fmt.Errorf("error frame has %d bytes, expected at least %d", len(encoded), errorPrefixBytes)
	}
	m.Code, m.Message = int32(binary.LittleEndian.Uint32(encoded)), string(encoded[errorPrefixBytes:])
	if m.Code == CodeInternal && strings.HasPrefix(m.Message, unimplementedPrefix) {
		m.Code = CodeUnimplemented
	}
	return nil
}
