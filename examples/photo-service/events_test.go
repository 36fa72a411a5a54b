package main

import (
	"encoding/base64"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The values are the test vector of the Standard Webhooks libraries.
func TestIsSignedNeedsTheKeyTheBodyAndARecentTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, err := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
		require.NoError(t, err)
		body, header := []byte(`{"test": 2432232314}`), http.Header{
			"Webhook-Id": {"msg_p5jXN8AQM9LWM0D4loKWxJek"}, "Webhook-Timestamp": {"1614265330"},
			"Webhook-Signature": {"v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="},
		}
		time.Sleep(time.Until(time.Unix(1614265330, 0)))
		require.True(t, isSigned(key, header, body))
		require.False(t, isSigned(key[1:], header, body))
		require.False(t, isSigned(key, header, body[1:]))
		time.Sleep(maxClockSkew + time.Second)
		require.False(t, isSigned(key, header, body))
	})
}
