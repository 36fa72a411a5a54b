package sigv4

import (
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// CDNHeader is added to a request by CloudFront, and changes nothing about it. It need not be signed.
const CDNHeader = "X-Amz-Cf-Id"

// maxSignedHeaderCount bounds the work of checkSignedHeaders, which runs before the client is authenticated.
const maxSignedHeaderCount = 512

// VerifyRequest checks the signature of a request. query is the result of ParseQuery.
func (a *Authorization) VerifyRequest(secret *Secret, request *http.Request, query url.Values) error {
	if err := a.checkSignedHeaders(request.Header); err != nil {
		return err
	}
	key := secret.getSigningKey(a.scope)
	canonical := canonicalRequest{
		request: request, query: query, signedHeaders: a.signedHeaders, payloadHash: a.PayloadHash,
	}
	var err error
	for canonical.spaces = range spaceRuleCount {
		// The AWS SDKs sign whatever encoding they send. Both encodings denote the same bucket and key.
		for _, canonical.usesRawPath = range [...]bool{false, true} {
			if err = key.signRequest(a.timestamp, canonical.appendTo).verify(a.signature, "request"); err == nil {
				return nil
			}
		}
	}
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if request.Header.Values(name) == nil && len(appendHeaderValues(nil, request, name, spacesAndTabs)) == 0 {
			return s3error.SignatureDoesNotMatch.Errorf(
				"the header %s is signed, but missing from the request; a proxy may have removed it", name)
		}
	}
	return err
}

// checkSignedHeaders requires that the signature covers every header that can change the meaning of the request.
// Otherwise the holder of a presigned PUT could add x-amz-copy-source and read any object of the signer.
func (a *Authorization) checkSignedHeaders(header http.Header) error {
	names := make([]string, 0, 16)
	for name := range strings.SplitSeq(a.signedHeaders, ";") {
		if len(names) == maxSignedHeaderCount || slices.ContainsFunc(names, matchFold(name)) {
			return s3error.InvalidRequest.Errorf("SignedHeaders must list at most %d distinct names", maxSignedHeaderCount)
		}
		names = append(names, name)
	}
	if !slices.Contains(names, "host") {
		return s3error.AccessDenied.Errorf("SignedHeaders is %q, expected it to include host", a.signedHeaders)
	}
	for name := range header {
		// The payload hash is a line of the canonical request.
		needsSignature := strings.HasPrefix(name, amzHeaderPrefix) && name != payloadHashHeader && name != CDNHeader
		if needsSignature && !slices.ContainsFunc(names, matchFold(name)) {
			return s3error.AccessDenied.Errorf("the %s header must be signed", strings.ToLower(name))
		}
	}
	return nil
}

func matchFold(expected string) func(string) bool {
	return func(actual string) bool { return len(actual) == len(expected) && strings.EqualFold(actual, expected) }
}

// VerifyPolicy checks the signature of the base64-encoded policy of a form POST.
func (a *Authorization) VerifyPolicy(secret *Secret, encodedPolicy string) error {
	return secret.getSigningKey(a.scope).sign(func(message []byte) []byte {
		return append(message, encodedPolicy...)
	}).verify(a.signature, "policy")
}

// ChunkVerifier checks the signatures of an aws-chunked body, each of which covers the one before it.
type ChunkVerifier struct {
	key               *signingKey
	timestamp         string
	previousSignature string
}

// NewChunkVerifier returns the verifier for the body of a request that VerifyRequest has accepted.
func (a *Authorization) NewChunkVerifier(secret *Secret) *ChunkVerifier {
	return &ChunkVerifier{key: secret.getSigningKey(a.scope), timestamp: a.timestamp, previousSignature: a.signature}
}

// VerifyChunk checks the signature of the next chunk, whose data has the SHA-256 digest.
func (v *ChunkVerifier) VerifyChunk(digest []byte, signature string) error {
	return v.verifyNext("chunk", Algorithm+"-PAYLOAD", EmptyPayloadHash+"\n", digest, signature)
}

// VerifyTrailer checks the signature of the trailer, whose canonical form has the SHA-256 digest.
func (v *ChunkVerifier) VerifyTrailer(digest []byte, signature string) error {
	return v.verifyNext("trailer", Algorithm+"-TRAILER", "", digest, signature)
}

func (v *ChunkVerifier) verifyNext(subject, algorithm, digestPrefix string, digest []byte, signature string) error {
	expected := v.key.sign(func(message []byte) []byte {
		message = appendLines(message, algorithm, v.timestamp, v.key.scope, v.previousSignature)
		return hex.AppendEncode(append(message, digestPrefix...), digest)
	})
	v.previousSignature = signature
	return expected.verify(signature, subject)
}
