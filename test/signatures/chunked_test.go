package signatures

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/gateway/awschunked"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const (
	checksumName  = "x-amz-checksum-crc32"
	checksumValue = "NhCmhg=="
	unsignedBody  = "3\r\nhel\r\n2\r\nlo\r\n0\r\n" + checksumName + ":" + checksumValue + "\r\n\r\n"
)

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// signBody encodes content as minio-go does, and returns a constructor of readers that verify its signatures.
func signBody(t testing.TB, content []byte, trailerName string) ([]byte, func([]byte) *awschunked.Reader) {
	now := time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC)
	request := httptest.NewRequest(http.MethodPut, "http://localhost/photos/a", bytes.NewReader(content))
	if trailerName != "" {
		request.Trailer = http.Header{trailerName: {checksumValue}}
	}
	request = signer.StreamingSignV4(
		request, "TESTKEY", "secret", "", "us-east-1", int64(len(content)), now, closableHash{sha256.New()})
	body, err := io.ReadAll(request.Body)
	require.NoError(t, err)
	authorization, err := sigv4.ParseHeader(request, now)
	require.NoError(t, err)
	return body, func(body []byte) *awschunked.Reader {
		return awschunked.NewReader(
			bytes.NewReader(body), authorization.NewChunkVerifier(sigv4.NewSecret("secret")), trailerName)
	}
}

func TestReaderDecodesSignedBodies(t *testing.T) {
	for _, size := range []int{0, 1, 64 << 10, 150 << 10} {
		for trailerName, expectedValue := range map[string]string{"": "", checksumName: checksumValue} {
			content := bytes.Repeat([]byte("0\r\n\r\nab"), size)[:size]
			body, newReader := signBody(t, content, trailerName)
			reader := newReader(body)
			actual, err := io.ReadAll(reader)
			require.NoError(t, err, "size %d, trailer %q", size, trailerName)
			require.Equal(t, content, actual)
			require.Equal(t, expectedValue, reader.TrailerValue())
		}
	}
}

func TestReaderRejectsForgedBodies(t *testing.T) {
	body, newReader := signBody(t, []byte("hello"), checksumName)
	lastChunkOffset := bytes.Index(body, []byte("\n0;")) + 1
	withoutTrailerSignature, _, _ := bytes.Cut(body, []byte("x-amz-trailer-signature"))
	for name, forged := range map[string][]byte{
		"data":             bytes.Replace(body, []byte("hello"), []byte("jello"), 1),
		"trailer":          bytes.Replace(body, []byte(checksumValue), []byte("AAAAAA=="), 1),
		"dropped chunk":    body[lastChunkOffset:],
		"repeated chunk":   slices.Concat(body[:lastChunkOffset], body),
		"unsigned trailer": withoutTrailerSignature,
		"unsigned chunks":  []byte(unsignedBody),
	} {
		_, err := io.ReadAll(newReader(forged))
		require.ErrorIs(t, err, s3error.SignatureDoesNotMatch, name)
	}
}

func FuzzSignedBodyYieldsOnlySignedContent(f *testing.F) {
	body, newReader := signBody(f, []byte("hello"), checksumName)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := newReader(body)
		if actual, err := io.ReadAll(reader); err == nil {
			require.Equal(t, "hello", string(actual))
			require.Equal(t, checksumValue, reader.TrailerValue())
		}
	})
}
