package http1

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
)

const unknownLength = -1

// response is the http.ResponseWriter of the request in progress. Its header is sent by the first Write or flush, or
// when the handler returns; the request's body cannot be read after that. It never guesses a Content-Type.
//
// Writes to connection.writer are not checked, because bufio.Writer repeats its first error in Write and Flush.
type response struct {
	connection *connection
	request    *http.Request
	body       requestBody
	header     http.Header
	statusCode int
	// content is nil until the header has been sent.
	content        io.Writer
	chunkedWriter  io.WriteCloser
	remainingBytes int64
	isReusable     bool
}

func (r *response) begin(c *connection, request *http.Request) {
	clear(r.header)
	*r = response{connection: c, request: request, body: newRequestBody(c, request), header: r.header, remainingBytes: unknownLength}
	request.Body = &r.body
}

func (r *response) Header() http.Header {
	return r.header
}

func (r *response) WriteHeader(statusCode int) {
	r.statusCode = cmp.Or(r.statusCode, statusCode)
}

func (r *response) Write(data []byte) (int, error) {
	r.sendHeader(true)
	if r.remainingBytes != unknownLength {
		if int64(len(data)) > r.remainingBytes {
			return 0, http.ErrContentLength
		}
		r.remainingBytes -= int64(len(data))
	}
	return r.content.Write(data)
}

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.sendHeader(true)
	return r.connection.writer.Flush()
}

// finish completes the response and reports whether the connection can serve another request.
func (r *response) finish() bool {
	r.sendHeader(false)
	if r.chunkedWriter != nil {
		_ = r.chunkedWriter.Close()
		_, _ = r.connection.writer.WriteString("\r\n")
	}
	return r.connection.writer.Flush() == nil && r.isReusable && r.remainingBytes <= 0
}

func (r *response) sendHeader(mayHaveContent bool) {
	if r.content != nil {
		return
	}
	r.WriteHeader(http.StatusOK)
	r.isReusable = r.body.discardRemainder() && !r.request.Close && r.request.ProtoMinor > 0 &&
		!r.connection.isStopping.Load() && !httpguts.HeaderValuesContainsToken(r.header["Connection"], "close")
	if !r.isReusable {
		r.header.Set("Connection", "close")
	}
	r.selectFraming(mayHaveContent)

	writer := r.connection.writer
	lines := strconv.AppendInt(append(writer.AvailableBuffer(), "HTTP/1.1 "...), int64(r.statusCode), 10)
	lines = append(append(append(lines, ' '), http.StatusText(r.statusCode)...), "\r\nDate: "...)
	_, _ = writer.Write(append(time.Now().UTC().AppendFormat(lines, http.TimeFormat), "\r\n"...))
	_ = r.header.Write(writer) // It drops malformed names and replaces line breaks in values.
	_, _ = writer.WriteString("\r\n")
}

// selectFraming decides how the client finds the end of the content. For HTTP/1.0 without a length, that is the end of
// the connection.
func (r *response) selectFraming(mayHaveContent bool) {
	r.content = r.connection.writer
	switch declared := r.header["Content-Length"]; {
	case r.request.Method == http.MethodHead || r.statusCode == http.StatusNoContent || r.statusCode == http.StatusNotModified:
		r.content = io.Discard
	case len(declared) > 0:
		length, err := strconv.ParseUint(declared[0], 10, 63)
		if err != nil {
			panic("handler set an invalid Content-Length: " + err.Error())
		}
		r.remainingBytes = int64(length)
	case !mayHaveContent:
		r.header.Set("Content-Length", "0")
	case r.request.ProtoMinor > 0:
		r.header.Set("Transfer-Encoding", "chunked")
		r.chunkedWriter = httputil.NewChunkedWriter(r.content)
		r.content = r.chunkedWriter
	}
}
