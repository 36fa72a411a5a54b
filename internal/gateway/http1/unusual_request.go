package http1

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// MaxFieldCount bounds the lines of a request's header, each of which takes about 100 bytes however short it is.
const MaxFieldCount = 600

var errTooManyFields = fmt.Errorf("request header exceeds %d lines", MaxFieldCount)

// headerRecorder keeps the bytes that http.ReadRequest reads, and applies MaxFieldCount to an incomplete header.
type headerRecorder struct {
	source    io.Reader
	received  []byte
	lineCount int
}

func (r *headerRecorder) recordBytes(data []byte) {
	r.received = append(r.received, data...)
	r.lineCount += bytes.Count(data, []byte("\n"))
}

// Read is called only while all received bytes belong to the header.
func (r *headerRecorder) Read(destination []byte) (int, error) {
	if r.lineCount > MaxFieldCount {
		return 0, errTooManyFields
	}
	count, err := r.source.Read(destination)
	r.recordBytes(destination[:count])
	return count, err
}

// readUnusualRequest parses a request that plainRequest does not. http.ReadRequest rewrites the header, so the
// result is compared with the received bytes. reader reads from source.R.
func readUnusualRequest(reader *bufio.Reader, source *io.LimitedReader) (*http.Request, error) {
	buffered, _ := reader.Peek(reader.Buffered())
	recorder := &headerRecorder{source: source.R}
	recorder.recordBytes(buffered)
	source.R = recorder
	request, err := http.ReadRequest(reader)
	source.R = recorder.source
	header := recorder.received[:len(recorder.received)-reader.Buffered()]
	if bytes.Count(header, []byte("\n")) > MaxFieldCount {
		return nil, errTooManyFields
	}
	if err != nil {
		return nil, err
	}
	for name, values := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, fmt.Errorf("header name %q is malformed", name)
		}
		// Several lines mean, and are signed as, one list. Header.Get would return only its first element.
		request.Header[name] = []string{strings.Join(values, ",")}
	}

	hasField, hasIrregularLine := map[string]bool{}, false
	for line := range bytes.Lines(header) {
		name, _, _ := bytes.Cut(line, []byte(":"))
		hasField[http.CanonicalHeaderKey(string(name))] = true
		isFolded := line[0] == ' ' || line[0] == '\t'
		hasIrregularLine = hasIrregularLine || isFolded || !bytes.HasSuffix(line, []byte(lineEnd))
	}
	if !hasField["Cache-Control"] {
		// http.ReadRequest derives it from Pragma, and it would be stored with an object.
		delete(request.Header, "Cache-Control")
	}
	if hasField["Transfer-Encoding"] && request.ProtoMinor == 0 {
		return nil, errors.New("an HTTP/1.0 request cannot have Transfer-Encoding")
	}
	// A proxy may have seen such a request end elsewhere, so what follows it is not a request (RFC 9112, section 6.1).
	request.Close = request.Close || hasIrregularLine || hasField["Transfer-Encoding"] && hasField["Content-Length"]
	request.Trailer = nil // One line can declare thousands of names, and no handler reads them.
	return request, nil
}
