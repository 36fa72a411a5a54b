package sigv4

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyAcceptsTheWhiteSpaceRulesOfEachSDK(t *testing.T) {
	verifyValue := func(signed, sent string) error {
		request := newRequest("/photos/a", "")
		request.Header.Set(payloadHashHeader, EmptyPayloadHash)
		request.Header.Set("X-Amz-Meta-Name", signed)
		require.NoError(t,
			referenceSigner.SignHTTP(t.Context(), credentials, request, EmptyPayloadHash, "s3", "us-east-1", signingTime))
		request.Header.Set("X-Amz-Meta-Name", sent)
		return verifyRequest(transmit(t, request), NewSecret(credentials.SecretAccessKey), signingTime)
	}
	for _, value := range []string{"a\tb", "a \t  b", "a b\u00a0", "\u3000a b", "a\u00a0b"} {
		require.NoError(t, verifyValue(value, value), "%q as the SDK for Go signs it", value)
		require.NoError(t, verifyValue("a b", value), "%q as botocore signs it", value)
		require.Error(t, verifyValue("ab", value), "%q", value)
	}
}
