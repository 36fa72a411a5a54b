// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4.
package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// Algorithm is the only signing algorithm that this package implements.
	Algorithm = "AWS4-HMAC-SHA256"
	// UnsignedPayload is the payload hash of a request whose signature does not cover the body.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// EmptyPayloadHash is the hexadecimal SHA-256 of an empty body.
	EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	timestampLayout = "20060102T150405Z"
	dateLength      = len("20060102")
	scopeSuffix     = "/s3/aws4_request"
	// Presigned URLs keep the scopes of the last 8 days in use.
	cachedKeyCount = 32
)

// Secret is a secret access key with a bounded cache of the signing keys derived from it. It is safe for concurrent
// use.
type Secret struct {
	value string
	keys  [cachedKeyCount]atomic.Pointer[signingKey]
}

// NewSecret returns a Secret with an empty cache.
func NewSecret(secretAccessKey string) *Secret {
	return &Secret{value: secretAccessKey}
}

// getSigningKey returns the key for scope, which has the form "date/region/s3/aws4_request".
func (s *Secret) getSigningKey(scope string) *signingKey {
	slot := &s.keys[xxh3.HashString(scope)%cachedKeyCount]
	if key := slot.Load(); key != nil && key.scope == scope {
		return key
	}
	material := []byte("AWS4" + s.value)
	for element := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &signingKey{scope: strings.Clone(scope)}
	key.states.New = func() any { return &signingState{mac: hmac.New(sha256.New, material)} }
	slot.Store(key)
	return key
}

type signingKey struct {
	scope  string
	states sync.Pool
}

// signingState is pooled, so that a signature needs neither an allocation nor an HMAC key setup.
type signingState struct {
	mac     hash.Hash
	scratch []byte
}

// signature is an HMAC-SHA256 in lower-case hexadecimal.
type signature [2 * sha256.Size]byte

// sign returns the signature of the message that appendMessage appends to its empty argument.
func (k *signingKey) sign(appendMessage func([]byte) []byte) (result signature) {
	state := k.states.Get().(*signingState)
	state.scratch = appendMessage(state.scratch[:0])
	state.mac.Reset()
	state.mac.Write(state.scratch)
	hex.Encode(result[:], state.mac.Sum(state.scratch[:0]))
	k.states.Put(state)
	return result
}

// signRequest returns the signature of the canonical request that appendRequest appends to its empty argument.
func (k *signingKey) signRequest(timestamp string, appendRequest func([]byte) []byte) signature {
	return k.sign(func(message []byte) []byte {
		message = appendRequest(message)
		digest := sha256.Sum256(message)
		return hex.AppendEncode(appendLines(message[:0], Algorithm, timestamp, k.scope), digest[:])
	})
}

// verify compares s with the signature that a client sent for subject, in constant time.
func (s signature) verify(actual, subject string) error {
	var actualSignature signature
	copy(actualSignature[:], actual)
	if len(actual) != len(s) || !hmac.Equal(s[:], actualSignature[:]) {
		return s3error.SignatureDoesNotMatch.Errorf(
			"the signature of the %s does not match: check the secret access key and the signing method", subject)
	}
	return nil
}

func appendLines(output []byte, lines ...string) []byte {
	for _, line := range lines {
		output = append(append(output, line...), '\n')
	}
	return output
}

func appendStrings(output []byte, elements ...string) []byte {
	for _, element := range elements {
		output = append(output, element...)
	}
	return output
}
