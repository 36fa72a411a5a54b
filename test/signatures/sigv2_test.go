// Package signatures checks the gateway's verifiers against the independent signer of minio-go.
package signatures

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/gateway/sigv2"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func presignRequest() *http.Request {
	request := httptest.NewRequest(http.MethodPut, "http://localhost/photos/a%20b?uploadId=7&partNumber=1", nil)
	request.Header.Set("Content-Type", "image/jpeg")
	request.Header.Set("X-Amz-Meta-Name", "value")
	return signer.PreSignV2(*request, "TESTKEY", "secret", 3600, false)
}

func verifyRequest(request *http.Request, now time.Time) error {
	return sigv2.VerifyPresigned("secret", request, request.URL.Query(), request.URL.EscapedPath(), now)
}

func TestVerifyPresigned(t *testing.T) {
	require.NoError(t, verifyRequest(presignRequest(), time.Now()))
	require.ErrorIs(t, verifyRequest(presignRequest(), time.Now().Add(2*time.Hour)), s3error.AccessDenied)
	require.ErrorIs(t, verifyRequest(presignRequest(), time.Now().Add(-8*24*time.Hour)), s3error.AccessDenied)
	laterExpiry := fmt.Sprint("Expires=", time.Now().Add(24*time.Hour).Unix())
	for name, modify := range map[string]func(*http.Request){
		"method":       func(r *http.Request) { r.Method = http.MethodDelete },
		"key":          func(r *http.Request) { r.URL.Path += "c" },
		"content type": func(r *http.Request) { r.Header.Set("Content-Type", "text/html") },
		"second type":  func(r *http.Request) { r.Header.Add("Content-Type", "text/html") },
		"added header": func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") },
		"part number":  func(r *http.Request) { r.URL.RawQuery = "partNumber=2&" + r.URL.RawQuery },
		"override":     func(r *http.Request) { r.URL.RawQuery += "&response-content-type=text/html" },
		"expiry":       func(r *http.Request) { r.URL.RawQuery = laterExpiry + "&" + r.URL.RawQuery },
	} {
		request := presignRequest()
		modify(request)
		require.ErrorIs(t, verifyRequest(request, time.Now()), s3error.SignatureDoesNotMatch, name)
	}
}

func TestVerifyPolicy(t *testing.T) {
	signature := signer.PostPresignSignatureV2("e30=", "secret")
	require.NoError(t, sigv2.VerifyPolicy("secret", "e30=", signature))
	require.ErrorIs(t, sigv2.VerifyPolicy("secret", "e31=", signature), s3error.SignatureDoesNotMatch)
}
