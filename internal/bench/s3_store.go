package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zalvora/zalstore/internal/buffer"
	"github.com/zalvora/zalstore/internal/gateway/sigv4"
)

const (
	requestTimeout = 30 * time.Second
	// maxIdleTime is shorter than servers' idle timeouts, because requests are never retried.
	maxIdleTime       = 4 * time.Second
	maxErrorBodyBytes = 2 << 10
	readBufferBytes   = 16 << 10
	copyBufferBytes   = 256 << 10
)

// S3Config describes one S3 endpoint, which is addressed in path style.
type S3Config struct {
	Endpoint        string
	Region          string
	AccessKeyID     string
	SecretAccessKey string
	Bucket          string
	// SignsPayload includes each body's SHA-256 in the signature, as the AWS SDKs do over plain HTTP.
	SignsPayload bool
}

// s3Store sends HTTP/1.1 requests on the calling goroutine. http.Transport adds two goroutine switches to each
// request, which would take cores from a server on the same machine.
type s3Store struct {
	config   S3Config
	endpoint *url.URL
	signer   *sigv4.Signer

	mutex           sync.Mutex
	idleConnections []*httpConnection
}

type httpConnection struct {
	socket      net.Conn
	reader      *bufio.Reader
	header      []byte
	lastUseTime time.Time
}

type statusError struct {
	statusCode int
	body       string
}

func (e *statusError) Error() string {
	_, code, _ := strings.Cut(e.body, "<Code>")
	code, _, _ = strings.Cut(code, "</Code>")
	return fmt.Sprintf("HTTP status %d %s", e.statusCode, code)
}

// NewS3Store returns a Store that uses the S3 API.
func NewS3Store(config S3Config) (Store, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("endpoint %q must have the form http://host:port or https://host:port", config.Endpoint)
	}
	return &s3Store{config: config, endpoint: endpoint, signer: sigv4.NewSigner(config.AccessKeyID, config.SecretAccessKey, config.Region)}, nil
}

func hasErrorCode(err error, code string) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && strings.Contains(status.body, "<Code>"+code)
}

func (s *s3Store) CreateBucket(ctx context.Context) error {
	if err := s.sendRequest(ctx, http.MethodPut, "", nil, io.Discard); !hasErrorCode(err, "BucketAlready") {
		return err
	}
	return nil
}

func (s *s3Store) Put(ctx context.Context, key string, content []byte) error {
	return s.sendRequest(ctx, http.MethodPut, "/"+key, content, io.Discard)
}

func (s *s3Store) Get(ctx context.Context, key string, output io.Writer) (bool, error) {
	err := s.sendRequest(ctx, http.MethodGet, "/"+key, nil, output)
	if hasErrorCode(err, "NoSuchKey") {
		return false, nil
	}
	return true, err
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	return s.sendRequest(ctx, http.MethodDelete, "/"+key, nil, io.Discard)
}

func (s *s3Store) Close() error {
	for connection := s.popIdleConnection(); connection != nil; connection = s.popIdleConnection() {
		_ = connection.socket.Close()
	}
	return nil
}

func (s *s3Store) sendRequest(ctx context.Context, method, keyPath string, body []byte, output io.Writer) error {
	connection, err := s.acquireConnection(ctx)
	if err != nil {
		return err
	}
	isReusable := false
	defer func() { s.releaseConnection(connection, isReusable) }()
	connection.lastUseTime = time.Now()
	if err := connection.socket.SetDeadline(connection.lastUseTime.Add(requestTimeout)); err != nil {
		return err
	}
	connection.header = s.appendRequestHeader(connection.header[:0], method, keyPath, body, connection.lastUseTime)
	// A server may refuse a request before it has read the body. Its response then says more than the write error.
	_, writeErr := (&net.Buffers{connection.header, body}).WriteTo(connection.socket)
	response, err := http.ReadResponse(connection.reader, nil) //nolint:bodyclose // It is read to EOF, or its socket is closed.
	if err != nil {
		return cmp.Or(writeErr, err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		text, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		isReusable = writeErr == nil && err == nil && len(text) < maxErrorBodyBytes && !response.Close
		return &statusError{statusCode: response.StatusCode, body: string(text)}
	}
	copyBuffer := buffer.Get(copyBufferBytes)
	defer copyBuffer.Release()
	_, err = io.CopyBuffer(output, response.Body, copyBuffer.Bytes())
	isReusable = writeErr == nil && err == nil && !response.Close
	return cmp.Or(writeErr, err)
}

func (s *s3Store) appendRequestHeader(header []byte, method, keyPath string, body []byte, now time.Time) []byte {
	payloadHash := sigv4.UnsignedPayload
	if s.config.SignsPayload {
		digest := sha256.Sum256(body)
		payloadHash = hex.EncodeToString(digest[:])
	}
	path := sigv4.EncodePath("/" + s.config.Bucket + keyPath)
	for _, text := range [...]string{method, " ", path, " HTTP/1.1\r\n"} {
		header = append(header, text...)
	}
	header = s.signer.AppendHeaders(header, method, s.endpoint.Host, path, payloadHash, now)
	if method == http.MethodPut {
		header = append(strconv.AppendInt(append(header, "Content-Type: image/jpeg\r\nContent-Length: "...), int64(len(body)), 10), "\r\n"...)
	}
	return append(header, "\r\n"...)
}

func (s *s3Store) acquireConnection(ctx context.Context) (*httpConnection, error) {
	for connection := s.popIdleConnection(); connection != nil; connection = s.popIdleConnection() {
		if time.Since(connection.lastUseTime) < maxIdleTime {
			return connection, nil
		}
		_ = connection.socket.Close()
	}
	dialer := &net.Dialer{Timeout: requestTimeout}
	dial := dialer.DialContext
	if s.endpoint.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(s.endpoint.Hostname(), cmp.Or(s.endpoint.Port(), s.endpoint.Scheme)))
	if err != nil {
		return nil, err
	}
	return &httpConnection{socket: socket, reader: bufio.NewReaderSize(socket, readBufferBytes)}, nil
}

func (s *s3Store) popIdleConnection() *httpConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastIndex := len(s.idleConnections) - 1
	if lastIndex < 0 {
		return nil
	}
	connection := s.idleConnections[lastIndex]
	s.idleConnections = s.idleConnections[:lastIndex]
	return connection
}

func (s *s3Store) releaseConnection(connection *httpConnection, isReusable bool) {
	if !isReusable {
		_ = connection.socket.Close()
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleConnections = append(s.idleConnections, connection)
}
