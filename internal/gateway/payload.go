package gateway

import (
	"bytes"
	"crypto/md5"
	"io"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/gateway/awschunked"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// Values of x-amz-content-sha256 that select the aws-chunked encoding.
const (
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// payload is the decoded body of a signed request. It is authentic only after digests.verify has succeeded.
type payload struct {
	reader io.Reader
	// sizeBytes is -1 if the request does not declare it.
	sizeBytes int64
	digests
}

// openPayload selects the decoder of the request body. It reads nothing.
func (r *request) openPayload(maxBytes int64, tooLargeCode s3error.Code) (*payload, error) {
	p := &payload{reader: &r.body, sizeBytes: r.ContentLength}
	if err := p.parseHeaders(r.Header); err != nil {
		return nil, err
	}
	var err error
	switch payloadHash := r.authorization.PayloadHash; payloadHash {
	case "", sigv4.UnsignedPayload:
	case unsignedChunksWithTrailer:
		err = p.decodeChunks(r, nil)
	case signedChunks, signedChunksWithTrailer:
		err = p.decodeChunks(r, r.authorization.NewChunkVerifier(r.accessKey.sigv4Secret))
	default:
		err = p.expectSHA256(payloadHash)
	}
	switch {
	case err != nil:
		return nil, err
	case p.reader == &r.body && r.declaresChunks():
		// Storing this body would make the chunk framing part of the object.
		return nil, s3error.InvalidRequest.Errorf(
			"x-amz-content-sha256 is %q, but an aws-chunked body or a trailer requires a STREAMING-* value",
			r.authorization.PayloadHash)
	case p.sizeBytes > maxBytes:
		return nil, tooLargeCode.Errorf("the content has %d bytes, and the limit is %d", p.sizeBytes, maxBytes)
	case p.sizeBytes < 0:
		p.reader = &boundedReader{source: p.reader, maxBytes: maxBytes, longCode: tooLargeCode}
	}
	return p, nil
}

func (r *request) declaresChunks() bool {
	contentEncoding := joinHeader(r.Header, "Content-Encoding")
	return removeChunkedEncoding(contentEncoding) != contentEncoding || r.Header.Get("X-Amz-Trailer") != ""
}

func (p *payload) decodeChunks(r *request, verifier awschunked.Verifier) error {
	trailerName := strings.ToLower(r.Header.Get("X-Amz-Trailer"))
	chunks := awschunked.NewReader(p.reader, verifier, trailerName)
	p.reader, p.sizeBytes = chunks, -1
	if text := r.Header.Get("X-Amz-Decoded-Content-Length"); text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return s3error.InvalidArgument.Errorf("x-amz-decoded-content-length is %q, expected a byte count", text)
		}
		p.sizeBytes = int64(size)
		p.reader = &boundedReader{
			source: chunks, minBytes: p.sizeBytes, maxBytes: p.sizeBytes,
			shortCode: s3error.IncompleteBody, longCode: s3error.IncompleteBody,
		}
	}
	if trailerName == "" {
		return nil
	}
	return p.expectTrailer(trailerName, chunks)
}

// openContent opens the payload of an object or a part.
func (r *request) openContent() (*payload, error) {
	// Without this check, a body that has no framing would replace the object with an empty one.
	if r.ContentLength == 0 && r.Header.Get("Content-Length") == "" {
		return nil, s3error.MissingContentLength.Errorf("the Content-Length header is required")
	}
	return r.openPayload(client.MaxPartBytes, s3error.EntityTooLarge)
}

func (p *payload) newPutOptions() *client.PutOptions {
	options := p.digests.newPutOptions()
	options.Size = max(p.sizeBytes, 0)
	return options
}

// readPayload returns the verified body of a request that carries a document instead of content.
func (r *request) readPayload(maxBytes int64) ([]byte, error) {
	p, err := r.openPayload(maxBytes, s3error.MaxMessageLengthExceeded)
	if err != nil {
		return nil, err
	}
	document, err := r.readDocument(io.TeeReader(p.reader, &p.digests), maxBytes, p.sizeBytes)
	requesttrace.End(r.ctx, requesttrace.Receive)
	if err != nil {
		return nil, err
	}
	if actual := md5.Sum(document); p.expectedMD5 != nil && !bytes.Equal(actual[:], p.expectedMD5) {
		return nil, client.ErrBadDigest
	}
	if _, err := p.verify(); err != nil {
		return nil, err
	}
	return document, nil
}
