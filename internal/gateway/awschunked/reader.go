// Package awschunked decodes the aws-chunked content encoding:
//
//	SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF   repeated; SIZE is hexadecimal and not 0
//	0[;chunk-signature=SIGNATURE] CRLF
//	[NAME:VALUE CRLF]                                 the trailer, a checksum of all DATA
//	[x-amz-trailer-signature:SIGNATURE CRLF]
//	CRLF
package awschunked

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// maxLineBytes is also the read buffer's size. It is small, so that reads of data bypass the buffer.
	maxLineBytes         = 512
	maxTrailerLineCount  = 8
	trailerSignatureName = "x-amz-trailer-signature"
)

// Verifier checks the signatures of a body in order. digest is a SHA-256.
type Verifier interface {
	VerifyChunk(digest []byte, signature string) error
	VerifyTrailer(digest []byte, signature string) error
}

// Reader returns the data of an aws-chunked body. It returns a chunk's data before it has verified the chunk's
// signature, so the data is authentic only once Read has returned io.EOF.
type Reader struct {
	source      *bufio.Reader
	verifier    Verifier
	trailerName string

	chunkHash      hash.Hash
	chunkSignature string
	hasOpenChunk   bool
	remainingBytes int64
	trailerValue   string
	err            error
}

// NewReader decodes source. verifier is nil for an unsigned body. trailerName is the lower-case name of the trailer
// that the body must have, or "" if it must have none.
func NewReader(source io.Reader, verifier Verifier, trailerName string) *Reader {
	reader := &Reader{source: bufio.NewReaderSize(source, maxLineBytes), verifier: verifier, trailerName: trailerName}
	if verifier != nil {
		reader.chunkHash = sha256.New()
	}
	return reader
}

// TrailerValue returns the value of the trailer after Read has returned io.EOF.
func (r *Reader) TrailerValue() string {
	return r.trailerValue
}

// Read returns io.ErrUnexpectedEOF for a truncated body and an *s3error.Error for a malformed or forged one.
func (r *Reader) Read(output []byte) (int, error) {
	if r.err == nil && r.remainingBytes == 0 {
		r.err = r.advanceChunk()
	}
	if r.err != nil {
		return 0, r.err
	}
	byteCount, err := r.source.Read(output[:min(int64(len(output)), r.remainingBytes)])
	r.remainingBytes -= int64(byteCount)
	if r.verifier != nil {
		r.chunkHash.Write(output[:byteCount])
	}
	r.err = rejectEOF(err)
	return byteCount, r.err
}

// advanceChunk finishes the open chunk and opens the next one. It returns io.EOF after a valid end of the body.
func (r *Reader) advanceChunk() error {
	if r.hasOpenChunk {
		line, err := r.readLine()
		if err != nil {
			return rejectEOF(err)
		}
		if line != "" {
			return s3error.InvalidRequest.Errorf("an aws-chunked chunk exceeds its declared size by %d bytes", len(line))
		}
		if err := r.verifyChunk(); err != nil {
			return err
		}
	}
	if err := r.readChunkHeader(); err != nil || r.remainingBytes > 0 {
		return err
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (r *Reader) readChunkHeader() error {
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	sizeText, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return s3error.InvalidRequest.Errorf("the aws-chunked chunk size %q is not a hexadecimal number", sizeText)
	}
	r.hasOpenChunk, r.remainingBytes, r.chunkSignature = true, int64(size), signature
	return nil
}

func (r *Reader) verifyChunk() error {
	if r.verifier == nil {
		return nil
	}
	defer r.chunkHash.Reset()
	return r.verifier.VerifyChunk(r.chunkHash.Sum(nil), r.chunkSignature)
}

// readTrailer consumes everything after the last chunk. It skips empty lines, because minio-go sends one between the
// trailer and its signature.
func (r *Reader) readTrailer() error {
	var signature string
	for range maxTrailerLineCount {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return r.verifyTrailer(signature)
		} else if err != nil {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		switch name = strings.ToLower(name); {
		case line == "":
		case name == trailerSignatureName:
			signature = strings.TrimSpace(value)
		case name != "" && name == r.trailerName && r.trailerValue == "":
			r.trailerValue = strings.TrimSpace(value)
		default:
			return s3error.MalformedTrailer.Errorf("the trailer %q is repeated or not declared in x-amz-trailer", name)
		}
	}
	return s3error.MalformedTrailer.Errorf("%d or more lines follow the last aws-chunked chunk", maxTrailerLineCount)
}

func (r *Reader) verifyTrailer(signature string) error {
	if r.trailerName == "" {
		return nil
	}
	if r.trailerValue == "" {
		return s3error.MalformedTrailer.Errorf("the trailer %s that x-amz-trailer declares is missing", r.trailerName)
	}
	if r.verifier == nil {
		return nil
	}
	digest := sha256.Sum256([]byte(r.trailerName + ":" + r.trailerValue + "\n"))
	return r.verifier.VerifyTrailer(digest[:], signature)
}

// readLine returns the next line without its terminator. It returns io.EOF only at the start of a line.
func (r *Reader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return "", s3error.InvalidRequest.Errorf("an aws-chunked line exceeds %d bytes", maxLineBytes)
	case len(line) > 0:
		err = rejectEOF(err)
	}
	return string(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))), err
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
