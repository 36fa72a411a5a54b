package gateway

import (
	"cmp"
	"errors"
	"io"
	"os"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// bodyReader reads and counts the bytes of a request body. A failure of source is an *s3error.Error.
type bodyReader struct {
	source    io.Reader
	readBytes int64
	// checkRead, if not nil, follows each successful read, and can refuse the body. isAtEnd is set for the last one.
	checkRead func(isAtEnd bool) error
	// err is sticky.
	err error
}

func (b *bodyReader) Read(output []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	byteCount, err := b.source.Read(output)
	b.readBytes += int64(byteCount)
	switch {
	case err == nil || errors.Is(err, io.EOF):
		if b.err = err; b.checkRead != nil {
			b.err = cmp.Or(b.checkRead(err != nil), err)
		}
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = s3error.RequestTimeout.Errorf("the request body exceeded the idle timeout after %d bytes", b.readBytes)
	default:
		b.err = s3error.IncompleteBody.Errorf("the request body ended after %d bytes: %v", b.readBytes, err)
	}
	return byteCount, b.err
}

func (b *bodyReader) hasFailed() bool {
	return b.err != nil && !errors.Is(b.err, io.EOF)
}

// boundedReader fails unless its source, which decodes a request body, has minBytes to maxBytes bytes.
type boundedReader struct {
	source              io.Reader
	minBytes, maxBytes  int64
	shortCode, longCode s3error.Code
	readBytes           int64
}

func (b *boundedReader) Read(output []byte) (int, error) {
	byteCount, err := b.source.Read(output)
	b.readBytes += int64(byteCount)
	switch {
	case b.readBytes > b.maxBytes:
		return 0, b.longCode.Errorf("the content exceeds %d bytes", b.maxBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = s3error.IncompleteBody.Errorf("the request body is truncated after %d bytes of content", b.readBytes)
	case errors.Is(err, io.EOF) && b.readBytes < b.minBytes:
		err = b.shortCode.Errorf("the content has %d bytes, expected at least %d", b.readBytes, b.minBytes)
	}
	return byteCount, err
}
