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

// readUnusualRequest parses a request that plainRequest does not. http.ReadRequest rewrites the header, so the
// result is compared with the received bytes. reader reads from source.R.
func readUnusualRequest(reader *bufio.Reader, source *io.LimitedReader) (*http.Request, error) {
	buffered, _ := reader.Peek(reader.Buffered())
	received, input := bytes.NewBuffer(bytes.Clone(buffered)), source.R
	source.R = io.TeeReader(input, received)
	request, err := http.ReadRequest(reader)
	source.R = input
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
	for line := range bytes.Lines(received.Bytes()[:received.Len()-reader.Buffered()]) {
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
	return request, nil
}
