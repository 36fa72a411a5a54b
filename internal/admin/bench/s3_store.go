package bench

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/base/redact"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// S3Config describes one S3 endpoint, which is addressed in path style.
type S3Config struct {
	Endpoint        string
	Region          string
	AccessKeyID     string
	SecretAccessKey redact.Secret
	Bucket          string
	// SignsPayload includes each body's SHA-256 in the signature, as the AWS SDKs do over plain HTTP.
	SignsPayload bool
}

type s3Store struct {
	config   S3Config
	endpoint *url.URL
	signer   *sigv4.Signer
	pool     *connectionPool
}

// NewS3Store returns a Store that uses the S3 API.
func NewS3Store(config S3Config) (Store, error) {
	store, err := newS3Store(config)
	if err != nil {
		return nil, err
	}
	return store, nil
}

func newS3Store(config S3Config) (*s3Store, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, fmt.Errorf("endpoint %q must have the form http://host:port or https://host:port", config.Endpoint)
	}
	signer := sigv4.NewSigner(config.AccessKeyID, string(config.SecretAccessKey), config.Region)
	return &s3Store{config: config, endpoint: endpoint, signer: signer, pool: newConnectionPool()}, nil
}

func hasErrorCode(err error, code string) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && strings.Contains(status.body, "<Code>"+code)
}

func (s *s3Store) CreateBucket(ctx context.Context) error {
	err := s.sendRequest(ctx, http.MethodPut, "/"+s.config.Bucket, nil, io.Discard)
	if !hasErrorCode(err, "BucketAlready") {
		return err
	}
	return nil
}

func (s *s3Store) Put(ctx context.Context, key string, content []byte) error {
	return s.sendRequest(ctx, http.MethodPut, s.formatPath(key), content, io.Discard)
}

func (s *s3Store) Get(ctx context.Context, key string, output io.Writer) (bool, error) {
	err := s.sendRequest(ctx, http.MethodGet, s.formatPath(key), nil, output)
	if hasErrorCode(err, "NoSuchKey") {
		return false, nil
	}
	return true, err
}

func (s *s3Store) GetRange(ctx context.Context, key string, offset, length int, output io.Writer) error {
	rangeLine := fmt.Sprintf("Range: bytes=%d-%d\r\n", offset, offset+length-1)
	return s.sendRequestWithHeader(ctx, http.MethodGet, s.formatPath(key), rangeLine, nil, output)
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	return s.sendRequest(ctx, http.MethodDelete, s.formatPath(key), nil, io.Discard)
}

func (s *s3Store) Close() error {
	s.pool.close()
	return nil
}

func (s *s3Store) formatPath(key string) string {
	return "/" + s.config.Bucket + "/" + key
}

func (s *s3Store) sendRequest(ctx context.Context, method, path string, body []byte, output io.Writer) error {
	return s.sendRequestWithHeader(ctx, method, path, "", body, output)
}

// sendRequestWithHeader adds headerLines, which are not signed, to the request.
func (s *s3Store) sendRequestWithHeader(
	ctx context.Context, method, path, headerLines string, body []byte, output io.Writer,
) error {
	connection, err := s.acquireConnection(ctx)
	if err != nil {
		return err
	}
	connection.lastUseTime = time.Now()
	connection.header = s.appendRequestHeader(connection.header[:0], method, path, body, connection.lastUseTime)
	connection.header = append(append(connection.header, headerLines...), "\r\n"...)
	isReusable, err := connection.sendRequest(body, output)
	s.pool.releaseConnection(connection, isReusable)
	return err
}

func (s *s3Store) appendRequestHeader(header []byte, method, path string, body []byte, now time.Time) []byte {
	payloadHash := sigv4.UnsignedPayload
	if s.config.SignsPayload {
		digest := sha256.Sum256(body)
		payloadHash = hex.EncodeToString(digest[:])
	}
	path = sigv4.EncodePath(path)
	for _, text := range [...]string{method, " ", path, " HTTP/1.1\r\n"} {
		header = append(header, text...)
	}
	header = s.signer.AppendHeaders(header, method, s.endpoint.Host, path, payloadHash, now)
	if method == http.MethodPut {
		header = append(header, "Content-Type: image/jpeg\r\nContent-Length: "...)
		header = append(strconv.AppendInt(header, int64(len(body)), 10), "\r\n"...)
	}
	return header
}

func (s *s3Store) acquireConnection(ctx context.Context) (*httpConnection, error) {
	if connection := s.pool.takeConnection(); connection != nil {
		return connection, nil
	}
	return dialEndpoint(ctx, s.endpoint)
}
