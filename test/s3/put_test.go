package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/zalvora/zalstore/internal/gateway/checksum"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

// The SDK sends the body's SHA-256 over HTTP, and an aws-chunked body with a trailer over HTTPS.
func (s *s3Suite) TestSDKRoundTrip() {
	for _, via := range []*testGateway{s.plain, s.secure} {
		sdk := s.newSDKClient(via.url)
		for _, size := range []int{0, 1, 4000, 20 << 10, 400_000, 8 << 20, 17<<20 + 1} {
			key, content := fmt.Sprint(size), testcluster.GenerateContent(size)
			put, err := sdk.PutObject(s.ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(content)})
			s.NoError(err)
			s.Equal(computeETag(content), *put.ETag)

			get, err := sdk.GetObject(s.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: &key})
			s.NoError(err)
			actual, err := io.ReadAll(get.Body)
			s.NoError(err)
			fixture.RequireSameContent(s.T(), content, actual)
			s.Equal(put.ETag, get.ETag)
			s.Equal(s.encodeChecksum("CRC32", content), *get.ChecksumCRC32)
			s.Nil(get.ContentEncoding)
			s.WithinDuration(time.Now(), *get.LastModified, 10*time.Minute)
		}
	}
}

func (s *s3Suite) TestObjectHeaders() {
	stored := headers{
		"Content-Type": "image/jpeg", "Content-Disposition": `attachment; filename="é.jpg"`, "Content-Encoding": "gzip",
		"Content-Language": "de",
		"Cache-Control":    "max-age=60", "Expires": "Thu, 01 Jan 2037 00:00:00 GMT", "X-Amz-Meta-Camera": "a  b, c",
		"X-Amz-Meta-Empty": "",
	}
	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "content", stored))
	for _, method := range []string{http.MethodGet, http.MethodHead} {
		actual := s.requireStatus(200, s.sendSigned(method, "key", "", nil))
		s.Equal("7", actual.header.Get("Content-Length"))
		for name, expected := range stored {
			s.Equal([]string{expected}, actual.header[name], name)
		}
	}

	overridden := s.sendSigned(http.MethodGet,
		"key?response-content-type=text/plain;charset=utf-8&response-cache-control=no-store", "", nil)
	s.Equal("text/plain;charset=utf-8", overridden.header.Get("Content-Type"))
	s.Equal("no-store", overridden.header.Get("Cache-Control"))
	s.requireFailure("400 InvalidArgument",
		s.sendSigned(http.MethodGet, "key?response-content-type=a%0D%0ASet-Cookie:b", "", nil))

	s.requireStatus(200, s.sendSigned(http.MethodPut, "key", "<html><script></script></html>", nil))
	replaced := s.sendSigned(http.MethodGet, "key", "", nil)
	s.Equal("binary/octet-stream", replaced.header.Get("Content-Type"))
	s.NotContains(replaced.header, "X-Amz-Meta-Camera")
}

func (s *s3Suite) TestEveryChecksumAlgorithmIsVerifiedAndStored() {
	content := []byte("content")
	for _, name := range types.ChecksumAlgorithm("").Values() {
		algorithm, err := checksum.ParseAlgorithm(string(name))
		s.NoError(err)
		key, expected := algorithm.Name, s.encodeChecksum(algorithm.Name, content)
		s.requireFailure("400 BadDigest", s.sendSigned(http.MethodPut, key, "corrupt", headers{algorithm.Header: expected}))
		s.requireAbsent(key)
		s.Equal(expected, s.sendSigned(http.MethodPut, key, "content",
			headers{algorithm.Header: expected}).header.Get(algorithm.Header))

		s.Equal(expected, s.sendSigned(http.MethodHead, key, "",
			headers{"X-Amz-Checksum-Mode": "ENABLED"}).header.Get(algorithm.Header))
		s.NotContains(s.sendSigned(http.MethodHead, key, "", nil).header, algorithm.Header)
		s.NotContains(s.sendSigned(http.MethodGet, key, "",
			headers{"X-Amz-Checksum-Mode": "ENABLED", "Range": "bytes=1-2"}).header, algorithm.Header)
	}
}

func (s *s3Suite) TestWrongDigestChangesNothing() {
	s.putObject("key", []byte("original"))
	for _, size := range []int{0, 1000, 9 << 20} {
		body := string(testcluster.GenerateContent(size))
		s.requireFailure("400 BadDigest",
			s.sendSigned(http.MethodPut, "key", body, headers{"Content-MD5": s.encodeChecksum("MD5", []byte("a"))}))
		s.requireFailure("400 BadDigest",
			s.sendSigned(http.MethodPut, "key", body, headers{"X-Amz-Checksum-Sha1": s.encodeChecksum("SHA1", []byte("a"))}))
		s.requireFailure("400 XAmzContentSHA256Mismatch",
			s.sendSigned(http.MethodPut, "key", body, headers{"X-Amz-Content-Sha256": strings.Repeat("0", 64)}))
	}
	for _, test := range []struct {
		expected string
		header   headers
	}{
		{"400 XAmzContentSHA256Mismatch", headers{"X-Amz-Content-Sha256": sigv4.EmptyPayloadHash}},
		{"400 InvalidArgument", headers{"X-Amz-Content-Sha256": "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"}},
		{"400 InvalidDigest", headers{"Content-MD5": "AAAA"}},
		{"400 InvalidDigest", headers{"Content-MD5": ""}},
		{"400 BadDigest", headers{"X-Amz-Checksum-Crc32": "AAAAAA=="}},
		{"400 InvalidRequest", headers{"X-Amz-Checksum-Crc32": "AAAA"}},
		{"400 InvalidRequest", headers{"X-Amz-Checksum-Crc32": "AAAAAA==", "X-Amz-Checksum-Crc32c": "AAAAAA=="}},
		{"400 InvalidRequest", headers{"X-Amz-Sdk-Checksum-Algorithm": "CRC16"}},
		{"400 InvalidRequest", headers{"Content-Encoding": "aws-chunked"}},
		{"400 InvalidRequest", headers{"X-Amz-Trailer": "x-amz-checksum-crc32"}},
		{"501 NotImplemented", headers{"X-Amz-Checksum-Crc16": "AAA="}},
	} {
		s.requireFailure(test.expected, s.sendSigned(http.MethodPut, "key", "content", test.header), test.header)
	}
	s.requireContent("key", []byte("original"))
}

// sendChunks nests an aws-chunked body in HTTP chunking, as the AWS CLI, boto3 and the JavaScript SDK do.
func (s *s3Suite) sendChunks(body string, overrides headers) response {
	header := headers{
		"X-Amz-Content-Sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding": "gzip,aws-chunked",
		"X-Amz-Trailer": "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length": "5",
	}
	maps.Copy(header, overrides)
	request := s.newRequest(http.MethodPut, s.getURL(s.plain, "key"), body, header)
	request.ContentLength = -1
	return s.sendRequest(s.signRequest(request))
}

func (s *s3Suite) TestChunkedBodyCommitsOnlyAfterItsTrailer() {
	const chunks, trailer = "3\r\nhel\r\n2\r\nlo\r\n0\r\n", "x-amz-checksum-crc32:NhCmhg==\r\n\r\n"
	s.requireFailure("400 BadDigest", s.sendChunks(chunks+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n", nil))
	s.requireFailure("400 MalformedTrailerError", s.sendChunks(chunks+"\r\n", nil))
	s.requireFailure("400 IncompleteBody", s.sendChunks("3\r\nhel\r\n2\r\nlo\r\n", nil))
	for _, size := range []string{"0", "4", "6"} {
		s.requireFailure(
			"400 IncompleteBody", s.sendChunks(chunks+trailer, headers{"X-Amz-Decoded-Content-Length": size}), size)
	}
	s.requireAbsent("key")

	s.requireStatus(200, s.sendChunks(chunks+trailer, nil))
	actual := s.sendSigned(http.MethodGet, "key", "", nil)
	s.Equal("hello", actual.body)
	s.Equal("gzip", actual.header.Get("Content-Encoding"))
}

func (s *s3Suite) TestKeyAndMetadataLimits() {
	s.requireStatus(200, s.sendSigned(http.MethodPut, strings.Repeat("%C3%A9", 512), "content", nil))
	s.requireFailure("400 KeyTooLongError",
		s.sendSigned(http.MethodPut, strings.Repeat("%C3%A9", 512)+"a", "content", nil))
	s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodPut, "%FF", "content", nil))

	s.requireFailure("400 MetadataTooLarge",
		s.sendSigned(http.MethodPut, "key", "content", headers{"X-Amz-Meta-A": strings.Repeat("a", 2048)}))
	s.requireFailure("400 MetadataTooLarge",
		s.sendSigned(http.MethodPut, "key", "content", headers{"Cache-Control": strings.Repeat("a", 8192)}))
	s.requireAbsent("key")
	s.requireStatus(200,
		s.sendSigned(http.MethodPut, "key", "content", headers{"X-Amz-Meta-A": strings.Repeat("a", 2047)}))
}
