package http1

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

const unknownLength = -1

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// response is the http.ResponseWriter of the request in progress. Its header is sent by the first Write or flush, or
// when the handler returns; the request's body cannot be read after that. It never guesses a Content-Type.
type response struct {
	connection *connection
	request    *http.Request
	body       requestBody
	header     http.Header
	// headerValues is the storage of the first values of SetHeader.
	headerValues     [12]string
	headerValueCount int
	statusCode       int
	// content is nil until the header has been sent.
	content        io.Writer
	chunkedWriter  io.WriteCloser
	remainingBytes int64
	isReusable     bool
	checkContent   func() error
}

func (r *response) begin(c *connection, request *http.Request) {
	r.connection, r.request, r.body, r.remainingBytes = c, request, newRequestBody(c, request), unknownLength
	request.Body = &r.body
}

func (r *response) Header() http.Header {
	return r.header
}

// SetHeader sets a response header, whose name is sent in its given letter case. It saves an allocation if writer
// belongs to a Server.
func SetHeader(writer http.ResponseWriter, name, value string) {
	var values []string
	if r, ok := writer.(*response); ok && r.headerValueCount < len(r.headerValues) {
		values = r.headerValues[r.headerValueCount:][:0:1]
		r.headerValueCount++
	}
	values = append(values, value)
	writer.Header()[name] = values
}

// WaitForClose gives the close of writer's connection time to arrive, if the network may have delayed it (R23).
// signingTime is the date of the request's signature, or zero if it has none.
func WaitForClose(writer http.ResponseWriter, signingTime time.Time) {
	if r, ok := writer.(*response); ok {
		if transport, ok := getTransport(r.connection.socket).(interface{ WaitForClose(time.Time) }); ok {
			transport.WaitForClose(signingTime)
		}
	}
}

// SetContentCheck makes each TryWrite of writer fail once check does.
func SetContentCheck(writer http.ResponseWriter, check func() error) {
	if r, ok := writer.(*response); ok {
		r.checkContent = check
	}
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

// TryWrite is Write that accepts only as much of data as the client takes within a short time.
func (r *response) TryWrite(data []byte) (int, error) {
	if r.checkContent != nil {
		if err := r.checkContent(); err != nil {
			return 0, err
		}
	}
	if r.sendHeader(true); r.content != io.Writer(&r.connection.output) || int64(len(data)) > r.remainingBytes {
		return r.Write(data)
	}
	acceptedBytes, err := r.connection.output.tryWrite(data)
	r.remainingBytes -= int64(acceptedBytes)
	return acceptedBytes, err
}

// WaitUntilWritable returns when another TryWrite is due.
func (r *response) WaitUntilWritable() error {
	if transport := r.connection.output.transport; transport != nil {
		return transport.WaitUntilWritable()
	}
	return nil
}

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.sendHeader(true)
	return r.connection.output.flush()
}

// finish completes the response and reports whether the connection can serve another request.
func (r *response) finish() bool {
	r.sendHeader(false)
	if r.chunkedWriter != nil {
		_ = r.chunkedWriter.Close() // The flush repeats any error.
		_, _ = io.WriteString(&r.connection.output, lineEnd)
	}
	return r.connection.output.flush() == nil && r.isReusable && r.remainingBytes <= 0 && r.body.discardRemainder()
}

func (r *response) sendHeader(mayHaveContent bool) {
	if r.content != nil {
		return
	}
	r.WriteHeader(http.StatusOK)
	r.isReusable = r.body.endReading() && !r.request.Close && r.request.ProtoMinor > 0 &&
		!r.connection.isStopping.Load() && r.connection.server.allowsKeepAlive() &&
		!httpguts.HeaderValuesContainsToken(r.header["Connection"], "close")
	if !r.isReusable {
		r.header.Set("Connection", "close")
	}
	r.selectFraming(mayHaveContent)
	r.connection.output.pending = r.appendHeader(r.connection.output.getPending())
}

// appendHeader drops malformed names and replaces line breaks in values, as http.Header.Write does, but does not sort.
func (r *response) appendHeader(lines []byte) []byte {
	lines = strconv.AppendInt(append(lines, "HTTP/1.1 "...), int64(r.statusCode), 10)
	lines = append(append(append(lines, ' '), http.StatusText(r.statusCode)...), lineEnd+"Date: "...)
	lines = AppendDate(lines, time.Now())
	for name, values := range r.header {
		if !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		for _, value := range values {
			if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
				value = lineBreakReplacer.Replace(value)
			}
			lines = append(append(append(lines, lineEnd...), name...), ": "...)
			lines = append(lines, textproto.TrimString(value)...)
		}
	}
	return append(lines, lineEnd+lineEnd...)
}

// selectFraming decides how the client finds the end of the content. For HTTP/1.0 without a length, that is the end of
// the connection.
func (r *response) selectFraming(mayHaveContent bool) {
	r.content = &r.connection.output
	switch declared := r.header["Content-Length"]; {
	case r.request.Method == http.MethodHead || r.statusCode == http.StatusNoContent ||
		r.statusCode == http.StatusNotModified:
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
