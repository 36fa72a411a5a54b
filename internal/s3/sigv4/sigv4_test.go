package sigv4

import (
	"bufio"
	"bytes"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsv4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

var (
	credentials     = aws.Credentials{AccessKeyID: "TESTKEY", SecretAccessKey: "test secret"}
	signingTime     = time.Date(2026, 3, 4, 23, 59, 30, 0, time.UTC)
	referenceSigner = awsv4.NewSigner(func(options *awsv4.SignerOptions) { options.DisableURIPathEscaping = true })
)

func newRequest(path, rawQuery string) *http.Request {
	target := &url.URL{Scheme: "http", Host: "localhost:9000", Path: path, RawQuery: rawQuery}
	return &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}
}

// transmit returns request as a server receives it.
func transmit(t require.TestingT, request *http.Request) *http.Request {
	var wire bytes.Buffer
	require.NoError(t, request.Write(&wire))
	received, err := http.ReadRequest(bufio.NewReader(&wire))
	require.NoError(t, err)
	return received
}

func verifyRequest(request *http.Request, secret *Secret, now time.Time) error {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	var authorization Authorization
	if query.Has("X-Amz-Algorithm") {
		authorization, err = ParsePresigned(request, query, now)
	} else {
		authorization, err = ParseHeader(request, now)
	}
	if err != nil {
		return err
	}
	return authorization.VerifyRequest(secret, request, query)
}

func newSignedRequest(t testing.TB) *http.Request {
	request := newRequest("/photos/a b", "partNumber=1")
	request.Header.Set("X-Amz-Meta-Name", "value")
	require.NoError(t, NewSigner(credentials.AccessKeyID, credentials.SecretAccessKey, "us-east-1").Sign(request,
		UnsignedPayload, signingTime))
	return transmit(t, request)
}

func presignRequest(t testing.TB, expires string) *http.Request {
	request := newRequest("/photos/a", "X-Amz-Expires="+expires)
	signedURL, _, err := referenceSigner.PresignHTTP(t.Context(), credentials, request, UnsignedPayload, "s3", "eu-west-1",
		signingTime)
	require.NoError(t, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(t, err)
	return transmit(t, request)
}

func TestVerifyAcceptsSignaturesOfTheAWSSDK(t *testing.T) {
	secret := NewSecret(credentials.SecretAccessKey)
	text := rapid.StringOf(rapid.RuneFrom([]rune("ab-./ +%&=;?#~*(é\x01")))
	rapid.Check(t, func(t *rapid.T) {
		query := url.Values{}
		for name, value := range rapid.MapOf(rapid.StringMatching(`[a-c][a-c0-9-]{0,2}`), text).Draw(t, "query") {
			query.Set(name, value)
		}
		request := newRequest("/photos/"+text.Draw(t, "key"), query.Encode())
		if rapid.Bool().Draw(t, "usesCanonicalEncoding") {
			request.URL.RawPath = EncodePath(request.URL.Path)
		}
		request.Header.Set(payloadHashHeader, EmptyPayloadHash)
		request.Header["X-Amz-Meta-Name"] = rapid.SliceOfN(rapid.StringMatching(`[a é,]*`), 1, 3).Draw(t, "values")
		region := rapid.StringMatching(`[a-z]{1,2}`).Draw(t, "region")
		require.NoError(t, referenceSigner.SignHTTP(
			t.Context(), credentials, request, EmptyPayloadHash, "s3", region, signingTime))
		require.NoError(t, verifyRequest(transmit(t, request), secret, signingTime))
	})
}

func TestVerifyRejectsModifiedRequests(t *testing.T) {
	secret := NewSecret(credentials.SecretAccessKey)
	require.NoError(t, verifyRequest(newSignedRequest(t), secret, signingTime))
	require.ErrorIs(t, verifyRequest(newSignedRequest(t), NewSecret("other"), signingTime), s3error.SignatureDoesNotMatch)

	replaceInAuthorization := func(old, replacement string) func(*http.Request) {
		return func(r *http.Request) {
			r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), old, replacement, 1))
		}
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected s3error.Code
	}{
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, s3error.SignatureDoesNotMatch},
		"path":            {func(r *http.Request) { r.URL.Path = "/photos/a%20b" }, s3error.SignatureDoesNotMatch},
		"query":           {func(r *http.Request) { r.URL.RawQuery += "&a;b" }, s3error.SignatureDoesNotMatch},
		"host":            {func(r *http.Request) { r.Host = "other.localhost:9000" }, s3error.SignatureDoesNotMatch},
		"header line":     {func(r *http.Request) { r.Header.Add("X-Amz-Meta-Name", "") }, s3error.SignatureDoesNotMatch},
		"long signature":  {func(r *http.Request) { r.Header["Authorization"][0] += "0" }, s3error.SignatureDoesNotMatch},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, s3error.AccessDenied},
		"no payload hash": {func(r *http.Request) { r.Header.Del(payloadHashHeader) }, s3error.InvalidRequest},
		"no date":         {func(r *http.Request) { r.Header.Del(dateHeader) }, s3error.AuthorizationHeaderMalformed},
		"unsigned host":   {replaceInAuthorization("host;", ""), s3error.AccessDenied},
		"repeated header": {replaceInAuthorization("host;", "host;host;"), s3error.InvalidRequest},
		"service":         {replaceInAuthorization("/s3/", "/sts/"), s3error.AuthorizationHeaderMalformed},
		"scope date":      {replaceInAuthorization("20260304", "20260303"), s3error.AuthorizationHeaderMalformed},
		"algorithm":       {replaceInAuthorization(Algorithm, "AWS"), s3error.InvalidRequest},
	} {
		request := newSignedRequest(t)
		test.modify(request)
		require.ErrorIs(t, verifyRequest(request, secret, signingTime), test.expected, name)
	}
}

func TestVerifyLimitsClockSkew(t *testing.T) {
	secret := NewSecret(credentials.SecretAccessKey)
	for _, minute := range []time.Duration{-time.Minute, time.Minute} {
		require.NoError(t, verifyRequest(newSignedRequest(t), secret, signingTime.Add(15*minute)))
		require.ErrorIs(t, verifyRequest(newSignedRequest(t), secret, signingTime.Add(16*minute)),
			s3error.RequestTimeTooSkewed)
	}
}

func TestVerifyLimitsLifetimeOfPresignedURL(t *testing.T) {
	secret := NewSecret(credentials.SecretAccessKey)
	request := presignRequest(t, "604800")
	require.NoError(t, verifyRequest(request, secret, signingTime.Add(maxPresignedExpiry)))
	require.ErrorIs(t, verifyRequest(request, secret, signingTime.Add(maxPresignedExpiry+time.Second)),
		s3error.AccessDenied)
	require.ErrorIs(t, verifyRequest(request, secret, signingTime.Add(-time.Hour)), s3error.AccessDenied)
	for _, expires := range []string{"604801", "-1", ""} {
		require.ErrorIs(t, verifyRequest(presignRequest(t, expires), secret, signingTime),
			s3error.AuthorizationQueryParametersError)
	}
}

func newMinimalRequest(t testing.TB) *http.Request {
	signer := NewSigner(credentials.AccessKeyID, credentials.SecretAccessKey, "us-east-1")
	wire := signer.AppendHeaders([]byte("GET /photos/a%20b HTTP/1.1\r\n"), http.MethodGet, "localhost", "/photos/a%20b",
		UnsignedPayload, signingTime)
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(append(wire, "\r\n"...))))
	require.NoError(t, err)
	return request
}

func TestAppendHeadersSignsRequest(t *testing.T) {
	require.NoError(t, verifyRequest(newMinimalRequest(t), NewSecret(credentials.SecretAccessKey), signingTime))
}

func FuzzVerifyRejectsOtherSecret(f *testing.F) {
	signed := newSignedRequest(f)
	f.Add(signed.Header.Get("Authorization"), signed.Header.Get(dateHeader), signed.URL.Path, signed.URL.RawQuery)
	f.Add("", "", "/photos/a", presignRequest(f, "60").URL.RawQuery)
	f.Add(Algorithm+" Credential=/,SignedHeaders=;,Signature==", "2026", "", "%")
	secret := NewSecret("other")
	f.Fuzz(func(t *testing.T, authorization, date, path, rawQuery string) {
		request := newRequest(path, rawQuery)
		request.Header = http.Header{"Authorization": {authorization}, payloadHashHeader: {UnsignedPayload}}
		if date != "" {
			request.Header.Set(dateHeader, date)
		}
		require.Error(t, verifyRequest(request, secret, signingTime))
	})
}

func BenchmarkVerifyRequest(b *testing.B) {
	request, secret := newMinimalRequest(b), NewSecret(credentials.SecretAccessKey)
	for name, getSecret := range map[string]func() *Secret{
		"cached":   func() *Secret { return secret },
		"uncached": func() *Secret { return NewSecret(credentials.SecretAccessKey) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := verifyRequest(request, getSecret(), signingTime); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestDateHeaderGivesTheSigningTime(t *testing.T) {
	for _, layout := range []string{http.TimeFormat, "Mon, 02 Jan 2006 15:04:05 -0000", time.RFC1123Z} {
		request := newSignedRequest(t)
		expected := request.Header.Get(dateHeader)
		request.Header.Del(dateHeader)
		request.Header.Set("Date", signingTime.UTC().Format(layout))
		authorization, err := ParseHeader(request, signingTime)
		require.NoError(t, err, layout)
		require.Equal(t, expected, authorization.timestamp)
	}
}
