package s3_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

type headers map[string]string

type response struct {
	status int
	header http.Header
	body   string
}

// newRequest returns an unsigned request.
func (s *s3Suite) newRequest(method, url, body string, header headers) *http.Request {
	request, err := http.NewRequestWithContext(s.ctx, method, url, bytes.NewBufferString(body))
	s.NoError(err)
	for name, value := range header {
		request.Header.Set(name, value)
	}
	return request
}

func (s *s3Suite) signRequest(request *http.Request) *http.Request {
	s.NoError(s.signer.Sign(
		request, cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), sigv4.UnsignedPayload), time.Now()))
	return request
}

// getURL appends target, which is an encoded key and an optional query, to the URL of the test's bucket.
func (s *s3Suite) getURL(via *testGateway, target string) string {
	return via.url + "/" + s.bucket + "/" + target
}

func (s *s3Suite) sendRequest(request *http.Request) response {
	s.T().Helper()
	received, err := s.httpClient.Do(request)
	s.NoError(err)
	defer received.Body.Close()
	return s.readResponse(received)
}

func (s *s3Suite) readResponse(received *http.Response) response {
	body, err := io.ReadAll(received.Body)
	s.NoError(err)
	return response{status: received.StatusCode, header: received.Header, body: string(body)}
}

func (s *s3Suite) sendUnsigned(method, url, body string, header headers) response {
	s.T().Helper()
	return s.sendRequest(s.newRequest(method, url, body, header))
}

func (s *s3Suite) sendSigned(method, target, body string, header headers) response {
	s.T().Helper()
	return s.sendRequest(s.signRequest(s.newRequest(method, s.getURL(s.plain, target), body, header)))
}

func (s *s3Suite) requireStatus(expected int, actual response, messageAndArguments ...any) response {
	s.T().Helper()
	s.Equal(expected, actual.status, "%v: %.500s", messageAndArguments, actual.body)
	return actual
}

// requireFailure compares a response with a status and an error code, such as "404 NoSuchKey".
func (s *s3Suite) requireFailure(expected string, actual response, messageAndArguments ...any) {
	s.T().Helper()
	var document struct{ Code, Message string }
	s.NoError(xml.Unmarshal([]byte(actual.body), &document), "%v: status %d", messageAndArguments, actual.status)
	s.Equal(expected, fmt.Sprint(actual.status, " ", document.Code), "%v: %s", messageAndArguments, document.Message)
	s.NotEmpty(document.Message)
	for _, address := range s.cluster.Manifest.Coordinators {
		s.NotContains(document.Message, address)
	}
}

func (s *s3Suite) requireErrorCode(expected string, err error) {
	s.T().Helper()
	var apiError smithy.APIError
	s.ErrorAs(err, &apiError)
	s.Equal(expected, apiError.ErrorCode(), err)
}

// putObject returns the quoted ETag.
func (s *s3Suite) putObject(key string, content []byte) string {
	s.T().Helper()
	output, err := s.sdk.PutObject(s.ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(content)})
	s.NoError(err)
	return *output.ETag
}

func (s *s3Suite) requireContent(key string, expected []byte) {
	s.T().Helper()
	actual, err := testcluster.S3Client{Client: s.sdk}.GetBytes(s.ctx, s.bucket, key)
	s.NoError(err, "%q", key)
	fixture.RequireSameContent(s.T(), expected, actual)
}

func (s *s3Suite) requireAbsent(key string) {
	s.T().Helper()
	s.requireFailure("404 NoSuchKey", s.sendSigned(http.MethodGet, sigv4.EncodePath(key), "", nil), key)
}

func computeETag(content []byte) string {
	return fmt.Sprintf(`"%x"`, md5.Sum(content))
}

func (s *s3Suite) computeChecksum(algorithmName string, content []byte) []byte {
	algorithm, err := checksum.ParseAlgorithm(algorithmName)
	s.NoError(err)
	state := algorithm.New()
	state.Write(content)
	return state.Sum(nil)
}

func (s *s3Suite) encodeChecksum(algorithmName string, content []byte) string {
	return base64.StdEncoding.EncodeToString(s.computeChecksum(algorithmName, content))
}
