package sigv4

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Signer signs requests with one access key. It is safe for concurrent use.
type Signer struct {
	accessKeyID string
	secret      *Secret
	region      string
	lastSecond  atomic.Pointer[signingSecond]
}

// signingSecond holds the values that all signatures within one second share.
type signingSecond struct {
	unixSeconds int64
	timestamp   string
	key         *signingKey
}

// NewSigner returns a Signer for the S3 service in region.
func NewSigner(accessKeyID, secretAccessKey, region string) *Signer {
	return &Signer{accessKeyID: accessKeyID, secret: NewSecret(secretAccessKey), region: region}
}

// Sign sets the X-Amz-Date, X-Amz-Content-Sha256 and Authorization headers of request. The signature covers the host
// and every x-amz-* header. payloadHash is the hexadecimal SHA-256 of the body, or UnsignedPayload.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) error {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("parse query %q: %w", request.URL.RawQuery, err)
	}
	second := s.getSigningSecond(now)
	request.Header.Set(dateHeader, second.timestamp)
	request.Header.Set(payloadHashHeader, payloadHash)
	names := []string{"host"}
	for name := range request.Header {
		if strings.HasPrefix(name, amzHeaderPrefix) {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	canonical := canonicalRequest{
		request: request, query: query, signedHeaders: strings.Join(names, ";"), payloadHash: payloadHash,
	}
	signature := second.key.signRequest(second.timestamp, canonical.appendTo)
	request.Header.Set("Authorization",
		string(s.appendAuthorization(make([]byte, 0, 256), second, canonical.signedHeaders, signature)))
	return nil
}

// Presign adds to the query of request a signature that covers its method, its URL and all of its headers.
func (s *Signer) Presign(request *http.Request, expiry time.Duration, now time.Time) error {
	if expiry < time.Second || expiry > maxPresignedExpiry {
		return fmt.Errorf("expiry is %v, expected 1s to %v", expiry, maxPresignedExpiry)
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("parse query %q: %w", request.URL.RawQuery, err)
	}
	names := []string{"host"}
	for name := range request.Header {
		names = append(names, strings.ToLower(name))
	}
	slices.Sort(names)
	second, signedHeaders := s.getSigningSecond(now), strings.Join(slices.Compact(names), ";")
	query.Set("X-Amz-Algorithm", Algorithm)
	query.Set("X-Amz-Credential", s.accessKeyID+"/"+second.key.scope)
	query.Set(dateHeader, second.timestamp)
	query.Set("X-Amz-Expires", strconv.Itoa(int(expiry/time.Second)))
	query.Set("X-Amz-SignedHeaders", signedHeaders)
	canonical := canonicalRequest{
		request: request, query: query, signedHeaders: signedHeaders, payloadHash: UnsignedPayload,
	}
	signature := second.key.signRequest(second.timestamp, canonical.appendTo)
	request.URL.RawQuery = string(appendCanonicalQuery(nil, query)) + "&" + signatureParameter + "=" + string(signature[:])
	return nil
}

// AppendHeaders appends the Host, X-Amz-Content-Sha256, X-Amz-Date and Authorization lines of an HTTP/1.1 request
// that has no query and no other x-amz-* header. encodedPath is a result of EncodePath. It does not allocate.
func (s *Signer) AppendHeaders(output []byte, method, host, encodedPath, payloadHash string, now time.Time) []byte {
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date"
	second := s.getSigningSecond(now)
	signature := second.key.signRequest(second.timestamp, func(canonical []byte) []byte {
		return appendStrings(canonical, method, "\n", encodedPath, "\n\nhost:", host, "\nx-amz-content-sha256:", payloadHash,
			"\nx-amz-date:", second.timestamp, "\n\n", signedHeaders, "\n", payloadHash)
	})
	output = appendStrings(output, "Host: ", host, "\r\n"+payloadHashHeader+": ", payloadHash,
		"\r\n"+dateHeader+": ", second.timestamp, "\r\nAuthorization: ")
	return append(s.appendAuthorization(output, second, signedHeaders, signature), "\r\n"...)
}

func (s *Signer) appendAuthorization(
	output []byte, second *signingSecond, signedHeaders string, signature signature,
) []byte {
	output = appendStrings(output, Algorithm+" Credential=", s.accessKeyID, "/", second.key.scope,
		", SignedHeaders=", signedHeaders, ", Signature=")
	return append(output, signature[:]...)
}

func (s *Signer) getSigningSecond(now time.Time) *signingSecond {
	if second := s.lastSecond.Load(); second != nil && second.unixSeconds == now.Unix() {
		return second
	}
	timestamp := now.UTC().Format(timestampLayout)
	key := s.secret.getSigningKey(timestamp[:dateLength] + "/" + s.region + scopeSuffix)
	second := &signingSecond{unixSeconds: now.Unix(), timestamp: timestamp, key: key}
	s.lastSecond.Store(second)
	return second
}
